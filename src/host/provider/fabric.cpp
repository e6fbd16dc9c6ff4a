#include "host/provider/fabric.hpp"

#include <rdma/fi_eq.h>

#include <chrono>
#include <thread>

#include "host/provider/completion_queue.hpp"
#include "host/provider/domain.hpp"

namespace spray::provider {
namespace {

// Applications open an event queue by habit. It stays empty: every control operation is
// synchronous.
class EventQueue : public Object<EventQueue, fid_eq> {
 public:
  static int open_queue(fid_fabric* fabric, fi_eq_attr* attributes, fid_eq** output,
                        void* context) {
    if ((attributes->flags & FI_WRITE) != 0 || !is_supported_wait_object(attributes->wait_obj)) {
      return -FI_ENOSYS;
    }
    return open_object<EventQueue>(output, Fabric::convert_handle(fabric), context);
  }

  EventQueue(Fabric& fabric, void* context) : Object(FI_CLASS_EQ, context), fabric_(fabric) {
    static fi_ops_eq operations = {.size = sizeof(fi_ops_eq),
                                   .read = [](auto...) -> ssize_t { return -FI_EAGAIN; },
                                   .readerr = [](auto...) -> ssize_t { return -FI_EAGAIN; },
                                   .write = kUnsupported,
                                   .sread = wait_for_event,
                                   .strerror = describe_error<fid_eq>};
    ops = &operations;
  }

 private:
  static ssize_t wait_for_event(fid_eq* /*queue*/, std::uint32_t* /*event*/, void* /*buffer*/,
                                std::size_t /*size*/, int timeout_ms, std::uint64_t /*flags*/) {
    if (timeout_ms < 0) {
      pause();
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds{timeout_ms});
    }
    return -FI_EAGAIN;
  }

  Reference<Fabric> fabric_;
};

}  // namespace

int Fabric::open_fabric(fi_fabric_attr* /*attributes*/, fid_fabric** output, void* context) {
  return open_object<Fabric>(output, context);
}

Fabric::Fabric(void* context) : Object(FI_CLASS_FABRIC, context) {
  static fi_ops_fabric operations = {.size = sizeof(fi_ops_fabric),
                                     .domain = Domain::open_domain,
                                     .passive_ep = kUnsupported,
                                     .eq_open = EventQueue::open_queue,
                                     .wait_open = kUnsupported,
                                     .trywait = kUnsupported,
                                     .domain2 = kUnsupported};
  ops = &operations;
}

}  // namespace spray::provider
