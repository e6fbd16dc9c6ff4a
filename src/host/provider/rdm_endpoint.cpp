#include "host/provider/rdm_endpoint.hpp"

#include <rdma/fi_cm.h>

#include <limits>
#include <memory>

#include "host/provider/failure_policy.hpp"

namespace spray::provider {
namespace {

using messaging::CompletionLevel;
using messaging::Operation;
using messaging::OperationKind;
using messaging::PeekAction;
using messaging::RmaTarget;

constexpr std::uint64_t kCommonFlags = FI_COMPLETION | FI_MORE | RdmEndpoint::kDefaultFlags;
constexpr std::uint64_t kLevelFlags =
    FI_INJECT_COMPLETE | FI_TRANSMIT_COMPLETE | FI_DELIVERY_COMPLETE | FI_MATCH_COMPLETE;
constexpr std::uint64_t kTransmitFlags =
    kCommonFlags | kLevelFlags | RdmEndpoint::kNoCompletion | FI_INJECT | FI_REMOTE_CQ_DATA;

bool are_receive_flags_valid(const Operation& receive, std::uint64_t flags) {
  const bool is_search = receive.is_tagged && (flags & (FI_PEEK | FI_CLAIM)) != 0;
  return (flags & ~(kCommonFlags | (is_search ? FI_PEEK | FI_CLAIM | FI_DISCARD : 0))) == 0;
}

CompletionLevel select_level(std::uint64_t flags) {
  if ((flags & FI_MATCH_COMPLETE) != 0) {
    return CompletionLevel::kMatch;
  }
  return (flags & FI_DELIVERY_COMPLETE) != 0 ? CompletionLevel::kDelivery
                                             : CompletionLevel::kTransmit;
}

OperationKind select_kind(std::uint64_t flags) {
  if ((flags & FI_RMA) != 0) {
    return (flags & FI_READ) != 0 ? OperationKind::kRead : OperationKind::kWrite;
  }
  return (flags & FI_RECV) != 0 ? OperationKind::kReceive : OperationKind::kSend;
}

PeekAction select_peek_action(std::uint64_t flags) {
  if ((flags & FI_DISCARD) != 0) {
    return PeekAction::kDiscard;
  }
  return (flags & FI_CLAIM) != 0 ? PeekAction::kClaim : PeekAction::kKeep;
}

SourceAddress read_source_address(const fi_info& info) {
  // A name as the source address asks for nothing that an endpoint can choose.
  return info.src_addr != nullptr && info.src_addrlen == sizeof(SourceAddress)
             ? SourceAddress::import_address(info.src_addr)
             : SourceAddress{};
}

}  // namespace

const fi_ops RdmEndpoint::kOperations = {sizeof(fi_ops), close_endpoint, bind_object, run_command,
                                         kUnsupported,   nullptr,        kUnsupported};

int RdmEndpoint::open_endpoint(fid_domain* domain, fi_info* info, fid_ep** output, void* context) {
  if (info == nullptr || info->ep_attr == nullptr || info->ep_attr->type != FI_EP_RDM) {
    return -FI_EINVAL;
  }
  return open_object<RdmEndpoint>(output, Domain::convert_handle(domain), *info, context);
}

RdmEndpoint::RdmEndpoint(Domain& domain, const fi_info& info, void* context)
    : Object(FI_CLASS_EP, context, kOperations),
      domain_(domain),
      source_(read_source_address(info)),
      has_directed_receive_((info.caps & FI_DIRECTED_RECV) != 0),
      has_high_priority_(info.tx_attr != nullptr && info.tx_attr->tclass == FI_TC_LOW_LATENCY) {
  static fi_ops_ep operations = {.size = sizeof(fi_ops_ep),
                                 .cancel = cancel_operation,
                                 .getopt = [](auto...) { return -FI_ENOPROTOOPT; },
                                 .setopt = [](auto...) { return -FI_ENOPROTOOPT; },
                                 .tx_ctx = kUnsupported,
                                 .rx_ctx = kUnsupported,
                                 .rx_size_left = kUnsupported,
                                 .tx_size_left = kUnsupported};
  static fi_ops_cm connection_operations = {
      sizeof(fi_ops_cm), kUnsupported, copy_name,    kUnsupported, kUnsupported,
      kUnsupported,      kUnsupported, kUnsupported, kUnsupported, kUnsupported};
  ops = &operations;
  cm = &connection_operations;
  msg = get_message_operations();
  tagged = get_tagged_operations();
  rma = get_rma_operations();
  transmit_.default_flags = info.tx_attr == nullptr ? 0 : info.tx_attr->op_flags;
  receive_.default_flags = info.rx_attr == nullptr ? 0 : info.rx_attr->op_flags;
}

// No other object refers to an endpoint, so it closes whatever the result is.
int RdmEndpoint::close_endpoint(::fid* handle) {
  const std::unique_ptr<RdmEndpoint> endpoint(&convert_handle(handle));
  if (!endpoint->messenger_) {
    return FI_SUCCESS;
  }
  auto lock = endpoint->domain_->lock_objects();
  endpoint->domain_->remove_messenger(*endpoint->messenger_);
  const int result = run_operation([&] {
    return -convert_status(
        endpoint->messenger_->finish_operations([&] { endpoint->domain_->make_progress(); }));
  });
  endpoint->messenger_->close_endpoint(lock);
  endpoint->messenger_.reset();
  return result;
}

int RdmEndpoint::Direction::bind_queue(CompletionQueue& new_queue, std::uint64_t flags) {
  if (queue) {
    return -FI_EINVAL;
  }
  queue.emplace(new_queue);
  has_selective_completion = (flags & FI_SELECTIVE_COMPLETION) != 0;
  return FI_SUCCESS;
}

int RdmEndpoint::bind_object(::fid* handle, ::fid* target, std::uint64_t flags) {
  RdmEndpoint& endpoint = convert_handle(handle);
  const Domain& domain = *endpoint.domain_;
  const auto lock = endpoint.domain_->lock_objects();
  if (endpoint.messenger_) {
    return -FI_EOPBADSTATE;
  }
  if (target->fclass == FI_CLASS_AV) {
    AddressVector& vector = AddressVector::convert_handle(target);
    if (endpoint.address_vector_ || &vector.get_domain() != &domain) {
      return -FI_EINVAL;
    }
    endpoint.address_vector_.emplace(vector);
    return FI_SUCCESS;
  }
  if (target->fclass == FI_CLASS_CQ) {
    CompletionQueue& queue = CompletionQueue::convert_handle(target);
    if ((flags & (FI_TRANSMIT | FI_RECV)) == 0 || &queue.get_domain() != &domain) {
      return -FI_EINVAL;
    }
    const int result = (flags & FI_TRANSMIT) != 0 ? endpoint.transmit_.bind_queue(queue, flags) : 0;
    return result == 0 && (flags & FI_RECV) != 0 ? endpoint.receive_.bind_queue(queue, flags)
                                                 : result;
  }
  return target->fclass == FI_CLASS_EQ ? FI_SUCCESS : -FI_ENOSYS;
}

int RdmEndpoint::run_command(::fid* handle, int command, void* /*argument*/) {
  return command != FI_ENABLE
             ? -FI_ENOSYS
             : run_operation([&] { return convert_handle(handle).enable_endpoint(); });
}

int RdmEndpoint::enable_endpoint() {
  const auto lock = domain_->lock_objects();
  if (messenger_) {
    return FI_SUCCESS;
  }
  if (!address_vector_ || (!transmit_.queue && !receive_.queue)) {
    return address_vector_ ? -FI_ENOCQ : -FI_ENOAV;
  }
  messaging::EndpointSettings settings = read_endpoint_settings(source_.node.data());
  settings.log_error = log_error;
  settings.has_directed_receive = has_directed_receive_;
  settings.has_high_priority = has_high_priority_;
  const auto get_completions = [this](const Direction& direction) -> messaging::CompletionList& {
    return direction.queue ? (*direction.queue)->get_entries() : unbound_completions_;
  };
  messenger_.emplace(settings, get_completions(transmit_), get_completions(receive_),
                     domain_->get_progress_thread());
  try {
    domain_->add_messenger(*messenger_, **address_vector_);
  } catch (...) {
    messenger_.reset();
    throw;
  }
  if (source_.service[0] != '\0') {
    // A port in use or a missing secret is logged, not fatal: programs that exchange names out of
    // band pass one default service at both ends, and never look it up.
    run_operation([this] {
      name_server_.emplace(source_, messenger_->get_name());
      return 0;
    });
  }
  return FI_SUCCESS;
}

int RdmEndpoint::copy_name(::fid* handle, void* output, std::size_t* size) {
  return run_operation([&] {
    RdmEndpoint& endpoint = convert_handle(handle);
    const auto lock = endpoint.domain_->lock_objects();
    if (!endpoint.messenger_) {
      return -FI_EOPBADSTATE;
    }
    Name name = endpoint.messenger_->get_name();
    // A smaller buffer is a query of the size.
    if (*size >= messaging::kShortNameSize && *size < name.get_size()) {
      name = name.make_short_name();
    }
    return export_name(name, output, size) ? 0 : -FI_ETOOSMALL;
  });
}

ssize_t RdmEndpoint::cancel_operation(::fid* handle, void* context) {
  return run_operation([&] {
    RdmEndpoint& endpoint = convert_handle(handle);
    const auto lock = endpoint.domain_->lock_objects();
    return endpoint.messenger_ && endpoint.messenger_->cancel_receive(context) ? 0 : -FI_ENOENT;
  });
}

std::optional<Operation> RdmEndpoint::Direction::make_operation(const fi_msg_tagged& message,
                                                                std::uint64_t kind,
                                                                std::uint64_t flags) const {
  if (message.iov_count > 1) {
    return std::nullopt;
  }
  flags |= (flags & kDefaultFlags) != 0 ? default_flags : 0;
  Operation operation;
  if (message.iov_count == 1) {
    operation.buffer = {static_cast<std::byte*>(message.msg_iov->iov_base),
                        message.msg_iov->iov_len};
  }
  operation.context = message.context;
  operation.kind = select_kind(kind);
  operation.is_tagged = (kind & FI_TAGGED) != 0;
  operation.tag = message.tag;
  operation.ignored_tag_bits = (kind & FI_RECV) != 0 ? message.ignore : 0;
  operation.level = select_level((flags & kLevelFlags) != 0 ? flags : default_flags);
  if ((flags & FI_REMOTE_CQ_DATA) != 0) {
    operation.remote_data = static_cast<std::uint32_t>(message.data);
  }
  operation.reports_success =
      (flags & kNoCompletion) == 0 && (!has_selective_completion || (flags & FI_COMPLETION) != 0);
  operation.is_injected = (flags & FI_INJECT) != 0 && (kind & FI_READ) == 0;
  return operation;
}

template <typename Function>
ssize_t RdmEndpoint::run_post(Function function) {
  const ssize_t result = run_operation(function);
  if (result == -FI_ENOMEM && messenger_) {
    messenger_->get_settings().handle_failure("no memory is left to post an operation");
  }
  return result;
}

ssize_t RdmEndpoint::post_receive(const fi_msg_tagged& message, std::uint64_t kind,
                                  std::uint64_t flags) {
  return run_post([&] {
    const auto lock = domain_->lock_objects();
    if (!messenger_ || !receive_.queue) {
      return -FI_EOPBADSTATE;
    }
    const std::optional<Operation> operation = receive_.make_operation(message, kind, flags);
    if (!operation || !are_receive_flags_valid(*operation, flags)) {
      return operation ? -FI_EBADFLAGS : -FI_EINVAL;
    }
    if ((flags & (FI_PEEK | FI_CLAIM)) == FI_CLAIM) {
      messenger_->receive_claimed_message(*operation, (flags & FI_DISCARD) != 0);
      return 0;
    }
    const bool is_directed = has_directed_receive_ && message.addr != FI_ADDR_UNSPEC;
    const Name* source = is_directed ? (*address_vector_)->find_name(message.addr) : nullptr;
    if (is_directed && source == nullptr) {
      return -FI_EINVAL;
    }
    if ((flags & FI_PEEK) != 0) {
      messenger_->peek_message(*operation, source, select_peek_action(flags));
      return 0;
    }
    messenger_->post_receive(*operation, source);
    return 0;
  });
}

ssize_t RdmEndpoint::post_transmit(const fi_msg_tagged& message, std::uint64_t kind,
                                   std::uint64_t flags, const fi_rma_iov* target) {
  return run_post([&] {
    const auto lock = domain_->lock_objects();
    if (!messenger_ || !transmit_.queue) {
      return -FI_EOPBADSTATE;
    }
    std::optional<Operation> operation = transmit_.make_operation(message, kind, flags);
    const Name* name = (*address_vector_)->find_name(message.addr);
    if (!operation || name == nullptr ||
        (target != nullptr && (target->key > std::numeric_limits<spray_key>::max() ||
                               target->len < operation->buffer.size()))) {
      return -FI_EINVAL;
    }
    if ((flags & ~kTransmitFlags) != 0) {
      return -FI_EBADFLAGS;
    }
    if (operation->buffer.size() >
        (operation->is_injected ? messaging::kMaxInjectSize : SPRAY_MAX_WRITE_SIZE)) {
      return -FI_EMSGSIZE;
    }
    if ((flags & kNoCompletion) != 0) {
      operation->context = fid.context;  // fi_endpoint(3): an inject call's error carries this.
    }
    const RmaTarget range = target == nullptr
                                ? RmaTarget{}
                                : RmaTarget{static_cast<spray_key>(target->key), target->addr};
    if (messenger_->post_transmit(*name, *operation, range, (flags & FI_MORE) != 0)) {
      return 0;
    }
    // Some applications, fi_pingpong among them, retry without reading a completion queue.
    const int error = domain_->make_progress();
    return error != 0 ? error : -FI_EAGAIN;
  });
}

}  // namespace spray::provider
