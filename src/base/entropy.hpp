#pragma once

#include <cstddef>

namespace spray {

// Fills `buffer` from the operating system's generator. `size` is at most 256. Throws RunError if
// the generator is unavailable.
void draw_secret_bytes(void* buffer, std::size_t size);

}  // namespace spray
