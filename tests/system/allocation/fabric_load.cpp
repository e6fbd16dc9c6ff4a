// Both ranks send, inject, write and read through libfabric, and repeat a post that has failed. All
// messages have one tag, so each receive must get the next one.

#include <rdma/fi_cm.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

#include <cstdlib>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "system/allocation/rank.hpp"

namespace spray::test {
namespace {

fi_info* provider_info = nullptr;

enum class Method : std::uint8_t { kSend, kClaimedSend, kWrite, kInject, kRead, kConfirmedSend };

Method get_method(std::size_t number) { return static_cast<Method>(number % 6); }

bool is_message(std::size_t number) {
  return get_method(number) != Method::kWrite && get_method(number) != Method::kRead;
}

class FabricLoad {
 public:
  explicit FabricLoad(Rank& rank) : rank_(rank) {}
  FabricLoad(const FabricLoad&) = delete;
  FabricLoad& operator=(const FabricLoad&) = delete;

  ~FabricLoad() {
    close_object(source_region_);
    close_object(endpoint_);
    close_object(slot_region_);
    rank_.protect_buffers();
    close_object(queue_);
    close_object(address_vector_);
    close_object(domain_);
    close_object(fabric_);
  }

  bool open_endpoint() {
    fi_av_attr vector_attributes{};
    fi_cq_attr queue_attributes{};
    queue_attributes.format = FI_CQ_FORMAT_TAGGED;
    std::size_t name_size = peer_.name.size();
    if (fi_fabric(provider_info->fabric_attr, &fabric_, nullptr) != 0 ||
        fi_domain(fabric_, provider_info, &domain_, nullptr) != 0 ||
        fi_av_open(domain_, &vector_attributes, &address_vector_, nullptr) != 0 ||
        fi_cq_open(domain_, &queue_attributes, &queue_, nullptr) != 0 ||
        !register_region(rank_.get_source(), FI_REMOTE_READ, source_region_, peer_.source_key) ||
        fi_endpoint(domain_, provider_info, &endpoint_, nullptr) != 0 ||
        fi_ep_bind(endpoint_, &address_vector_->fid, 0) != 0 ||
        fi_ep_bind(endpoint_, &queue_->fid, FI_TRANSMIT | FI_RECV) != 0 ||
        fi_enable(endpoint_) != 0 ||
        !register_region(rank_.get_region(), FI_REMOTE_WRITE, slot_region_, peer_.slot_key) ||
        fi_getname(&endpoint_->fid, peer_.name.data(), &name_size) != 0) {
      return false;
    }
    return rank_.exchange_value(peer_) &&
           fi_av_insert(address_vector_, peer_.name.data(), 1, &address_, 0, nullptr) == 1;
  }

  void exchange_messages() {
    for (std::size_t round = 0; error_count_ < kMaxErrorCount; ++round) {
      for (std::size_t count = 0; count <= round % 5; ++count) {
        post_next_transmit();
      }
      post_next_receive();
      read_entry();
      if (outstanding_count_ != 0) {
        continue;
      }
      if (has_failed_operation_) {
        return;
      }
      if (transmit_number_ == kMessageCount && receive_number_ == kMessageCount) {
        rank_.record_success();
        if (rank_.has_peer_finished()) {  // Its reads need this rank's polls.
          return;
        }
      }
    }
  }

 private:
  static constexpr std::uint64_t kTag = 7;

  struct PeerInfo {
    std::array<std::byte, 256> name;
    std::uint64_t source_key;
    std::uint64_t slot_key;
  };

  // The context of an operation.
  struct Request {
    bool is_outstanding = false;
    bool is_peek = false;
  };

  static void close_object(auto* object) {
    if (object != nullptr) {
      fi_close(&object->fid);
    }
  }

  bool register_region(std::span<std::byte> memory, std::uint64_t access, fid_mr*& region,
                       std::uint64_t& key) {
    if (fi_mr_reg(domain_, memory.data(), memory.size(), access, 0, 0, 0, &region, nullptr) != 0) {
      return false;
    }
    key = fi_mr_key(region);
    return true;
  }

  // Returns whether the post has succeeded. An inject has no `request`.
  bool record_post(ssize_t result, Request* request) {
    error_count_ += result != 0 && result != -FI_EAGAIN ? 1 : 0;
    if (result == 0 && request != nullptr) {
      request->is_outstanding = true;
      ++outstanding_count_;
    }
    return result == 0;
  }

