#pragma once

#include <rdma/fabric.h>
#include <rdma/fi_errno.h>

#include <atomic>
#include <cstddef>
#include <exception>
#include <type_traits>

#define SPRAY_HAS_LIBFABRIC_1_20 (FI_MAJOR_VERSION > 1 || FI_MINOR_VERSION >= 20)

// What all of the provider's libfabric objects share.
namespace spray::provider {

inline constexpr const char* kProviderName = "spray";

// Converts to any operation that returns an error code, and returns -FI_ENOSYS.
struct Unsupported {
  template <typename Result, typename... Arguments>
  using Operation = Result (*)(Arguments...);

  template <typename Result, typename... Arguments>
  // NOLINTNEXTLINE(google-explicit-constructor): it initializes operation tables.
  constexpr operator Operation<Result, Arguments...>() const {
    return [](Arguments...) -> Result { return -FI_ENOSYS; };
  }
};
inline constexpr Unsupported kUnsupported;

void log_error(const std::exception& error);

// Logs the exception that is being handled, and returns its negative libfabric error code.
int convert_current_exception() noexcept;

// Runs `function`, which returns a libfabric code, and lets no exception reach the C caller.
template <typename Function>
std::invoke_result_t<Function> run_operation(Function function) noexcept {
  try {
    return function();
  } catch (...) {
    return convert_current_exception();
  }
}

// The base of an object whose libfabric handle is `Handle`, such as fid_cq.
template <typename Derived, typename Handle>
class Object : public Handle {
 public:
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;

  static Derived& convert_handle(Handle* handle) { return *static_cast<Derived*>(handle); }
  static Derived& convert_handle(::fid* handle) {
    return convert_handle(reinterpret_cast<Handle*>(handle));
  }

  // The other objects that refer to this one; fi_close fails while there is any.
  std::atomic<std::size_t> reference_count = 0;

 protected:
  static int close_object(::fid* handle) {
    Derived& object = convert_handle(handle);
    if (object.reference_count != 0) {
      return -FI_EBUSY;
    }
    delete &object;
    return FI_SUCCESS;
  }

  static constexpr fi_ops kDefaultOperations = {sizeof(fi_ops), close_object, kUnsupported,
                                                kUnsupported,   kUnsupported, nullptr,
                                                kUnsupported};

  Object(std::size_t object_class, void* context, const fi_ops& operations = kDefaultOperations)
      : Handle{} {
    this->fid = {object_class, context, const_cast<fi_ops*>(&operations)};
  }
  ~Object() = default;
};

// Keeps an Object open.
template <typename Target>
class Reference {
 public:
  explicit Reference(Target& target) : target_(target) { ++target_.reference_count; }
  Reference(const Reference&) = delete;
  Reference& operator=(const Reference&) = delete;
  ~Reference() { --target_.reference_count; }

  Target& operator*() const { return target_; }
  Target* operator->() const { return &target_; }

 private:
  Target& target_;
};

// Stores a new `Derived` in `output`.
template <typename Derived, typename Handle, typename... Arguments>
int open_object(Handle** output, Arguments&&... arguments) {
  return run_operation([&] {
    *output = new Derived(arguments...);
    return FI_SUCCESS;
  });
}

}  // namespace spray::provider
