# Control characters of an input reached the terminal

- **Found by** an independent test.
- **How it showed.** Escape sequences in a scenario's `file`, and U+009B in a name, were printed as they were.
- **Cause.** Each message had to quote its own values.
- **Fix.** Every command prints through `base/terminal.hpp`, which escapes them, and so does the log. Names are not refused, since stored scenarios may have them.
- **Test.** `TerminalOutputTest.test_no_control_character_of_an_input_is_printed`.
