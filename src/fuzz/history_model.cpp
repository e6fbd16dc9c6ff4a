#include "fuzz/history_model.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace spray::fuzz {
namespace {

bool is_rejection(std::optional<transport::WriteStatus> status) {
  return status == transport::WriteStatus::kInvalidKey ||
         status == transport::WriteStatus::kOutOfBounds;
}

void check_contract(bool condition, std::uint32_t write_index, std::string_view violation) {
  if (!condition) {
    throw RunError(fmt::format("write {} {}", write_index, violation));
  }
}

}  // namespace

void HistoryModel::record_registration(transport::MemoryKey key, std::uint64_t size) {
  regions_[key] = {registration_count_++, size};
}

void HistoryModel::record_revocation(transport::MemoryKey key) {
  regions_.erase(key);
  for (Write& write : writes_) {
    if (write.is_open && write.key == key) {
      write.may_be_rejected = write.spans_revocation = true;
    }
  }
}

void HistoryModel::record_receiver_restart() {
  regions_.clear();
  for (Write& write : writes_) {
    write.spans_restart = write.spans_restart || write.is_open;
  }
}

void HistoryModel::record_sender_restart(NicId sender) {
  for (Write& write : writes_) {
    write.is_open = write.is_open && write.sender != sender;
  }
}

std::uint64_t HistoryModel::count_errors() const {
  return std::ranges::count_if(
      writes_, [](const Write& write) { return write.status != transport::WriteStatus::kOk; });
}

bool HistoryModel::has_open_write() const { return std::ranges::any_of(writes_, &Write::is_open); }

void HistoryModel::record_post(NicId sender, const transport::WriteRequest& request,
                               std::uint32_t incarnation) {
  Write write;
  write.sender = sender;
  write.incarnation = incarnation;
  write.key = request.key;
  write.size = request.size;
  const auto region = regions_.find(request.key);
  write.may_be_rejected =
      region == regions_.end() || request.remote_offset + request.size > region->second.size;
  const auto previous_index = std::exchange(senders_[sender].last_posted_index, get_write_count());
  if (previous_index && writes_[*previous_index].incarnation == incarnation) {
    write.previous_index = previous_index;
  }
  writes_.push_back(write);
}

void HistoryModel::record_placement(std::uint32_t write_index,
                                    const transport::Placement& placement) {
  Write& write = writes_.at(write_index);
  check_contract(has_region(write.key), write_index, "was placed without a region");
  check_contract(!is_rejection(write.status), write_index, "was placed after its rejection");
  check_contract(write.status != transport::WriteStatus::kFlushed, write_index,
                 "was placed after it was flushed");
  check_contract(write.placed_addresses.insert(placement.address).second, write_index,
                 "had a packet placed twice");
  const std::uint32_t registration_index = regions_.at(write.key).registration_index;
  check_contract(write.registration_index.value_or(registration_index) == registration_index,
                 write_index, "was placed in two regions");
  write.registration_index = registration_index;
  write.placed_size += placement.size;
  check_contract(std::exchange(senders_[write.sender].placed_incarnation, write.incarnation) <=
                     write.incarnation,
                 write_index, "was placed after a write of a later incarnation");
}

void HistoryModel::record_delivery(std::uint32_t write_index) {
  Write& write = writes_.at(write_index);
  check_contract(!is_rejection(write.status) && write.status != transport::WriteStatus::kFlushed,
                 write_index, "was delivered after it was rejected or flushed");
  check_contract(!write.placed_addresses.empty() && write.placed_size == write.size, write_index,
                 "was delivered before it was placed");
  check_contract(!write.previous_index || writes_[*write.previous_index].is_delivered, write_index,
                 "was delivered after a gap");
  check_contract(
      std::exchange(senders_[write.sender].last_delivered_index, write_index) < write_index,
      write_index, "was delivered twice or out of order");
  write.is_delivered = true;
}

void HistoryModel::record_completion(std::uint32_t write_index, transport::WriteStatus status) {
  Write& write = writes_.at(write_index);
  check_contract(std::exchange(write.is_open, false), write_index, "completed without being open");
  write.status = status;
  const std::optional<transport::WriteStatus> previous_status =
      write.previous_index ? writes_[*write.previous_index].status : transport::WriteStatus::kOk;
  check_contract(previous_status.has_value(), write_index, "completed out of order");
  const bool follows_error = previous_status != transport::WriteStatus::kOk;
  check_contract(is_rejection(status) ? write.may_be_rejected
                                      : follows_error || status != transport::WriteStatus::kFlushed,
                 write_index, "was rejected or flushed without a cause");
  if (status == transport::WriteStatus::kOk) {
    check_contract(write.is_delivered && !follows_error, write_index,
                   "succeeded without a delivery, or after an error");
  } else if (status == transport::WriteStatus::kHostCrashed) {
    check_contract(write.spans_restart || previous_status == status, write_index,
                   "ended as host_crashed without a restart");
  } else if (status != transport::WriteStatus::kTimeout) {
    check_contract(!write.is_delivered, write_index, "was rejected or flushed after its delivery");
    check_contract(!is_rejection(status) || write.placed_size == 0 || write.spans_revocation,
                   write_index, "was rejected after it changed bytes");
  }
}

}  // namespace spray::fuzz
