#include "scenario/input_file.hpp"

#include <fmt/core.h>

#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <memory>
#include <new>
#include <system_error>

#include "base/error.hpp"

namespace spray {
namespace {

constexpr std::string_view kGzipMagic = "\x1F\x8B";

using Block = std::array<char, std::size_t{1} << 16>;

void check_size(std::size_t size, std::size_t max_size) {
  if (size > max_size) {
    throw InputError(fmt::format("file is above the limit of {} MiB", max_size >> 20));
  }
}

// Reads in blocks, because a pipe has no size.
std::string read_stored_bytes(const std::filesystem::path& path, std::size_t max_size) {
  std::string bytes;
  std::error_code error;
  if (const std::size_t size = std::filesystem::file_size(path, error); !error) {
    check_size(size, max_size);
    bytes.reserve(size);
  }
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  for (Block block{}; file && std::feof(file.get()) == 0 && std::ferror(file.get()) == 0;) {
    const std::size_t size = std::fread(block.data(), 1, block.size(), file.get());
    check_size(bytes.size() + size, max_size);
    bytes.append(block.data(), size);
  }
  if (!file || std::ferror(file.get()) != 0) {
    throw InputError("cannot read file: " + std::generic_category().message(errno));
  }
  return bytes;
}

// Calls `visit_block` with the decompressed bytes of each member. Only zeros, with which tape
// archives pad a file, may follow the last one: gzread would take a damaged member for the end.
template <typename Visitor>
void inflate_members(std::string_view input, Visitor visit_block) {
  constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  z_stream stream{};
  if (inflateInit2(&stream, kGzipWindowBits) != Z_OK) {
    throw std::bad_alloc();
  }
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> guard(&stream, inflateEnd);
  for (Block block{};;) {
    const auto input_size = static_cast<uInt>(std::min<std::size_t>(input.size(), UINT_MAX));
    stream.next_in = reinterpret_cast<const Bytef*>(input.data());
    stream.avail_in = input_size;
    stream.next_out = reinterpret_cast<Bytef*>(block.data());
    stream.avail_out = block.size();
    const int status = inflate(&stream, Z_NO_FLUSH);
    if (status == Z_MEM_ERROR) {
      throw std::bad_alloc();
    }
    if (status != Z_OK && status != Z_STREAM_END) {
      throw InputError("the gzip data is truncated or corrupt");
    }
    input.remove_prefix(input_size - stream.avail_in);
    visit_block(std::string_view(block.data(), block.size() - stream.avail_out));
    if (status == Z_STREAM_END) {
      if (input.find_first_not_of('\0') == std::string_view::npos) {
        return;
      }
      inflateReset(&stream);
    }
  }
}

// A few megabytes can expand beyond any limit, so a large result is measured before it is stored.
std::string decompress_bytes(std::string_view input, std::size_t max_size) {
  constexpr std::size_t kMaxUnmeasuredSize = std::size_t{128} << 20;
  std::string bytes;
  std::size_t size = 0;
  inflate_members(input, [&](std::string_view block) {
    size += block.size();
    check_size(size, max_size);
    if (size <= kMaxUnmeasuredSize) {
      bytes += block;
    }
  });
  if (size != bytes.size()) {
    std::string().swap(bytes);
    bytes.reserve(size);
    inflate_members(input, [&](std::string_view block) { bytes += block; });
  }
  return bytes;
}

}  // namespace

std::string read_input_file(const std::filesystem::path& path, std::size_t max_size) {
  try {
    std::string bytes = read_stored_bytes(path, max_size);
    if (bytes.starts_with(kGzipMagic)) {
      return decompress_bytes(bytes, max_size);
    }
    return bytes;
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace spray
