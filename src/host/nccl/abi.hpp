#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

// The binary interface between NCCL and a network plug-in, in versions 10 (NCCL 2.26) and 11
// (2.28). Only the layouts and the values matter.
namespace spray::nccl {

enum class Result : int {
  kSuccess = 0,
  kSystemError = 2,
  kInvalidArgument = 4,
  kRemoteError = 6,
};

enum class LogLevel : int { kWarning = 2, kInformation = 3 };
inline constexpr unsigned long kInitializationAndNetworkLog = 0x11;
using Logger = void (*)(LogLevel level, unsigned long subsystems, const char* file, int line,
                        const char* format, ...);

inline constexpr std::size_t kHandleSize = 128;
inline constexpr std::size_t kMaxRequestCount = 32;  // Of one connection.
inline constexpr int kHostMemory = 1;

// The initial value of a receive's request if the GPU polls flags in the payload, as in the
// protocols LL and LL128, and does not wait for the completion.
inline constexpr std::uintptr_t kPolledPayload = 1;

struct PropertiesV10 {
  const char* name = nullptr;
  const char* pci_path = nullptr;
  std::uint64_t guid = 0;
  int memory_types = 0;
  int has_global_registrations = 0;
  int needs_flush = 0;
  int megabits_per_second = 0;
  int port = 0;
  float latency_us = 0;
  int max_connection_count = 0;
  int max_receive_buffer_count = 0;
  int offload_type = 0;
  int offload_version = 0;
  int physical_device_count = 0;
  std::array<int, 4> physical_devices{};
  std::size_t max_point_to_point_size = 0;
  std::size_t max_collective_size = 0;
};

struct PropertiesV11 {
  PropertiesV10 common;
  int max_multi_request_size = 0;
};

// The entries that follow `connect` in both versions.
struct ConnectionFunctions {
  Result (*accept)(void* listener, void** connection, void** offload);
  Result (*register_memory)(void* connection, void* base, std::size_t size, int type,
                            void** registration);
  void* register_dma_buffer = nullptr;
  Result (*deregister_memory)(void* connection, void* registration);
  // These leave `*request` null if NCCL must retry.
  Result (*post_send)(void* connection, void* buffer, std::size_t size, int tag, void* registration,
                      void* profiler, void** request);
  Result (*post_receive)(void* connection, int buffer_count, void** buffers, std::size_t* sizes,
                         int* tags, void** registrations, void** profilers, void** request);
  void* flush_device_memory = nullptr;
  Result (*test_request)(void* request, int* is_done, int* size);
  Result (*close_sender)(void* connection);
  Result (*close_receiver)(void* connection);
  Result (*close_listener)(void* listener);
  void* get_offload_registration = nullptr;
  void* handle_consumed_receive = nullptr;
  void* make_virtual_device = nullptr;
};

struct PluginV10 {
  const char* name;
  Result (*initialize)(Logger logger, void* profiler);
  Result (*count_devices)(int* count);
  Result (*get_properties)(int device, PropertiesV10* properties);
  Result (*listen)(int device, void* handle, void** listener);
  Result (*connect)(int device, void* configuration, void* handle, void** connection,
                    void** offload);
  ConnectionFunctions functions;
};

// Each communicator has a context.
struct PluginV11 {
  const char* name;
  Result (*initialize)(void** context, std::uint64_t communicator_id, void* configuration,
                       Logger logger, void* profiler);
  Result (*count_devices)(int* count);
  Result (*get_properties)(int device, PropertiesV11* properties);
  Result (*listen)(void* context, int device, void* handle, void** listener);
  Result (*connect)(void* context, int device, void* handle, void** connection, void** offload);
  ConnectionFunctions functions;
  Result (*finalize)(void* context);
  void* set_traffic_attributes = nullptr;
};

}  // namespace spray::nccl
