#include "scenario/write_list.hpp"

#include <csv.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/error.hpp"
#include "scenario/limits.hpp"
#include "scenario/list_numbers.hpp"
#include "scenario/list_row.hpp"
#include "scenario/names.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

constexpr auto kColumnNames = make_names("src", "dst", "bytes", "start_ns");
constexpr std::string_view kSeparators = ",;\t|";
constexpr std::size_t kMaxTitleLineCount = 1000;

// Splits lines into CSV records; a quoted field may span lines.
class RecordSplitter {
 public:
  explicit RecordSplitter(char separator, char quote = '"')
      : keeps_empty_fields_(separator != ' ') {
    csv_init(&parser_, CSV_REPALL_NL);
    csv_set_quote(&parser_, quote);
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
    if (size != 0 || self.keeps_empty_fields_) {
      self.fields_.emplace_back(trim_whitespace({static_cast<const char*>(data), size}));
    }
  }

  static void handle_record_end(int /*terminator*/, void* context) {
    static_cast<RecordSplitter*>(context)->is_complete_ = true;
  }

  csv_parser parser_{};
  bool keeps_empty_fields_;
  bool is_complete_ = true;
  std::vector<std::string> fields_;
};

using Fields = std::vector<std::string>;

Fields split_line(std::string_view line, char separator, char quote = '"') {
  RecordSplitter splitter(separator, quote);
  splitter.add_line(line.substr(0, kMaxListRowSize));
  return std::move(splitter.get_fields());
}

struct ListHeader {
  char separator = ',';
  std::size_t field_count = 0;
  std::size_t named_field_count = 0;  // Without the unnamed columns at the end.
  std::array<std::size_t, kColumnNames.size()> column_indices{};
  Fields names{};

  [[nodiscard]] bool is_used(std::size_t index) const {
    return std::ranges::count(column_indices, index) != 0;
  }
};

// Returns the first separator outside a quoted name, or a space if there is none.
char find_separator(std::string_view names) {
  bool is_quoted = false;
  char previous_character = ' ';
  for (const char character : names) {
    if (character == '"') {
      is_quoted = !is_quoted && (previous_character == ' ' || previous_character == '"');
    } else if (!is_quoted && kSeparators.find(character) != std::string_view::npos) {
      return character;
    }
    previous_character = character;
  }
  return ' ';
}

// "start ns" and "Start-NS" name start_ns too.
std::string normalize_column_name(std::string_view field) {
  std::string name = convert_to_lowercase(field);
  std::ranges::replace_if(
      name, [](char character) { return character == ' ' || character == '-'; }, '_');
  return name;
}

// Returns nothing unless `line` names each column once. Sets `error` if it names two or more.
std::optional<ListHeader> parse_header(std::string_view line, std::string& error) {
  // numpy.savetxt puts "#" before the header.
  const std::string_view text = line.substr(line.starts_with('#') ? 1 : 0);
  ListHeader header{.separator = find_separator(text)};
  Fields names = split_line(text, header.separator);
  std::ranges::transform(names, names.begin(), normalize_column_name);
  const auto count_name = [&](std::string_view name) { return std::ranges::count(names, name); };
  for (std::size_t column = 0; column < kColumnNames.size(); ++column) {
    const std::string_view name = kColumnNames[column];
    if (count_name(name) != 1) {
      if (std::ranges::count_if(kColumnNames, count_name) >= 2) {
        error = fmt::format("header {} has {} columns named {}; expected 1", quote_text(line),
                            count_name(name), name);
      }
      return std::nullopt;
    }
    header.column_indices[column] = std::ranges::find(names, name) - names.begin();
  }
  header.field_count = header.named_field_count = names.size();
  while (names[header.named_field_count - 1].empty()) {
    --header.named_field_count;
  }
  header.names = std::move(names);
  return header;
}

// Whether the first line of `text` that is neither empty nor a comment is a header.
bool starts_with_header(std::string_view text) {
  while (!text.empty()) {
    const std::string_view line = pop_line(text).substr(0, kMaxListRowSize);
    if (!line.starts_with('#') && line.find_first_not_of(",;\t| \"") != std::string_view::npos) {
      std::string error;
      return parse_header(line, error).has_value();
    }
  }
  return false;
}

bool starts_with_number(std::string_view field) {
  const std::size_t position = field.find_first_not_of('"');
  return position != std::string_view::npos && field[position] >= '0' && field[position] <= '9';
}

// Whether `fields` have numbers, or a spreadsheet's error values, under src, dst and bytes.
bool resembles_row(const Fields& fields, const ListHeader& header) {
  return std::ranges::all_of(std::span(header.column_indices).first(3), [&](std::size_t index) {
    return index < fields.size() &&
           (starts_with_number(fields[index]) || fields[index].starts_with('#'));
  });
}

