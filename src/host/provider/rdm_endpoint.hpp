#pragma once

#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

#include <optional>

#include "host/provider/address_vector.hpp"
#include "host/provider/completion_queue.hpp"

namespace spray::provider {

// An FI_EP_RDM endpoint: its bindings, and the translation of libfabric's calls for a Messenger.
class RdmEndpoint : public Object<RdmEndpoint, fid_ep> {
 public:
  // Stands for the endpoint's default flags, in the calls that have no flags parameter.
  static constexpr std::uint64_t kDefaultFlags = std::uint64_t{1} << 63;
  // Suppresses the completion of a successful operation, as fi_inject does.
  static constexpr std::uint64_t kNoCompletion = std::uint64_t{1} << 62;

  static int open_endpoint(fid_domain* domain, fi_info* info, fid_ep** output, void* context);

  RdmEndpoint(Domain& domain, const fi_info& info, void* context);

  // Every data transfer call reduces to one of these. `kind` has the flags of its completion, such
  // as FI_TAGGED | FI_SEND. Only RMA has a `target`.
  ssize_t post_receive(const fi_msg_tagged& message, std::uint64_t kind, std::uint64_t flags);
  ssize_t post_transmit(const fi_msg_tagged& message, std::uint64_t kind, std::uint64_t flags,
                        const fi_rma_iov* target = nullptr);

 private:
  // The state of the transmit or the receive side.
  struct Direction {
    std::optional<Reference<CompletionQueue>> queue;
    bool has_selective_completion = false;
    std::uint64_t default_flags = 0;

    int bind_queue(CompletionQueue& new_queue, std::uint64_t flags);
    // Returns nothing if `message` has more than one buffer.
    [[nodiscard]] std::optional<messaging::Operation> make_operation(const fi_msg_tagged& message,
                                                                     std::uint64_t kind,
                                                                     std::uint64_t flags) const;
  };

  static int close_endpoint(::fid* handle);
  static int bind_object(::fid* handle, ::fid* target, std::uint64_t flags);
  static int run_command(::fid* handle, int command, void* argument);
  static int copy_name(::fid* handle, void* output, std::size_t* size);
  static ssize_t cancel_operation(::fid* handle, void* context);
  static const fi_ops kOperations;

  int enable_endpoint();
  // run_operation for a post. A lack of memory loses the message, like a failed peer.
  template <typename Function>
  ssize_t run_post(Function function);

  Reference<Domain> domain_;
  SourceAddress source_;
  bool has_directed_receive_;
  bool has_high_priority_;
  std::optional<Reference<AddressVector>> address_vector_;
  Direction transmit_;
  Direction receive_;
  messaging::CompletionList
      unbound_completions_;             // Stands in for the queue of a side that is not used.
  std::optional<Messenger> messenger_;  // Present once the endpoint is enabled.
  std::optional<NameServer> name_server_;
};

// The tables of fi_msg(3), fi_tagged(3) and fi_rma(3), for an RdmEndpoint.
fi_ops_msg* get_message_operations();
fi_ops_tagged* get_tagged_operations();
fi_ops_rma* get_rma_operations();

}  // namespace spray::provider
