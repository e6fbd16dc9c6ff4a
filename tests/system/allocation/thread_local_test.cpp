#include <dlfcn.h>
#include <gtest/gtest.h>
#include <spray/spray.h>

#include <thread>

#include "support/temporary_directory.hpp"

namespace spray::test {
namespace {

// Otherwise glibc allocates it in the thread's first failed call, and ends the process if it
// cannot.
TEST(ThreadLocalDataTest, NewThreadHasThatOfALibraryFromDlopen) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "copy.so";
  Dl_info library_info{};
  ASSERT_NE(dladdr(reinterpret_cast<void*>(spray_get_last_error), &library_info), 0);
  std::filesystem::copy_file(library_info.dli_fname, path);
  void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  ASSERT_NE(library, nullptr);

  void* data = nullptr;
  std::thread([&] { dlinfo(library, RTLD_DI_TLS_DATA, static_cast<void*>(&data)); }).join();
  EXPECT_NE(data, nullptr);
}

}  // namespace
}  // namespace spray::test