// Refuses a line that could also be a row whose first cell is a label or a spreadsheet's "#N/A".
bool is_comment(std::string_view line, const ListHeader& header, const ListRowReader& reader) {
  if (!line.starts_with('#')) {
    return false;
  }
  const bool is_disabled_row = header.is_used(0) && starts_with_number(line.substr(1));
  if (!line.starts_with("# ") && !is_disabled_row &&
      resembles_row(split_line(line, header.separator), header)) {
    reader.throw_error(fmt::format(
        R"(line {} may be a comment or a row; start a comment with "# ", or quote the first field)",
        quote_text(line)));
  }
  return true;
}

// Whether `line` has as many fields as `title`, and numbers under two or more column names.
bool is_row_of_title(std::string_view line, std::string_view title) {
  const Fields names = split_line(title, find_separator(title));
  const Fields fields = split_line(line, find_separator(line));
  std::size_t number_count = 0;
  for (std::size_t index = 0; index < names.size() && names.size() == fields.size(); ++index) {
    if (starts_with_number(fields[index])) {
      number_count += std::ranges::count(kColumnNames, normalize_column_name(names[index]));
    }
  }
  return number_count >= 2;
}

// Removes the lines up to and including the header from `text`. A title may name columns too.
ListHeader pop_header(std::string_view& text, ListRowReader& reader) {
  std::vector<std::string_view> titles;
  std::optional<ListHeader> header;
  std::string error = fmt::format(
      R"(expected the header {}, found {} (for a connection matrix, set format = "htsim"))",
      fmt::join(kColumnNames, ","), quote_text(text.substr(0, text.find('\n'))));
  std::size_t error_line_number = 1;
  while (!header || starts_with_header(text)) {
    if (text.empty() || titles.size() == kMaxTitleLineCount) {
      reader.set_line_number(error_line_number);
      reader.throw_error(error);
    }
    titles.push_back(pop_line(text));
    reader.set_line_number(titles.size());
    reader.check_row_size(titles.back().size());
    std::string header_error;
    header = parse_header(titles.back(), header_error);
    if (!header_error.empty()) {
      error = std::move(header_error);
      error_line_number = titles.size();
    }
  }
  // Between spaces an empty cell leaves no field, and a value such as "64 MiB" leaves two.
  if (header->separator == ' ' && header->field_count != kColumnNames.size()) {
    reader.throw_error(fmt::format(
        "header {} has {} columns, but a list between spaces has only {}; remove the others, or "
        "separate the fields with commas",
        quote_text(titles.back()), header->field_count, fmt::join(kColumnNames, ", ")));
  }
  // A sort by a column of labels puts rows above the header, and so does a concatenation with a
  // list whose header lacks a column.
  for (std::size_t index = 0; index + 1 < titles.size(); ++index) {
    reader.set_line_number(index + 1);
    if (!is_comment(titles[index], *header, reader) &&
        (resembles_row(split_line(titles[index], header->separator), *header) ||
         (index != 0 && is_row_of_title(titles[index], titles[index - 1])))) {
      reader.throw_error(fmt::format("row {} comes before the header {}", quote_text(titles[index]),
                                     fmt::join(kColumnNames, ",")));
    }
  }
  reader.set_line_number(titles.size());
  return *header;
}

// A stray quote joins lines into one record. Two that are rows by themselves are not one field.
void check_multiline_record(std::string_view record, const ListHeader& header,
                            const ListRowReader& reader) {
  std::size_t row_count = 0;
  while (!record.empty()) {
    const std::string_view line = pop_line(record);
    const auto is_row = [&](char quote) {
      return resembles_row(split_line(line, header.separator, quote), header);
    };
    if ((is_row('"') || is_row('\0')) && ++row_count == 2) {
      reader.throw_error(fmt::format(
          "a quote in this row is still open in the row {}; quote whole fields, and double the "
          "quotes inside them",
          quote_text(line)));
    }
  }
}

// A split number, such as an unquoted "65,536", or an omitted cell shifts the later fields, and
// changes their count. Separators at the end of a line do not count if a used column precedes them.
void check_field_count(const Fields& fields, std::string_view record, const ListHeader& header,
                       const ListRowReader& reader) {
  const auto surplus = std::span(fields).subspan(std::min(fields.size(), header.named_field_count));
  const bool has_trailing_separators = fields.size() >= header.named_field_count &&
                                       header.is_used(header.named_field_count - 1) &&
                                       std::ranges::all_of(surplus, &std::string::empty);
  if (fields.size() != header.field_count && !has_trailing_separators) {
    reader.throw_error(fmt::format(
        "row {} has {} fields, but the header has {}; {}", quote_text(record), fields.size(),
        header.field_count,
        header.separator == ' '
            ? "remove any index and the spaces inside values, or separate the fields with commas"
            : "give each row one field for each column, even an empty one, and quote a value that "
              "contains the separator"));
  }
  if (!surplus.empty() && starts_with_number(surplus.front())) {
    reader.throw_error(fmt::format(
        "row {} has a number after the header's last name; name that column, or quote the value "
        "that it is part of",
        quote_text(record)));
  }
}

