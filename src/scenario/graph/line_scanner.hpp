#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace spray::graph {

// Reads a text of one statement a line, token by token. It skips "#", "//" and "/* */" comments.
// Spaces, tabs, commas and semicolons separate tokens, and each of ":{}" is a token of its own.
// Every failure is an InputError with the file name and the line number.
class LineScanner {
 public:
  LineScanner(std::string_view text, std::string file_name)
      : text_(text), file_name_(std::move(file_name)) {}

  // Goes to the first token of the next statement; returns false at the end of the text. Refuses
  // a token that is left in the current line.
  bool advance_line();
  // Empty at the end of the line.
  [[nodiscard]] std::string_view get_token() const { return token_; }
  std::string_view pop_token();
  // Whether the token is `lowercase_word`, in any letter case.
  [[nodiscard]] bool is_word(std::string_view lowercase_word) const;
  // Pops the token if it is that word.
  bool accept_word(std::string_view lowercase_word);
  void require_word(std::string_view lowercase_word);
  // Pops `lowercase_word` if the token starts with it. The rest is the next token.
  bool accept_prefix(std::string_view lowercase_word);
  // Ends the token after the number that it starts with, if a word follows.
  void split_number();
  // Pops a decimal integer. `name` says in a message what it is.
  std::uint64_t read_integer(std::string_view name, std::uint64_t min, std::uint64_t max);

  [[nodiscard]] std::size_t get_line_number() const { return line_number_; }
  [[noreturn]] void throw_error(std::string_view problem) const;
  // Names the current token.
  [[noreturn]] void throw_unexpected(std::string_view expectation) const;

 private:
  void skip_separators();
  void shorten_token(std::size_t size);

  std::string_view text_;  // After the token.
  std::string_view token_;
  std::string file_name_;
  std::size_t line_number_ = 1;
};

}  // namespace spray::graph
