#include "scenario/write_list.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.hpp"
#include "scenario/limits.hpp"
#include "scenario/list_columns.hpp"
#include "scenario/list_numbers.hpp"
#include "scenario/list_row.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

constexpr std::string_view kSeparators = ",;\t|";
constexpr std::size_t kMaxTitleLineCount = 1000;

// Splits lines into CSV records; a quoted field may span lines.
class RecordSplitter {
 public:
  explicit RecordSplitter(char separator, char quote = '"', bool keeps_empty_fields = false)
      : keeps_empty_fields_(keeps_empty_fields || separator != ' ') {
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

// A line that names two or more columns, but not each of them once: a title, or a wrong header.
struct PartialHeader {
  std::string error;  // Empty if there is no such line.
  char separator = ' ';
  std::vector<std::size_t> column_indices;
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

// Returns nothing unless `line` names each column once, and then may set `partial_header`.
std::optional<ListHeader> parse_header(std::string_view line, PartialHeader& partial_header) {
  ListHeader header{};
  // numpy.savetxt puts "#" before the header.
  std::string names = convert_to_lowercase(line.substr(line.starts_with('#') ? 1 : 0));
  header.separator = find_separator(names);
  RecordSplitter splitter(header.separator);
  splitter.add_line(names);
  std::vector<std::string>& fields = splitter.get_fields();
  for (std::string& field : fields) {
    field = normalize_column_name(field);
  }
  const auto count_fields = [&](std::string_view name) {
    return std::count(fields.begin(), fields.end(), name);
  };
  std::vector<std::size_t> column_indices;
  for (const std::string_view name : kColumnNames) {
    if (const auto field = std::find(fields.begin(), fields.end(), name); field != fields.end()) {
      column_indices.push_back(field - fields.begin());
    }
  }
  if (column_indices.size() < 2) {
    return std::nullopt;
  }
  header.field_count = fields.size();
  for (const std::string& field : fields) {
    header.is_unnamed.push_back(field.empty());
  }
  for (const std::string_view name : kColumnNames) {
    if (count_fields(name) != 1) {
      partial_header = {fmt::format("header {} has {} columns named {}; expected 1",
                                    quote_text(line), count_fields(name), name),
                        header.separator, column_indices};
      return std::nullopt;
    }
  }
  std::ranges::copy(column_indices, header.column_indices.begin());
  return header;
}

bool starts_with_number(std::string_view field) {
  const std::size_t position = field.find_first_not_of('"');
  return position != std::string_view::npos && field[position] >= '0' && field[position] <= '9';
}

std::vector<std::string_view> split_cells(std::string_view line) {
  return split_tokens(line, ",;\t| \"");
}

bool resembles_data_row(std::string_view line) {
  const std::vector<std::string_view> tokens = split_cells(line);
  return tokens.size() >= kColumnNames.size() &&
         std::all_of(tokens.begin(), tokens.end(),
                     [](std::string_view token) { return parse_decimal(token).has_value(); });
}

// Whether `line` has numbers under two columns of `header`. The fields of a wrong header need not
// align with its rows, so as many numbers as a write's src, dst and bytes count anywhere.
bool has_row_numbers(std::string_view line, const PartialHeader& header) {
  if (line.starts_with("# ")) {
    return false;
  }
  RecordSplitter splitter(header.separator);
  splitter.add_line(line);
  const std::vector<std::string>& fields = splitter.get_fields();
  const auto has_number = [&](std::size_t index) {
    return index < fields.size() && resembles_quantity(fields[index]);
  };
  return std::ranges::count_if(header.column_indices, has_number) >= 2 ||
         std::ranges::count_if(split_cells(line), resembles_quantity) >= 3;
}

// Whether the first line of `text` that is neither empty nor a comment is a header.
bool starts_with_header(std::string_view text) {
  while (!text.empty()) {
    const std::string_view line = pop_line(text).substr(0, kMaxListRowSize);
    if (!line.starts_with('#') && !split_cells(line).empty()) {
      PartialHeader partial_header;
      return parse_header(line, partial_header).has_value();
    }
  }
  return false;
}

[[noreturn]] void throw_misplaced_row_error(std::string_view line, const ListRowReader& reader) {
  reader.throw_error(fmt::format("row {} comes before the header {}", quote_text(line),
                                 fmt::join(kColumnNames, ",")));
}

// Removes the lines up to and including the header from `text`. A title may name columns too.
ListHeader pop_header(std::string_view& text, ListRowReader& reader) {
  const std::string_view first_line = text.substr(0, text.find('\n'));
  PartialHeader last_partial_header;
  std::size_t error_line_number = 1;
  for (std::size_t number = 1; number <= kMaxTitleLineCount && !text.empty(); ++number) {
    reader.set_line_number(number);
    const std::string_view line = pop_line(text);
    reader.check_row_size(line.size());
    PartialHeader partial_header;
    if (const std::optional<ListHeader> header = parse_header(line, partial_header);
        header && !starts_with_header(text)) {
      return *header;
    }
    if (!partial_header.error.empty()) {
      last_partial_header = std::move(partial_header);
      error_line_number = number;
    } else if (!last_partial_header.error.empty() && has_row_numbers(line, last_partial_header)) {
      break;
    } else if (resembles_data_row(line)) {
      throw_misplaced_row_error(line, reader);
    }
  }
  reader.set_line_number(error_line_number);
  if (!last_partial_header.error.empty()) {
    reader.throw_error(last_partial_header.error);
  }
  reader.throw_error(fmt::format(
      R"(expected the header {}, found {} (for a connection matrix, set format = "htsim"))",
      fmt::join(kColumnNames, ","), quote_text(first_line)));
}

// How many of the header's four columns have a number in `fields`.
std::size_t count_row_numbers(const std::vector<std::string>& fields, const ListHeader& header) {
  return std::ranges::count_if(header.column_indices, [&](std::size_t index) {
    return index < fields.size() && starts_with_number(fields[index]);
  });
}

// A stray quote joins lines into one record. Two that are rows by themselves are not one field.
void check_multiline_record(std::string_view record, const ListHeader& header,
                            const ListRowReader& reader) {
  std::size_t row_count = 0;
  while (!record.empty()) {
    const std::string_view line = pop_line(record);
    const auto is_row = [&](char quote) {
      RecordSplitter splitter(header.separator, quote);
      splitter.add_line(line);
      return count_row_numbers(splitter.get_fields(), header) == kColumnNames.size();
    };
    if ((is_row('"') || is_row('\0')) && ++row_count == 2) {
      reader.throw_error(fmt::format(
          "a quote in this row is still open in the row {}; quote whole fields, and double the "
          "quotes inside them",
          quote_text(line)));
    }
  }
}

// What a spreadsheet saves for a failed formula: "#N/A", "#REF!", "#NAME?" and the like.
bool is_error_value(std::string_view cell) {
  const auto is_lowercase = [](char character) { return character >= 'a' && character <= 'z'; };
  return std::ranges::none_of(cell, is_lowercase) &&
         (cell.ends_with('!') || cell.ends_with('?') || cell.starts_with("#N/") || cell == "#NV");
}

// Whether each of the header's four columns has a number, or what may be an error value in any
// language, such as "#NB" or "#SAKNAS".
bool fills_required_columns(const std::vector<std::string>& fields, const ListHeader& header) {
  return std::ranges::all_of(header.column_indices, [&](std::size_t index) {
    if (index >= fields.size()) {
      return false;
    }
    const std::string& cell = fields[index];
    const unsigned char initial = cell.starts_with('#') ? cell[1] : '\0';
    return resembles_quantity(cell) || (initial >= 'A' && initial <= 'Z') || initial >= 0x80;
  });
}

// Refuses a line that could be a comment or a row whose first cell starts with "#".
bool is_comment(std::string_view line, const ListHeader& header, const ListRowReader& reader) {
  if (!line.starts_with('#') || line.starts_with("# ")) {
    return line.starts_with('#');
  }
  RecordSplitter splitter(header.separator);
  splitter.add_line(line.substr(0, kMaxListRowSize));
  const std::vector<std::string>& fields = splitter.get_fields();
  if (fields.size() <= std::ranges::max(header.column_indices)) {
    return true;
  }
  if (is_error_value(fields.front())) {
    return false;
  }
  const bool hides_number = std::ranges::min(header.column_indices) == 0 &&
                            starts_with_number(std::string_view(fields.front()).substr(1));
  if (!hides_number && (count_row_numbers(fields, header) + 1 >= kColumnNames.size() ||
                        fills_required_columns(fields, header))) {
    reader.throw_error(fmt::format(
        R"(line {} may be a comment or a row; start a comment with "# ", or quote the first field)",
        quote_text(line)));
  }
  return true;
}

// `titles` is the text up to and including the header, at which `reader` is. A sort by a column of
// labels puts rows there.
void check_titles(std::string_view titles, const ListHeader& header, ListRowReader& reader) {
  const std::size_t header_line_number = reader.get_line_number();
  for (std::size_t line_number = 1; line_number < header_line_number; ++line_number) {
    reader.set_line_number(line_number);
    const std::string_view line = pop_line(titles);
    RecordSplitter splitter(header.separator);
    splitter.add_line(line);
    if ((fills_required_columns(splitter.get_fields(), header) ||
         count_row_numbers(splitter.get_fields(), header) == kColumnNames.size()) &&
        !is_comment(line, header, reader)) {
      throw_misplaced_row_error(line, reader);
    }
  }
  reader.set_line_number(header_line_number);
}

// `cell` is a substring of `row`, and `name` one of `header_line`.
bool is_aligned_cell(std::string_view cell, std::string_view row, std::string_view name,
                     std::string_view header_line) {
  const std::size_t cell_offset = cell.data() - row.data();
  const std::size_t name_offset = name.data() - header_line.data();
  return cell_offset == name_offset || cell_offset + cell.size() == name_offset + name.size();
}

// Whether each word of `row` starts or ends at the same offset as that of `header_line`.
bool is_aligned_row(std::string_view row, std::string_view header_line) {
  const auto is_aligned = [&](std::string_view cell, std::string_view name) {
    return is_aligned_cell(cell, row, name, header_line);
  };
  return std::ranges::equal(split_tokens(row, " "), split_tokens(header_line, " #"), is_aligned);
}

// Extra spaces are read as an alignment. In the header they may be unnamed columns instead, such as
// an index: that second reading exists if single spaces give every row the header's field count,
// and numbers in its four columns.
class UnnamedColumnDetector {
 public:
  // `titles` is the text up to and including the header.
  UnnamedColumnDetector(std::string_view titles, const ListHeader& header)
      : aligned_indices_(header.column_indices.begin(), header.column_indices.end()) {
    if (header.separator != ' ') {
      return;
    }
    std::string_view line;
    while (!titles.empty()) {
      line = pop_line(titles);
    }
    header_line_ = line;
    splitter_.add_line(line.substr(line.starts_with("# ") ? 2 : (line.starts_with('#') ? 1 : 0)));
    const std::vector<std::string>& names = splitter_.get_fields();
    field_count_ = names.size();
    for (const std::string_view name : kColumnNames) {
      const auto is_column_name = [name](const std::string& field) {
        return normalize_column_name(field) == name;
      };
      literal_indices_.push_back(std::ranges::find_if(names, is_column_name) - names.begin());
    }
    has_second_reading_ = field_count_ != header.field_count;
  }

  void add_row(const std::vector<std::string>& fields, std::string_view record,
               const ListRowReader& reader) {
    if (!has_second_reading_) {
      return;
    }
    const std::vector<std::string>& literal_fields = splitter_.get_fields();
    has_second_reading_ = splitter_.add_line(record) && literal_fields.size() == field_count_;
    for (std::size_t column = 0; has_second_reading_ && column < kColumnNames.size(); ++column) {
      const std::size_t index = literal_indices_[column];
      has_second_reading_ = index < field_count_ && aligned_indices_[column] < fields.size() &&
                            resembles_quantity(literal_fields[index]);
      if (has_second_reading_ && error_.empty() &&
          literal_fields[index] != fields[aligned_indices_[column]] &&
          !is_aligned_row(record, header_line_)) {
        error_ =
            reader.format_error({"row", record},
                                "extra spaces here and in the header may be empty cells or an "
                                "alignment; name every column, or separate the fields with commas");
      }
    }
  }

  // Throws if the two readings differ in a row that is not aligned with the header.
  void check_rows() const {
    if (has_second_reading_ && !error_.empty()) {
      throw InputError(error_);
    }
  }

 private:
  RecordSplitter splitter_{' ', '"', /*keeps_empty_fields=*/true};
  std::string_view header_line_;
  std::vector<std::size_t> aligned_indices_;
  std::vector<std::size_t> literal_indices_;
  std::size_t field_count_ = 0;
  bool has_second_reading_ = false;
  std::string error_;
};

// The number of `""` fields in a space-separated `record`, which RecordSplitter omits.
std::size_t count_quoted_empty_fields(std::string_view record) {
  if (record.find(R"("")") == std::string_view::npos) {
    return 0;
  }
  std::size_t field_count = 0;
  std::size_t quote_count = 0;
  for (const std::string_view token : split_tokens(record, " ")) {
    field_count += quote_count % 2 == 0 && token == R"("")" ? 1 : 0;
    quote_count += std::ranges::count(token, '"');
  }
  return field_count;
}

// Between spaces, a row with an unnamed index and an empty cell has the header's field count.
class RowIndexDetector {
 public:
  // `titles` is the text up to and including the header.
  RowIndexDetector(std::string_view titles, const ListHeader& header)
      : first_used_index_(std::ranges::min(header.column_indices)) {
    if (header.separator != ' ' || header.field_count == kColumnNames.size()) {
      return;
    }
    while (!titles.empty()) {
      header_line_ = pop_line(titles);
    }
    names_ = split_tokens(header_line_, " ");
    field_count_ = header.field_count + count_quoted_empty_fields(header_line_);
  }

  void add_row(std::size_t field_count, std::string_view record, const ListRowReader& reader) {
    if (names_.empty() || !has_only_indexed_rows_) {
      return;
    }
    has_only_indexed_rows_ =
        field_count + count_quoted_empty_fields(record) > field_count_ || has_aligned_index(record);
    if (has_only_indexed_rows_ && error_.empty()) {
      error_ = reader.format_error({"row", record},
                                   "its first field may be an index that the header omits; name "
                                   "every column, or separate the fields with commas");
    }
  }

  // Throws if every row has an index.
  void check_rows() const {
    if (has_only_indexed_rows_ && !error_.empty()) {
      throw InputError(error_);
    }
  }

 private:
  // Whether the first word precedes the header's first name, and the others align with the names,
  // of which a used one then has another word.
  [[nodiscard]] bool has_aligned_index(std::string_view record) const {
    const std::vector<std::string_view> cells = split_tokens(record, " ");
    if (cells.size() != names_.size() ||
        record.find(' ', record.find_first_not_of(' ')) >= header_line_.find_first_not_of(' ')) {
      return false;
    }
    const auto is_aligned = [&](std::string_view cell, std::string_view name) {
      return is_aligned_cell(cell, record, name, header_line_);
    };
    const auto [cell, empty_name] =
        std::mismatch(cells.begin() + 1, cells.end(), names_.begin(), is_aligned);
    return std::cmp_greater(empty_name - names_.begin(), first_used_index_) &&
           std::equal(cell, cells.end(), empty_name + 1, is_aligned);
  }

  std::size_t first_used_index_;
  std::string_view header_line_;
  std::vector<std::string_view> names_;  // Empty if no row can have an undetected index.
  std::size_t field_count_ = 0;
  bool has_only_indexed_rows_ = true;
  std::string error_;
};

ListedWrite parse_row(std::vector<std::string>& fields, const ListHeader& header,
                      const ListRowReader& reader, NumberNormalizer& normalizer) {
  // An unquoted "1,024" shifts the later columns, which shows as a field past the header's last.
  const auto& indices = header.column_indices;
  std::size_t min_field_count = std::ranges::max(indices) + 1;
  // Between spaces an empty cell leaves no field, so it could be any of the ignored ones.
  if (header.separator == ' ' && min_field_count > indices.size()) {
    min_field_count = header.field_count;
  }
  while (fields.size() > header.field_count && fields.back().empty()) {
    fields.pop_back();
  }
  if (fields.size() > header.field_count || fields.size() < min_field_count) {
    reader.throw_error(fmt::format(
        "row {} has {} fields, but the header has {}",
        quote_text(fmt::to_string(fmt::join(fields, fmt::string_view(&header.separator, 1)))),
        fields.size(), header.field_count));
  }
  const auto get_field = [&](std::size_t column) {
    std::string& text = fields[indices[column]];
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
  const std::string_view whole_text = text;
  const ListHeader header = pop_header(text, reader);
  const std::string_view titles = whole_text.substr(0, whole_text.size() - text.size());
  check_titles(titles, header, reader);
  UnnamedColumnDetector unnamed_column_detector(titles, header);
  RowIndexDetector row_index_detector(titles, header);
  RecordSplitter splitter(header.separator);
  NumberNormalizer normalizer(header.separator, reader);
  ShiftDetector shift_detector(header, reader);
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
    std::vector<std::string>& fields = splitter.get_fields();
    if (is_record_complete &&
        !std::all_of(fields.begin(), fields.end(), [](auto& field) { return field.empty(); })) {
      shift_detector.add_row(fields, record);
      unnamed_column_detector.add_row(fields, record, reader);
      row_index_detector.add_row(fields.size(), record, reader);
      reader.append_write(parse_row(fields, header, reader, normalizer), writes);
    }
  }
  if (!is_record_complete) {
    reader.throw_error("a quoted field has no closing quote");
  }
  shift_detector.check_rows();
  unnamed_column_detector.check_rows();
  row_index_detector.check_rows();
  normalizer.check_consistency();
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
