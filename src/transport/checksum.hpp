#pragma once

#include <cstddef>
#include <cstdint>

namespace spray::transport {

// The low 32 bits of XXH3. Every instruction set gives the same value.
std::uint32_t compute_checksum(const void* bytes, std::size_t size);

// Each requires an x86-64 processor with that instruction set.
std::uint32_t compute_checksum_avx512(const void* bytes, std::size_t size);
std::uint32_t compute_checksum_avx2(const void* bytes, std::size_t size);

}  // namespace spray::transport
