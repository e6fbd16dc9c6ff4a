#include "scenario/list_row.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "scenario/limits.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {

void ListRowReader::throw_error(std::string_view reason) const {
  throw InputError(fmt::format("{}:{}: {}", file_name_, line_number_, reason));
}

void ListRowReader::throw_error(const ListField& field, std::string_view reason) const {
  throw InputError(format_error(field, reason));
}

std::string ListRowReader::format_error(const ListField& field, std::string_view reason) const {
  return fmt::format("{}:{}: {} = {}: {}", file_name_, line_number_, field.name,
                     quote_text(field.text), reason);
}

void ListRowReader::check_row_size(std::size_t size) const {
  if (size > kMaxListRowSize) {
    throw_error(fmt::format(
        "row is above the limit of {} KiB; a line ending or a closing quote may be missing",
        kMaxListRowSize >> 10));
  }
}

NicId ListRowReader::read_nic(const ListField& field) const {
  const std::uint32_t nic_count = topology_->get_config().get_nic_count();
  const std::uint64_t nic = parse_decimal(field.text).value_or(nic_count);
  if (nic >= nic_count) {
    throw_error(field, fmt::format("expected a NIC id from 0 to {}", nic_count - 1));
  }
  return static_cast<NicId>(nic);
}

std::uint64_t ListRowReader::read_size(const ListField& field) const {
  std::optional<std::uint64_t> size = parse_decimal(field.text);
  try {
    size = size ? *size : parse_size(field.text);
  } catch (const InputError& error) {
    throw_error(field, error.what());
  }
  if (*size > transport::kMaxWriteSize) {
    throw_error(field, fmt::format("expected at most {}", format_size(transport::kMaxWriteSize)));
  }
  return *size;
}

Picoseconds ListRowReader::read_start(const ListField& field, Picoseconds unit) const {
  const std::uint64_t start =
      parse_decimal(field.text, unit.count(), Rounding::kNearest).value_or(UINT64_MAX);
  if (start > static_cast<std::uint64_t>(kMaxDelay.count())) {
    throw_error(field, fmt::format("expected a number from 0 to {}, in units of {}",
                                   kMaxDelay / unit, format_duration(unit)));
  }
  return Picoseconds{start};
}

void ListRowReader::append_write(const ListedWrite& write, std::vector<ListedWrite>& writes) const {
  if (write.source == write.destination) {
    throw_error(fmt::format("source and destination are both NIC {}", write.source));
  }
  if (topology_->get_location(write.source).plane_mask !=
      topology_->get_location(write.destination).plane_mask) {
    throw_error(fmt::format("NICs {} and {} are in different planes, with nic_ports one-plane",
                            write.source, write.destination));
  }
  if (writes.size() == kMaxListRowCount) {
    throw_error(fmt::format("more than the limit of {} writes", kMaxListRowCount));
  }
  writes.push_back(write);
}

}  // namespace spray
