#include "scenario/connection_matrix.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>

#include "scenario/list_row.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

using Tokens = std::span<const std::string_view>;

struct Trigger {
  std::uint32_t index = 0;
  std::uint32_t barrier_count = 1;
  bool is_multishot = false;
  std::uint32_t activation_count = 0;
  std::vector<std::size_t> targets;  // Indices of the writes that it starts, in file order.
};

struct DeclaredCount {
  std::uint32_t count;
  std::size_t line_number;
};

class MatrixParser {
 public:
  MatrixParser(const std::string& file_name, Picoseconds start_unit, const Topology& topology)
      : reader_(file_name, topology), start_unit_(start_unit) {}

  ConnectionMatrix parse_text(std::string_view text) {
    for (std::size_t line_number = 1; !text.empty(); ++line_number) {
      reader_.set_line_number(line_number);
      const std::string_view line = pop_line(text);
      reader_.check_row_size(line.size());
      const std::string content = convert_to_lowercase(line.substr(0, line.find('#')));
      if (const auto tokens = split_tokens(content, " \t"); !tokens.empty()) {
        parse_line(tokens);
      }
    }
    check_count("connections", declared_connections_, writes_.size());
    if (writes_.empty()) {
      reader_.set_line_number(1);
      reader_.throw_error("the file has no connection; a matrix needs at least one");
    }
    check_count("triggers", declared_triggers_, triggers_.size());
    link_triggers();
    check_reachability();
    return {std::move(writes_), static_cast<std::uint32_t>(triggers_.size())};
  }

 private:
  // The attribute named by `tokens[index]`; advances `index` to its value.
  ListField pop_field(Tokens tokens, std::size_t& index) const {
    if (++index == tokens.size()) {
      reader_.throw_error(fmt::format("{} has no value", quote_text(tokens.back())));
    }
    return {tokens[index - 1], tokens[index]};
  }

  [[nodiscard]] std::uint32_t read_integer(const ListField& field, std::uint32_t min) const {
    const std::uint64_t value = parse_decimal(field.text).value_or(UINT64_MAX);
    if (value < min || value >= kNoTrigger) {
      reader_.throw_error(field,
                          fmt::format("expected an integer from {} to {}", min, kNoTrigger - 1));
    }
    return static_cast<std::uint32_t>(value);
  }

  // Id 0 means no trigger.
  [[nodiscard]] std::uint32_t read_trigger_id(const ListField& field) const {
    const std::uint32_t id = read_integer(field, 0);
    return id == 0 ? kNoTrigger : id;
  }

  void parse_line(Tokens tokens) {
    const std::string_view keyword = tokens.front();
    std::size_t index = 0;
    if (keyword.find("->") != std::string_view::npos) {
      parse_connection(tokens);
    } else if (keyword == "trigger") {
      parse_trigger(tokens);
    } else if (keyword == "connections") {
      declared_connections_ = {read_integer(pop_field(tokens, index), 0),
                               reader_.get_line_number()};
    } else if (keyword == "triggers") {
      declared_triggers_ = {read_integer(pop_field(tokens, index), 0), reader_.get_line_number()};
    } else if (keyword == "failure") {
      reader_.throw_error("failure lines describe htsim's fat tree; use a [[fault]] table instead");
    } else if (keyword != "nodes" && keyword != "failures") {
      reader_.throw_error(
          fmt::format("expected Nodes, Connections, Triggers, trigger or SRC->DST, found {}",
                      quote_text(keyword)));
    }
  }

