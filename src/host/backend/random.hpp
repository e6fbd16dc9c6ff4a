#pragma once

#include <cstddef>

namespace spray::backend {

// Fills `buffer` from the operating system's generator. Throws RunError if that is unavailable.
void draw_secret_bytes(void* buffer, std::size_t size);

// Draws an integer that cannot be guessed and is not 0.
template <typename Integer>
Integer draw_secret() {
  Integer value = 0;
  while (value == 0) {
    draw_secret_bytes(&value, sizeof(value));
  }
  return value;
}

}  // namespace spray::backend
