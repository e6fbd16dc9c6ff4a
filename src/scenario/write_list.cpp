#include "scenario/write_list.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "scenario/list_row.hpp"
#include "scenario/names.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

constexpr auto kColumnNames = make_names("src", "dst", "bytes", "start_ns");
constexpr std::string_view kSeparators = ",;\t|";
constexpr std::size_t kMaxTitleLineCount = 1000;
constexpr std::size_t kMaxNumberLength = 64;

// Splits lines into CSV records; a quoted field may span lines.
class RecordSplitter {
 public:
  explicit RecordSplitter(char separator) : separator_(separator) {
    csv_init(&parser_, CSV_REPALL_NL);
    csv_set_delim(&parser_, separator);
  }
  RecordSplitter(const RecordSplitter&) = delete;
  RecordSplitter& operator=(const RecordSplitter&) = delete;
  ~RecordSplitter() { csv_free(&parser_); }

  // Returns whether `line` completes a record, which get_fields then holds.
  bool add_line(std::string_view line) {
    if (is_complete_) {
      fields_.clear();
      is_complete_ = false;
    }
    for (const std::string_view text : {line, std::string_view("\n")}) {
      csv_parse(&parser_, text.data(), text.size(), handle_field, handle_record_end, this);
    }
    return is_complete_;
  }

  [[nodiscard]] std::vector<std::string>& get_fields() { return fields_; }

 private:
  static void handle_field(void* data, std::size_t size, void* context) {
    auto& self = *static_cast<RecordSplitter*>(context);
    // Columns that are aligned with spaces have runs of them.
    if (size != 0 || self.separator_ != ' ') {
      self.fields_.emplace_back(trim_whitespace({static_cast<const char*>(data), size}));
    }
  }

  static void handle_record_end(int /*terminator*/, void* context) {
    static_cast<RecordSplitter*>(context)->is_complete_ = true;
  }

  csv_parser parser_{};
  char separator_;
  bool is_complete_ = true;
  std::vector<std::string> fields_;
};

struct Header {
  char separator;
  std::size_t field_count;
  std::array<std::size_t, kColumnNames.size()> column_indices;
};

// Returns nothing if `line` names fewer than two columns, as a title does.
std::optional<Header> parse_header(std::string_view line, const ListRowReader& reader) {
  Header header{};
  // "start ns" and "Start-NS" name start_ns too, and numpy.savetxt puts "#" before the header.
  std::string names = convert_to_lowercase(line.substr(line.starts_with('#') ? 1 : 0));
  const std::size_t position = names.find_first_of(kSeparators);
  header.separator = position == std::string::npos ? ' ' : names[position];
  RecordSplitter splitter(header.separator);
  splitter.add_line(names);
  std::vector<std::string>& fields = splitter.get_fields();
  for (std::string& field : fields) {
    std::replace_if(
        field.begin(), field.end(),
        [](char character) { return character == ' ' || character == '-'; }, '_');
  }
  const auto count_fields = [&](std::string_view name) {
    return std::count(fields.begin(), fields.end(), name);
  };
  if (std::count_if(kColumnNames.begin(), kColumnNames.end(), count_fields) < 2) {
    return std::nullopt;
  }
  header.field_count = fields.size();
  for (std::size_t column = 0; column < kColumnNames.size(); ++column) {
    const std::string_view name = kColumnNames[column];
    if (count_fields(name) != 1) {
      reader.throw_error(fmt::format("header {} has {} columns named {}; expected 1",
                                     quote_text(line), count_fields(name), name));
    }
    header.column_indices[column] = std::find(fields.begin(), fields.end(), name) - fields.begin();
  }
  return header;
}

bool resembles_data_row(std::string_view line) {
  const std::vector<std::string_view> tokens = split_tokens(line, ",;\t| \"");
  return tokens.size() >= kColumnNames.size() &&
         std::all_of(tokens.begin(), tokens.end(),
                     [](std::string_view token) { return parse_decimal(token).has_value(); });
}

// Removes the lines up to and including the header from `text`.
Header pop_header(std::string_view& text, ListRowReader& reader) {
  const std::string_view first_line = text.substr(0, text.find('\n'));
  for (std::size_t number = 1; number <= kMaxTitleLineCount && !text.empty(); ++number) {
    reader.set_line_number(number);
    const std::string_view line = pop_line(text);
    reader.check_row_size(line.size());
    if (const std::optional<Header> header = parse_header(line, reader)) {
      return *header;
    }
    if (resembles_data_row(line)) {
      reader.throw_error(fmt::format("row {} comes before the header {}", quote_text(line),
                                     fmt::join(kColumnNames, ",")));
    }
  }
  reader.set_line_number(1);
  reader.throw_error(fmt::format(
      R"(expected the header {}, found {} (for a connection matrix, set format = "htsim"))",
      fmt::join(kColumnNames, ","), quote_text(first_line)));
}

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Whether `number` is 1 to 3 digits, then groups of `mark` and 3 digits, as in "1,048,576".
bool has_digit_groups(std::string_view number, char mark) {
  if (number.size() < 5 || number.size() % 4 == 0 || number.front() == '0') {
    return false;
  }
  for (std::size_t index = 0; index < number.size(); ++index) {
    const char character = number[number.size() - 1 - index];
    if (index % 4 == 3 ? character != mark : !is_digit(character)) {
      return false;
    }
  }
  return true;
}

