#pragma once

#include "base/entropy.hpp"

namespace spray::backend {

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