  void post_next_transmit() {
    const std::size_t number = transmit_number_;
    if (number == kMessageCount || number > receive_number_ + 40 || has_failed_operation_) {
      return;
    }
    const std::span bytes = rank_.get_message(number);
    const Method method = get_method(number);
    Request* request = &transmits_[number];
    ssize_t result = 0;
    if (method == Method::kWrite) {
      result = fi_write(endpoint_, bytes.data(), bytes.size(), nullptr, address_,
                        number * kSlotSize, peer_.slot_key, request);
    } else if (method == Method::kRead) {
      result = fi_read(endpoint_, rank_.get_slot(number).data(), bytes.size(), nullptr, address_,
                       bytes.data() - rank_.get_source().data(), peer_.source_key, request);
    } else if (method == Method::kInject && bytes.size() <= provider_info->tx_attr->inject_size) {
      result = fi_tinject(endpoint_, bytes.data(), bytes.size(), address_, kTag);
      request = nullptr;
    } else {
      const iovec vector{bytes.data(), bytes.size()};
      const fi_msg_tagged message{&vector, nullptr, 1, address_, kTag, 0, request, 0};
      result = fi_tsendmsg(endpoint_, &message,
                           method == Method::kConfirmedSend ? FI_DELIVERY_COMPLETE : 0);
    }
    transmit_number_ += record_post(result, request) ? 1 : 0;
  }

  void post_next_receive() {
    while (receive_number_ < kMessageCount && !is_message(receive_number_)) {
      ++receive_number_;
    }
    if (receive_number_ == kMessageCount || has_failed_operation_ ||
        receives_[receive_number_].is_outstanding) {
      return;
    }
    Request& request = receives_[receive_number_];
    const iovec vector{rank_.get_slot(receive_number_).data(), kSlotSize};
    const fi_msg_tagged message{&vector, nullptr, 1, address_, kTag, 0, &request, 0};
    const bool is_claimed = get_method(receive_number_) == Method::kClaimedSend;
    request.is_peek = is_claimed && !has_claim_;
    const std::uint64_t flags = (is_claimed ? FI_CLAIM : 0) | (request.is_peek ? FI_PEEK : 0);
    if (record_post(fi_trecvmsg(endpoint_, &message, flags), &request) && !request.is_peek) {
      ++receive_number_;
      has_claim_ = false;
    }
  }

  void read_entry() {
    fi_cq_err_entry entry{};
    ssize_t result = fi_cq_read(queue_, &entry, 1);
    if (result == -FI_EAVAIL) {
      result = fi_cq_readerr(queue_, &entry, 0);
    }
    if (result == 1) {
      handle_entry(entry);
    } else if (result == -FI_EAGAIN) {
      std::this_thread::yield();
    } else {
      ++error_count_;
    }
  }

  void handle_entry(const fi_cq_err_entry& entry) {
    has_failed_operation_ |= entry.err != 0 && entry.err != FI_ENOMSG;
    auto* request = static_cast<Request*>(entry.op_context);
    if (request == nullptr) {
      return;  // A failed inject.
    }
    const bool is_receive = (entry.flags & FI_RECV) != 0;
    const std::size_t number = request - (is_receive ? receives_ : transmits_).data();
    rank_.check_promise(request->is_outstanding, "a second entry, or one of a failed post", number);
    outstanding_count_ -= std::exchange(request->is_outstanding, false) ? 1 : 0;
    if (entry.err != 0) {
      return;
    }
    if (request->is_peek) {
      has_claim_ = true;
    } else if (is_receive) {
      rank_.check_received_message(number, entry.len);
    } else if (get_method(number) == Method::kRead) {
      rank_.check_received_message(number, rank_.get_message(number).size());
    } else if (get_method(number) == Method::kWrite ||
               rank_.get_message(number).size() == kSlotSize) {
      rank_.check_sent_message(number);  // An eager message may still be buffered.
    }
  }

  Rank& rank_;
  fid_fabric* fabric_ = nullptr;
  fid_domain* domain_ = nullptr;
  fid_av* address_vector_ = nullptr;
  fid_cq* queue_ = nullptr;
  fid_ep* endpoint_ = nullptr;
  fid_mr* source_region_ = nullptr;
  fid_mr* slot_region_ = nullptr;
  PeerInfo peer_{};
  fi_addr_t address_ = 0;
  std::array<Request, kMessageCount> transmits_;
  std::array<Request, kMessageCount> receives_;
  std::size_t transmit_number_ = 0;  // Of the next post.
  std::size_t receive_number_ = 0;
  std::size_t outstanding_count_ = 0;
  int error_count_ = 0;
  bool has_claim_ = false;
  bool has_failed_operation_ = false;
};

}  // namespace

void load_provider() {
  setenv("FI_PROVIDER_PATH", SPRAY_PROVIDER_DIRECTORY, 1);
  setenv("FI_PROVIDER", "spray", 1);
  setenv("SPRAY_ON_PEER_FAILURE", "report", 1);
  fi_info* hints = fi_allocinfo();
  hints->caps = FI_TAGGED | FI_RMA | FI_DIRECTED_RECV;
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->mr_mode = FI_MR_PROV_KEY;
  fi_freeinfo(provider_info);
  SPRAY_CHECK(fi_getinfo(FI_VERSION(1, 9), nullptr, nullptr, 0, hints, &provider_info) == 0);
  fi_freeinfo(hints);
}

void run_fabric_load(Rank& rank) {
  if (FabricLoad load(rank); load.open_endpoint()) {
    load.exchange_messages();
  }
}

}  // namespace spray::test
