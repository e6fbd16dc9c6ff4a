// The variants of fi_msg(3), fi_tagged(3) and fi_rma(3), each expressed by its general form.

#include "host/provider/rdm_endpoint.hpp"

namespace spray::provider {
namespace {

using std::size_t;
using std::uint64_t;

constexpr uint64_t kDefault = RdmEndpoint::kDefaultFlags;
constexpr uint64_t kInject = FI_INJECT | RdmEndpoint::kNoCompletion;

// `kind` has the flags of the operation's completion.
ssize_t post_message(fid_ep* handle, const fi_msg_tagged& message, uint64_t kind, uint64_t flags) {
  RdmEndpoint& endpoint = RdmEndpoint::convert_handle(handle);
  return (kind & FI_RECV) != 0 ? endpoint.post_receive(message, kind, flags)
                               : endpoint.post_transmit(message, kind, flags);
}

// Takes an fi_msg or an fi_msg_rma.
template <typename Message>
fi_msg_tagged add_tag(const Message& message, uint64_t tag = 0, uint64_t ignored_bits = 0) {
  return {message.msg_iov, nullptr,         message.iov_count, message.addr, tag,
          ignored_bits,    message.context, message.data};
}

ssize_t post_message(fid_ep* handle, const fi_msg& message, uint64_t kind, uint64_t flags) {
  return post_message(handle, add_tag(message), kind, flags);
}

ssize_t post_message(fid_ep* handle, const fi_msg_rma& message, uint64_t kind, uint64_t flags) {
  return message.rma_iov_count != 1 ? -FI_EINVAL
                                    : RdmEndpoint::convert_handle(handle).post_transmit(
                                          add_tag(message), kind, flags, message.rma_iov);
}

// The three interfaces differ only in the `Selectors` that follow the peer's address: none, a tag
// (and a receive's ignored bits), or an offset and a key.
template <uint64_t Kind, typename... Selectors>
struct Variants {
  template <typename Message>
  static ssize_t post_general(fid_ep* handle, const Message* message, uint64_t flags) {
    return post_message(handle, *message, Kind, flags);
  }

  static ssize_t post_selected(fid_ep* handle, const fi_msg& message, uint64_t flags,
                               Selectors... selectors) {
    if constexpr ((Kind & FI_RMA) != 0) {
      const auto [offset, key] = std::array{selectors...};
      const fi_rma_iov target{offset, SIZE_MAX, key};
      return RdmEndpoint::convert_handle(handle).post_transmit(add_tag(message), Kind, flags,
                                                               &target);
    } else {
      return post_message(handle, add_tag(message, selectors...), Kind, flags);
    }
  }

  static ssize_t post_vector(fid_ep* handle, const iovec* vectors, void** /*descriptors*/,
                             size_t count, fi_addr_t peer, Selectors... selectors, void* context) {
    return post_selected(handle, {vectors, nullptr, count, peer, context, 0}, kDefault,
                         selectors...);
  }

  template <typename Buffer>
  static ssize_t post_buffer(fid_ep* handle, Buffer* buffer, size_t size, void* /*descriptor*/,
                             fi_addr_t peer, Selectors... selectors, void* context) {
    const iovec vector{const_cast<void*>(buffer), size};
    return post_vector(handle, &vector, nullptr, 1, peer, selectors..., context);
  }

  static ssize_t post_with_data(fid_ep* handle, const void* buffer, size_t size,
                                void* /*descriptor*/, uint64_t data, fi_addr_t peer,
                                Selectors... selectors, void* context) {
    const iovec vector{const_cast<void*>(buffer), size};
    return post_selected(handle, {&vector, nullptr, 1, peer, context, data},
                         kDefault | FI_REMOTE_CQ_DATA, selectors...);
  }

  static ssize_t inject_buffer(fid_ep* handle, const void* buffer, size_t size, fi_addr_t peer,
                               Selectors... selectors) {
    const iovec vector{const_cast<void*>(buffer), size};
    return post_selected(handle, {&vector, nullptr, 1, peer, nullptr, 0}, kInject, selectors...);
  }

  static ssize_t inject_with_data(fid_ep* handle, const void* buffer, size_t size, uint64_t data,
                                  fi_addr_t peer, Selectors... selectors) {
    const iovec vector{const_cast<void*>(buffer), size};
    return post_selected(handle, {&vector, nullptr, 1, peer, nullptr, data},
                         kInject | FI_REMOTE_CQ_DATA, selectors...);
  }
};

// fi_ops_msg, fi_ops_tagged and fi_ops_rma list the same variants in the same order.
template <typename Table, typename Inbound, typename Outbound>
Table* get_operations() {
  static Table operations = {sizeof(Table),
                             Inbound::post_buffer,
                             Inbound::post_vector,
                             Inbound::post_general,
                             Outbound::post_buffer,
                             Outbound::post_vector,
                             Outbound::post_general,
                             Outbound::inject_buffer,
                             Outbound::post_with_data,
                             Outbound::inject_with_data};
  return &operations;
}

}  // namespace

fi_ops_msg* get_message_operations() {
  return get_operations<fi_ops_msg, Variants<FI_MSG | FI_RECV>, Variants<FI_MSG | FI_SEND>>();
}

fi_ops_tagged* get_tagged_operations() {
  return get_operations<fi_ops_tagged, Variants<FI_TAGGED | FI_RECV, uint64_t, uint64_t>,
                        Variants<FI_TAGGED | FI_SEND, uint64_t>>();
}

fi_ops_rma* get_rma_operations() {
  return get_operations<fi_ops_rma, Variants<FI_RMA | FI_READ, uint64_t, uint64_t>,
                        Variants<FI_RMA | FI_WRITE, uint64_t, uint64_t>>();
}

}  // namespace spray::provider
