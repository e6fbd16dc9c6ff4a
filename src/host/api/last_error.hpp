#pragma once

#include <string_view>

// The calling thread's text for spray_get_last_error. Neither function fails without memory.
namespace spray::api {

void set_last_error(std::string_view message) noexcept;
[[nodiscard]] const char* get_last_error() noexcept;

}  // namespace spray::api