// Rewrites a spreadsheet's number with no thousands separators and with a decimal point.
void normalize_number(std::string& number, std::string_view column_name, char separator,
                      const ListRowReader& reader) {
  if (std::all_of(number.begin(), number.end(), is_digit)) {
    return;
  }
  for (const std::string_view no_break_space : {"\u00a0", "\u202f"}) {
    for (std::size_t position = number.find(no_break_space); position < kMaxNumberLength;
         position = number.find(no_break_space)) {
      number.replace(position, no_break_space.size(), " ");
    }
  }
  const std::size_t last_position = number.find_last_of(",.");
  for (const char mark : {',', '.', ' ', '\''}) {
    const bool has_fraction = last_position != std::string::npos && number[last_position] != mark;
    const std::string_view integer_part =
        std::string_view(number).substr(0, has_fraction ? last_position : number.size());
    if (!has_digit_groups(integer_part, mark)) {
      continue;
    }
    // "1.500" and "1,500" may be 1.5 or 1500, unless the fraction would be invalid.
    const bool may_be_fraction = number.size() == last_position + 4 && number.size() < 8 &&
                                 (column_name == "start_ns" || number.ends_with("000"));
    if (may_be_fraction && mark == '.' && separator == ',') {
      return;
    }
    if (may_be_fraction) {
      reader.throw_error({column_name, number},
                         fmt::format("'{}' may be a decimal mark or a thousands separator; write "
                                     "the number with no separator and not with 3 decimals",
                                     mark));
    }
    std::erase(number, mark);
    break;
  }
  std::replace(number.begin(), number.end(), ',', '.');
}

ListedWrite parse_row(std::vector<std::string>& fields, const Header& header,
                      const ListRowReader& reader) {
  // An unquoted "1,024" shifts the later columns, which shows as a field past the header's last.
  while (fields.size() > header.field_count && fields.back().empty()) {
    fields.pop_back();
  }
  const auto& indices = header.column_indices;
  if (fields.size() > header.field_count ||
      fields.size() <= *std::max_element(indices.begin(), indices.end())) {
    reader.throw_error(fmt::format(
        "row {} has {} fields, but the header has {}",
        quote_text(fmt::to_string(fmt::join(fields, fmt::string_view(&header.separator, 1)))),
        fields.size(), header.field_count));
  }
  const auto get_field = [&](std::size_t column) {
    std::string& text = fields[indices[column]];
    normalize_number(text, kColumnNames[column], header.separator, reader);
    return ListField{kColumnNames[column], text};
  };
  return {.source = reader.read_nic(get_field(0)),
          .destination = reader.read_nic(get_field(1)),
          .size = reader.read_size(get_field(2)),
          .start = reader.read_start(get_field(3), std::chrono::nanoseconds{1})};
}

}  // namespace

std::vector<ListedWrite> parse_write_list(std::string_view text, const std::string& file_name,
                                          const Topology& topology) {
  ListRowReader reader(file_name, topology);
  const Header header = pop_header(text, reader);
  RecordSplitter splitter(header.separator);
  std::vector<ListedWrite> writes;
  const std::size_t header_line_number = reader.get_line_number();
  bool is_record_complete = true;
  std::size_t record_size = 0;
  for (std::size_t line_number = header_line_number + 1; !text.empty(); ++line_number) {
    const std::string_view line = pop_line(text);
    if (is_record_complete) {
      reader.set_line_number(line_number);
      if (line.starts_with('#')) {
        continue;
      }
      record_size = 0;
    }
    record_size += line.size() + 1;
    reader.check_row_size(record_size);
    is_record_complete = splitter.add_line(line);
    std::vector<std::string>& fields = splitter.get_fields();
    if (is_record_complete &&
        !std::all_of(fields.begin(), fields.end(), [](auto& field) { return field.empty(); })) {
      reader.append_write(parse_row(fields, header, reader), writes);
    }
  }
  if (!is_record_complete) {
    reader.throw_error("a quoted field has no closing quote");
  }
  if (writes.empty()) {
    reader.set_line_number(header_line_number);
    reader.throw_error("no row follows the header; a list needs at least one write");
  }
  return writes;
}

std::string format_write_list(std::span<const ListedWrite> writes) {
  std::string text = fmt::format("{}\n", fmt::join(kColumnNames, ","));
  for (const ListedWrite& write : writes) {
    const std::int64_t start = write.start.count();
    fmt::format_to(std::back_inserter(text), "{},{},{},{}", write.source, write.destination,
                   write.size, start / 1000);
    text += start % 1000 == 0 ? "\n" : fmt::format(".{:03}\n", start % 1000);
  }
  return text;
}

}  // namespace spray