// A split number beside an omitted cell keeps the field count, but a group such as the "072" of
// "131,072" shows it, unless another row proves that the column is padded with zeros.
class SplitNumberChecker {
 public:
  explicit SplitNumberChecker(const ListHeader& header)
      : header_(&header), columns_(header.separator == ',' ? header.named_field_count : 0) {}

  void add_row(const Fields& fields, const ListRowReader& reader) {
    for (std::size_t index = 1; index < columns_.size(); ++index) {
      const std::string& field = fields[index];
      if (!field.starts_with('0') || count_leading_digits(field) < 3) {
        continue;
      }
      const std::string& head = fields[index - 1];
      Column& column = columns_[index];
      if (count_leading_digits(field) > 3 || head.empty() || head.starts_with('0') ||
          count_leading_digits(head) != head.size() || head.size() > get_max_head_size(index)) {
        column.is_padded = true;
      } else if (!column.error) {
        column.error = reader.format_error(
            {header_->names[index - 1], fmt::format("{},{}", head, field)},
            "the comma may be a thousands separator; remove it or quote the number, or remove the "
            "next field's leading zeros");
      }
    }
  }

  // Call after the last row.
  void check_columns() const {
    for (const Column& column : columns_) {
      if (column.error && !column.is_padded) {
        throw InputError(*column.error);
      }
    }
  }

 private:
  struct Column {
    bool is_padded = false;
    std::optional<std::string> error;
  };

  static std::size_t count_leading_digits(std::string_view field) {
    return std::min(field.find_first_not_of("0123456789"), field.size());
  }

  // The digits that a number can have before a group in column `index`. Ids are often padded, and
  // then a row's two NIC ids have the same width.
  [[nodiscard]] std::size_t get_max_head_size(std::size_t index) const {
    const auto is_nic = [&](std::size_t column) {
      return column == header_->column_indices[0] || column == header_->column_indices[1];
    };
    if (is_nic(index)) {
      return is_nic(index - 1) ? 2 : 0;
    }
    return header_->is_used(index - 1) && !header_->names[index].ends_with("id") ? 3 : 0;
  }

  const ListHeader* header_;
  std::vector<Column> columns_;
};

ListedWrite parse_row(Fields& fields, const ListHeader& header, const ListRowReader& reader,
                      NumberNormalizer& normalizer) {
  const auto get_field = [&](std::size_t column) {
    std::string& text = fields[header.column_indices[column]];
    normalizer.normalize_field(text, kColumnNames[column]);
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
  const ListHeader header = pop_header(text, reader);
  RecordSplitter splitter(header.separator);
  NumberNormalizer normalizer(header.separator, reader);
  SplitNumberChecker split_checker(header);
  std::vector<ListedWrite> writes;
  const std::size_t header_line_number = reader.get_line_number();
  bool is_record_complete = true;
  std::string_view record;
  for (std::size_t line_number = header_line_number + 1; !text.empty(); ++line_number) {
    const std::string_view line = pop_line(text);
    if (is_record_complete) {
      reader.set_line_number(line_number);
      if (is_comment(line, header, reader)) {
        continue;
      }
      record = line;
    }
    record = {record.begin(), line.end()};
    reader.check_row_size(record.size() + 1);
    is_record_complete = splitter.add_line(line);
    if (is_record_complete && record.size() != line.size()) {
      check_multiline_record(record, header, reader);
    }
    Fields& fields = splitter.get_fields();
    if (is_record_complete && !std::ranges::all_of(fields, &std::string::empty)) {
      check_field_count(fields, record, header, reader);
      split_checker.add_row(fields, reader);
      reader.append_write(parse_row(fields, header, reader, normalizer), writes);
    }
  }
  if (!is_record_complete) {
    reader.throw_error("a quoted field has no closing quote");
  }
  split_checker.check_columns();
  normalizer.check_consistency();
  if (writes.empty()) {
    reader.set_line_number(header_line_number);
    reader.throw_error("no row follows the header; a list needs at least one write");
  }
  return writes;
}

std::string format_write_list(std::span<const ListedWrite> writes) {
  std::string text = fmt::format("{}\n", fmt::join(kColumnNames, ","));
  std::array<char, 96> row{};
  for (const ListedWrite& write : writes) {
    const std::int64_t start = write.start.count();
    char* end = fmt::format_to(row.data(), FMT_COMPILE("{},{},{},{}"), write.source,
                               write.destination, write.size, start / 1000);
    end = start % 1000 == 0 ? end : fmt::format_to(end, FMT_COMPILE(".{:03}"), start % 1000);
    *end++ = '\n';
    text.append(row.data(), end);
  }
  return text;
}

}  // namespace spray