  void parse_connection(Tokens tokens) {
    const std::size_t arrow = tokens.front().find("->");
    ListedWrite write{
        .source = reader_.read_nic({"source", tokens.front().substr(0, arrow)}),
        .destination = reader_.read_nic({"destination", tokens.front().substr(arrow + 2)})};
    bool has_size = false;
    bool has_start = false;
    for (std::size_t index = 1; index < tokens.size(); ++index) {
      // The id after "msg" is optional.
      if (tokens[index] == "msg" &&
          (index + 1 == tokens.size() || !parse_decimal(tokens[index + 1]))) {
        continue;
      }
      const ListField field = pop_field(tokens, index);
      if (field.name == "size") {
        if (is_ambiguous_integer(field.text)) {
          reader_.throw_error(
              field,
              "its period may be a decimal mark or a thousands separator; write it without one");
        }
        write.size = reader_.read_size(field);
        has_size = true;
      } else if (field.name == "start") {
        write.start = reader_.read_start(field, start_unit_);
        has_start = true;
      } else if (field.name == "trigger") {
        write.start_trigger = read_trigger_id(field);
      } else if (field.name == "send_done_trigger") {
        write.send_done_trigger = read_trigger_id(field);
      } else if (field.name == "recv_done_trigger") {
        write.receive_done_trigger = read_trigger_id(field);
      } else if (field.name != "id" && field.name != "msg" && field.name != "prio") {
        reader_.throw_error(fmt::format("unknown connection attribute {}", quote_text(field.name)));
      }
    }
    if (!has_size || has_start == (write.start_trigger != kNoTrigger)) {
      reader_.throw_error("a connection needs size, and either start or trigger");
    }
    reader_.append_write(write, writes_);
    line_numbers_.push_back(reader_.get_line_number());
  }

  void parse_trigger(Tokens tokens) {
    std::uint32_t id = 0;
    std::uint32_t count = 0;
    std::vector<std::string_view> types;
    for (std::size_t index = 1; index < tokens.size(); ++index) {
      const std::string_view token = tokens[index];
      if (token == "id" || token == "count") {
        (token == "id" ? id : count) = read_integer(pop_field(tokens, index), 1);
      } else if (token == "oneshot" || token == "multishot" || token == "barrier") {
        types.push_back(token);
      } else {
        reader_.throw_error(fmt::format("unknown trigger attribute {}", quote_text(token)));
      }
    }
    if (id == 0 || types.size() != 1 || (types.front() == "barrier" && count == 0)) {
      reader_.throw_error("a trigger needs id and one of oneshot, multishot or barrier count N");
    }
    const auto [entry, is_new] = triggers_.try_emplace(id);
    if (!is_new) {
      reader_.throw_error(fmt::format("trigger {} is defined twice", id));
    }
    entry->second.barrier_count = types.front() == "barrier" ? count : 1;
    entry->second.is_multishot = types.front() == "multishot";
  }

  // A count that differs from its declaration means that the file is truncated.
  void check_count(std::string_view name, std::optional<DeclaredCount> declared,
                   std::size_t actual_count) {
    if (declared && declared->count != actual_count) {
      reader_.set_line_number(declared->line_number);
      reader_.throw_error(
          fmt::format("declares {} {}, but the file has {}", declared->count, name, actual_count));
    }
  }

  // Replaces the trigger id in `reference` by its index.
  void resolve_reference(std::uint32_t& reference) const {
    if (reference == kNoTrigger) {
      return;
    }
    const auto entry = triggers_.find(reference);
    if (entry == triggers_.end()) {
      reader_.throw_error(fmt::format("trigger {} is not defined", reference));
    }
    reference = entry->second.index;
  }

  void link_triggers() {
    for (auto& [id, trigger] : triggers_) {
      trigger.index = static_cast<std::uint32_t>(indexed_triggers_.size());
      indexed_triggers_.push_back(&trigger);
    }
    for (std::size_t index = 0; index < writes_.size(); ++index) {
      ListedWrite& write = writes_[index];
      reader_.set_line_number(line_numbers_[index]);
      resolve_reference(write.start_trigger);
      resolve_reference(write.send_done_trigger);
      resolve_reference(write.receive_done_trigger);
      if (write.start_trigger != kNoTrigger) {
        Trigger& trigger = *indexed_triggers_[write.start_trigger];
        trigger.targets.push_back(index);
        write.required_activations = trigger.is_multishot
                                         ? static_cast<std::uint32_t>(trigger.targets.size())
                                         : trigger.barrier_count;
      }
    }
  }

