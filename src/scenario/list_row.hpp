#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"

namespace spray {

struct ListField {
  std::string_view name;
  std::string_view text;
};

// The checks that both list formats share, with the line that is being read for messages.
class ListRowReader {
 public:
  // `topology` must outlive the reader.
  ListRowReader(std::string file_name, const Topology& topology)
      : file_name_(std::move(file_name)), topology_(&topology) {}

  [[nodiscard]] std::size_t get_line_number() const { return line_number_; }
  void set_line_number(std::size_t line_number) { line_number_ = line_number; }

  [[noreturn]] void throw_error(std::string_view reason) const;
  [[noreturn]] void throw_error(const ListField& field, std::string_view reason) const;
  [[nodiscard]] std::string format_error(const ListField& field, std::string_view reason) const;

  // Refuses a row of `size` bytes past the limit, before its fields take many times that memory.
  void check_row_size(std::size_t size) const;

  [[nodiscard]] NicId read_nic(const ListField& field) const;
  [[nodiscard]] std::uint64_t read_size(const ListField& field) const;
  [[nodiscard]] Picoseconds read_start(const ListField& field, Picoseconds unit) const;

  // Refuses a write that the fabric cannot carry, or one past the limit on rows.
  void append_write(const ListedWrite& write, std::vector<ListedWrite>& writes) const;

 private:
  std::string file_name_;
  const Topology* topology_;
  std::size_t line_number_ = 0;
};

}  // namespace spray
