// The tables that NCCL loads, and the translation of their calls.

#include <cstring>
#include <list>

#include "base/error.hpp"
#include "host/nccl/context.hpp"
#include "host/nccl/log.hpp"

namespace spray::nccl {
namespace {

constexpr const char* kNetworkName = "spray";

// It owns the connection until `accept` returns that.
using Listener = std::unique_ptr<Connection>;

// Lets no exception reach NCCL.
template <typename Function>
Result run_call(Function function) noexcept {
  const auto report_error = [](const std::exception& error, Result result) {
    log_error(error);
    return result;
  };
  try {
    function();
    return Result::kSuccess;
  } catch (const messaging::GroupError& error) {
    return report_error(error, Result::kRemoteError);
  } catch (const InputError& error) {
    return report_error(error, Result::kInvalidArgument);
  } catch (const std::exception& error) {
    return report_error(error, Result::kSystemError);
  }
}

// No context is freed. NCCL's threads may outlive `main`, and NCCL 2.28.3 uses a communicator's
// context after its `finalize`, for the communicators that were split from it.
Context* allocate_context() {
  static std::mutex mutex;
  static auto* contexts = new std::list<Context>;
  const std::lock_guard lock(mutex);
  return &contexts->emplace_back();
}

// Only a failure of `initialize` would make NCCL fall back to TCP, so the endpoint opens later.
Result create_context(void** context, std::uint64_t /*communicator_id*/, void* /*configuration*/,
                      Logger logger, void* /*profiler*/) {
  nccl_logger = logger;
  return run_call([&] { *context = allocate_context(); });
}

Result finalize_context(void* context) {
  return run_call([&] { static_cast<Context*>(context)->finalize_communicator(); });
}

template <typename Object>
Result delete_object(void* object) {
  delete static_cast<Object*>(object);
  return Result::kSuccess;
}

Result count_devices(int* count) {
  *count = 1;
  return Result::kSuccess;
}

Result get_properties(int /*device*/, PropertiesV10* properties) {
  // The processor limits the rate, not the link. NCCL's sockets assume the same for an unknown one.
  constexpr int kMegabitsPerSecond = 10'000;
  *properties = {.name = kNetworkName,
                 .memory_types = kHostMemory,
                 .megabits_per_second = kMegabitsPerSecond,
                 .max_connection_count = 1 << 20,
                 .max_receive_buffer_count = 1,
                 .physical_device_count = 1,
                 // `test_request` returns a size as an int.
                 .max_point_to_point_size = 1 << 30,
                 .max_collective_size = 1 << 30};
  return Result::kSuccess;
}

Result open_listener(void* context, int /*device*/, void* handle, void** listener) {
  return run_call([&] {
    auto result = std::make_unique<Listener>(static_cast<Context*>(context)->open_listener());
    std::memcpy(handle, &(*result)->get_handle(), sizeof(Handle));
    *listener = result.release();
  });
}

Result connect_sender(void* context, int /*device*/, void* handle_bytes, void** connection,
                      void** /*offload*/) {
  Handle handle;
  std::memcpy(static_cast<void*>(&handle), handle_bytes, sizeof(handle));
  return run_call(
      [&] { *connection = static_cast<Context*>(context)->connect_sender(handle).release(); });
}

Result accept_sender(void* listener, void** connection, void** /*offload*/) {
  return run_call([&] {
    Listener& receiver = *static_cast<Listener*>(listener);
    SPRAY_CHECK(receiver != nullptr);
    *connection = receiver->poll_setup() ? receiver.release() : nullptr;
  });
}

// Each receive registers its own range, so a registration only names the transfers that use it.
Result register_memory(void* /*connection*/, void* base, std::size_t /*size*/, int type,
                       void** registration) {
  return run_call([&] {
    if (type != kHostMemory) {
      throw InputError("the plug-in supports only host memory");
    }
    *registration = base;
  });
}

Result deregister_memory(void* connection, void* registration) {
  return run_call([&] { static_cast<Connection*>(connection)->abort_transfers(registration); });
}

Result post_send(void* connection, void* buffer, std::size_t size, int /*tag*/, void* registration,
                 void* /*profiler*/, void** request) {
  return run_call([&] {
    *request = static_cast<Connection*>(connection)
                   ->post_send({static_cast<const std::byte*>(buffer), size}, registration);
  });
}

// NCCL's tag is the sender's rank.
// NOLINTNEXTLINE(readability-non-const-parameter): the table prescribes the types.
Result post_receive(void* connection, int buffer_count, void** buffers, std::size_t* sizes,
                    int* tags, void** registrations, void** /*profilers*/, void** request) {
  return run_call([&] {
    SPRAY_CHECK(buffer_count == 1);
    const bool is_marked = reinterpret_cast<std::uintptr_t>(*request) == kPolledPayload;
    *request = static_cast<Connection*>(connection)
                   ->post_receive({static_cast<std::byte*>(*buffers), *sizes}, *registrations,
                                  *tags, is_marked);
  });
}

Result test_request(void* request, int* is_done, int* size) {
  *is_done = 0;
  return run_call([&] {
    const auto message_size = static_cast<Connection::Transfer*>(request)->test_completion();
    *is_done = message_size ? 1 : 0;
    if (message_size && size != nullptr) {
      *size = static_cast<int>(*message_size);
    }
  });
}

constexpr ConnectionFunctions kConnectionFunctions = {.accept = accept_sender,
                                                      .register_memory = register_memory,
                                                      .deregister_memory = deregister_memory,
                                                      .post_send = post_send,
                                                      .post_receive = post_receive,
                                                      .test_request = test_request,
                                                      .close_sender = delete_object<Connection>,
                                                      .close_receiver = delete_object<Connection>,
                                                      .close_listener = delete_object<Listener>};

// Version 10 names no communicator, so all share this context.
Context* get_shared_context() {
  static Context* const context = allocate_context();
  return context;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): NCCL looks these names up.
extern "C" SPRAY_EXPORT constinit const PluginV11 ncclNetPlugin_v11 = {
    .name = kNetworkName,
    .initialize = create_context,
    .count_devices = count_devices,
    .get_properties =
        [](int device, PropertiesV11* properties) {
          properties->max_multi_request_size = 1;
          return get_properties(device, &properties->common);
        },
    .listen = open_listener,
    .connect = connect_sender,
    .functions = kConnectionFunctions,
    .finalize = finalize_context};

extern "C" SPRAY_EXPORT constinit const PluginV10 ncclNetPlugin_v10 = {
    .name = kNetworkName,
    .initialize =
        [](Logger logger, void* /*profiler*/) {
          nccl_logger = logger;
          return run_call(get_shared_context);
        },
    .count_devices = count_devices,
    .get_properties = get_properties,
    .listen =
        [](int device, void* handle, void** listener) {
          return open_listener(get_shared_context(), device, handle, listener);
        },
    .connect =
        [](int device, void* /*configuration*/, void* handle, void** connection, void** offload) {
          return connect_sender(get_shared_context(), device, handle, connection, offload);
        },
    .functions = kConnectionFunctions};
// NOLINTEND(readability-identifier-naming)

}  // namespace spray::nccl