  // Appends the writes that one more activation of trigger `trigger_index` starts.
  void activate_trigger(std::uint32_t trigger_index, std::vector<std::size_t>& started_writes) {
    if (trigger_index == kNoTrigger) {
      return;
    }
    Trigger& trigger = *indexed_triggers_[trigger_index];
    const std::uint32_t count = ++trigger.activation_count;
    if (trigger.is_multishot && count <= trigger.targets.size()) {
      started_writes.push_back(trigger.targets[count - 1]);
    } else if (!trigger.is_multishot && count == trigger.barrier_count) {
      started_writes.insert(started_writes.end(), trigger.targets.begin(), trigger.targets.end());
    }
  }

  void check_reachability() {
    std::vector<std::size_t> started_writes;
    for (std::size_t index = 0; index < writes_.size(); ++index) {
      if (writes_[index].start_trigger == kNoTrigger) {
        started_writes.push_back(index);
      }
    }
    while (!started_writes.empty()) {
      const ListedWrite& write = writes_[started_writes.back()];
      started_writes.pop_back();
      activate_trigger(write.send_done_trigger, started_writes);
      activate_trigger(write.receive_done_trigger, started_writes);
    }
    for (const auto& [id, trigger] : triggers_) {
      for (const std::size_t index : trigger.targets) {
        if (writes_[index].required_activations > trigger.activation_count) {
          reader_.set_line_number(line_numbers_[index]);
          reader_.throw_error(
              fmt::format("this connection never starts: trigger {} gets {} of the {} activations "
                          "that it needs",
                          id, trigger.activation_count, writes_[index].required_activations));
        }
      }
    }
  }

  ListRowReader reader_;
  Picoseconds start_unit_;
  std::optional<DeclaredCount> declared_connections_;
  std::optional<DeclaredCount> declared_triggers_;
  std::vector<ListedWrite> writes_;
  std::vector<std::size_t> line_numbers_;  // Of each write.
  std::map<std::uint32_t, Trigger> triggers_;
  std::vector<Trigger*> indexed_triggers_;
};

}  // namespace

ConnectionMatrix parse_connection_matrix(std::string_view text, const std::string& file_name,
                                         Picoseconds start_unit, const Topology& topology) {
  return MatrixParser(file_name, start_unit, topology).parse_text(text);
}

std::string format_connection_matrix(std::span<const ListedWrite> writes,
                                     std::uint32_t trigger_count, std::uint32_t nic_count) {
  // A multi-shot trigger starts its connections in file order.
  std::vector<ListedWrite> ordered_writes(writes.begin(), writes.end());
  std::stable_sort(ordered_writes.begin(), ordered_writes.end(), [](auto& left, auto& right) {
    return left.required_activations < right.required_activations;
  });
  std::string text = fmt::format("Nodes {}\nConnections {}\nTriggers {}\n", nic_count,
                                 writes.size(), trigger_count);
  const auto append_reference = [&](std::string_view name, std::uint32_t trigger) {
    if (trigger != kNoTrigger) {
      text += fmt::format(" {} {}", name, trigger + 1);
    }
  };
  constexpr std::uint32_t kMultishot = UINT32_MAX;
  std::vector<std::uint32_t> barrier_counts(trigger_count);
  std::size_t connection_id = 0;
  for (const ListedWrite& write : ordered_writes) {
    text += fmt::format("{}->{} id {} size {}", write.source, write.destination, ++connection_id,
                        write.size);
    if (write.start_trigger == kNoTrigger) {
      text += fmt::format(" start {}", write.start.count());
    } else {
      std::uint32_t& count = barrier_counts[write.start_trigger];
      count = count == 0 || count == write.required_activations ? write.required_activations
                                                                : kMultishot;
    }
    append_reference("trigger", write.start_trigger);
    append_reference("send_done_trigger", write.send_done_trigger);
    append_reference("recv_done_trigger", write.receive_done_trigger);
    text += '\n';
  }
  for (std::uint32_t trigger = 0; trigger < trigger_count; ++trigger) {
    const std::uint32_t count = barrier_counts[trigger];
    text += fmt::format(
        "trigger id {} {}\n", trigger + 1,
        count == kMultishot ? "multishot" : fmt::format("barrier count {}", std::max(count, 1U)));
  }
  return text;
}

}  // namespace spray
