#pragma once

#include <deque>
#include <map>
#include <vector>

#include "sim/engine/partition.hpp"

namespace spray::test {

// Copies of the batches between the partitions of one thread.
class StoredBatches {
 public:
  // Reverses the packets if `reverses_packets`, because their order in a batch must not matter.
  explicit StoredBatches(bool reverses_packets) : reverses_packets_(reverses_packets) {}

  [[nodiscard]] engine::InboundLoader make_loader() {
    return [this](std::uint32_t leaf, std::uint32_t /*thread*/) {
      loaded_batches_ = std::exchange(leaf_batches_[leaf], {});
      return std::span<const engine::Batch* const>(loaded_batches_);
    };
  }

  [[nodiscard]] engine::OutboundHandler make_handler() {
    return [this](const engine::LeafOutput& output) {
      for (const engine::Batch& batch : output.remote_batches) {
        outbound_.emplace_front(batch, reverses_packets_);
      }
    };
  }

  // Makes the outbound batches inbound, and visits each.
  template <typename Function>
  void finish_round(Function visit_batch) {
    inbound_ = std::exchange(outbound_, {});
    for (const BatchCopy& copy : inbound_) {
      leaf_batches_[copy.batch.destination_leaf].push_back(&copy.batch);
      visit_batch(copy.batch);
    }
  }

 private:
  struct BatchCopy {
    BatchCopy(const engine::Batch& original, bool reverses_packets)
        : stripes(original.stripes.begin(), original.stripes.end()),
          packets(original.packets.begin(), original.packets.end()),
          attachments(original.attachments.begin(), original.attachments.end()),
          loss_notices(original.loss_notices.begin(), original.loss_notices.end()),
          messages(original.messages.begin(), original.messages.end()),
          batch{original.source_leaf,
                original.destination_leaf,
                stripes,
                packets,
                attachments,
                loss_notices,
                messages} {
      if (reverses_packets) {
        std::ranges::reverse(packets);
      }
    }

    std::vector<transport::Stripe> stripes;
    std::vector<fabric::Packet> packets;
    std::vector<fabric::Attachment> attachments;
    std::vector<fabric::LossNotice> loss_notices;
    std::vector<nic::LeafMessage> messages;
    engine::Batch batch;
  };

  bool reverses_packets_;
  std::deque<BatchCopy> outbound_;
  std::deque<BatchCopy> inbound_;
  std::map<std::uint32_t, std::vector<const engine::Batch*>> leaf_batches_;
  std::vector<const engine::Batch*> loaded_batches_;
};

}  // namespace spray::test
