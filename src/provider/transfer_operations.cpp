// The variants of fi_msg(3) and fi_rma(3), each expressed by its general form.

#include "provider/rdm_endpoint.hpp"

namespace spray::provider {
namespace {

using std::size_t;
using std::uint64_t;

constexpr uint64_t kDefault = RdmEndpoint::kDefaultFlags;
constexpr uint64_t kInject = FI_INJECT | RdmEndpoint::kNoCompletion;

ssize_t receive_message(fid_ep* handle, const fi_msg* message, uint64_t flags) {
  return RdmEndpoint::convert_handle(handle).post_receive(*message, flags);
}

ssize_t receive_vector(fid_ep* handle, const iovec* vectors, void** /*descriptors*/, size_t count,
                       fi_addr_t source, void* context) {
  const fi_msg message{vectors, nullptr, count, source, context, 0};
  return receive_message(handle, &message, kDefault);
}

ssize_t receive_buffer(fid_ep* handle, void* buffer, size_t size, void* /*descriptor*/,
                       fi_addr_t source, void* context) {
  const iovec vector{buffer, size};
  return receive_vector(handle, &vector, nullptr, 1, source, context);
}

ssize_t transmit_buffer(fid_ep* handle, const void* buffer, size_t size, fi_addr_t destination,
                        void* context, uint64_t flags, uint64_t data = 0,
                        const std::optional<fi_rma_iov>& target = std::nullopt) {
  const iovec vector{const_cast<void*>(buffer), size};
  return RdmEndpoint::convert_handle(handle).post_transmit(
      {&vector, nullptr, 1, destination, context, data}, target ? &*target : nullptr, flags);
}

ssize_t send_message(fid_ep* handle, const fi_msg* message, uint64_t flags) {
  return RdmEndpoint::convert_handle(handle).post_transmit(*message, nullptr, flags);
}

ssize_t send_vector(fid_ep* handle, const iovec* vectors, void** /*descriptors*/, size_t count,
                    fi_addr_t destination, void* context) {
  const fi_msg message{vectors, nullptr, count, destination, context, 0};
  return send_message(handle, &message, kDefault);
}

ssize_t send_buffer(fid_ep* handle, const void* buffer, size_t size, void* /*descriptor*/,
                    fi_addr_t destination, void* context) {
  return transmit_buffer(handle, buffer, size, destination, context, kDefault);
}

ssize_t send_with_data(fid_ep* handle, const void* buffer, size_t size, void* /*descriptor*/,
                       uint64_t data, fi_addr_t destination, void* context) {
  return transmit_buffer(handle, buffer, size, destination, context, kDefault | FI_REMOTE_CQ_DATA,
                         data);
}

ssize_t inject_buffer(fid_ep* handle, const void* buffer, size_t size, fi_addr_t destination) {
  return transmit_buffer(handle, buffer, size, destination, nullptr, kInject);
}

ssize_t inject_with_data(fid_ep* handle, const void* buffer, size_t size, uint64_t data,
                         fi_addr_t destination) {
  return transmit_buffer(handle, buffer, size, destination, nullptr, kInject | FI_REMOTE_CQ_DATA,
                         data);
}

ssize_t write_message(fid_ep* handle, const fi_msg_rma* message, uint64_t flags) {
  if (message->rma_iov_count != 1) {
    return -FI_EINVAL;
  }
  return RdmEndpoint::convert_handle(handle).post_transmit(
      {message->msg_iov, nullptr, message->iov_count, message->addr, message->context,
       message->data},
      message->rma_iov, flags);
}

ssize_t write_vector(fid_ep* handle, const iovec* vectors, void** /*descriptors*/, size_t count,
                     fi_addr_t destination, uint64_t offset, uint64_t key, void* context) {
  const fi_rma_iov target{offset, count == 0 ? 0 : vectors->iov_len, key};
  const fi_msg_rma message{vectors, nullptr, count, destination, &target, 1, context, 0};
  return write_message(handle, &message, kDefault);
}

ssize_t write_buffer(fid_ep* handle, const void* buffer, size_t size, void* /*descriptor*/,
                     fi_addr_t destination, uint64_t offset, uint64_t key, void* context) {
  return transmit_buffer(handle, buffer, size, destination, context, kDefault, 0,
                         fi_rma_iov{offset, size, key});
}

ssize_t write_with_data(fid_ep* handle, const void* buffer, size_t size, void* /*descriptor*/,
                        uint64_t data, fi_addr_t destination, uint64_t offset, uint64_t key,
                        void* context) {
  return transmit_buffer(handle, buffer, size, destination, context, kDefault | FI_REMOTE_CQ_DATA,
                         data, fi_rma_iov{offset, size, key});
}

ssize_t inject_write(fid_ep* handle, const void* buffer, size_t size, fi_addr_t destination,
                     uint64_t offset, uint64_t key) {
  return transmit_buffer(handle, buffer, size, destination, nullptr, kInject, 0,
                         fi_rma_iov{offset, size, key});
}

ssize_t inject_write_with_data(fid_ep* handle, const void* buffer, size_t size, uint64_t data,
                               fi_addr_t destination, uint64_t offset, uint64_t key) {
  return transmit_buffer(handle, buffer, size, destination, nullptr, kInject | FI_REMOTE_CQ_DATA,
                         data, fi_rma_iov{offset, size, key});
}

}  // namespace

fi_ops_msg* get_message_operations() {
  static fi_ops_msg operations = {.size = sizeof(fi_ops_msg),
                                  .recv = receive_buffer,
                                  .recvv = receive_vector,
                                  .recvmsg = receive_message,
                                  .send = send_buffer,
                                  .sendv = send_vector,
                                  .sendmsg = send_message,
                                  .inject = inject_buffer,
                                  .senddata = send_with_data,
                                  .injectdata = inject_with_data};
  return &operations;
}

fi_ops_rma* get_rma_operations() {
  static fi_ops_rma operations = {.size = sizeof(fi_ops_rma),
                                  .read = kUnsupported,
                                  .readv = kUnsupported,
                                  .readmsg = kUnsupported,
                                  .write = write_buffer,
                                  .writev = write_vector,
                                  .writemsg = write_message,
                                  .inject = inject_write,
                                  .writedata = write_with_data,
                                  .injectdata = inject_write_with_data};
  return &operations;
}

}  // namespace spray::provider
