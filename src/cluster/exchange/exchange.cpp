#include "cluster/exchange/exchange.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/hash.hpp"

namespace spray::cluster {
namespace {

std::shared_ptr<const Bytes> encode_hop(HopHeader header, RoundData& data) {
  constexpr std::size_t kMaxFieldsSize = 16;  // Of a parcel or a RoundData, without their bytes.
  std::size_t size = sizeof(header) + kMaxFieldsSize + data.summary.size();
  for (const Parcel& parcel : data.parcels) {
    size += kMaxFieldsSize + parcel.contents.size();
  }
  auto message = std::make_shared<Bytes>();
  message->reserve(size);
  ArchiveWriter{*message}(header, data);
  return message;
}

}  // namespace

HopHeader read_hop_header(ByteSpan message) {
  HopHeader header;
  ArchiveReader{message}(header);
  return header;
}

void Exchange::Collection::add_data(std::uint32_t source, RoundData data) {
  sources.push_back(source);
  summaries.push_back(std::move(data.summary));
  std::ranges::move(data.parcels, std::back_inserter(parcels));
}

Exchange::Exchange(Routing routing, std::uint32_t rank, ExchangeHandlers handlers,
                   std::uint64_t first_round)
    : routing_(std::move(routing)),
      rank_(rank),
      handlers_(std::move(handlers)),
      submitted_count_(first_round),
      round_(first_round) {
  for (std::uint32_t hop = 0; hop < routing_.get_hop_count(); ++hop) {
    hop_sources_.push_back(routing_.list_sources(rank_, hop));
  }
}

bool Exchange::has_received(const HopHeader& header) const {
  const HopKey key{header.round, header.hop};
  const auto entry = collections_.find(key);
  return key < HopKey{round_, hop_} ||
         (entry != collections_.end() &&
          std::ranges::count(entry->second.sources, header.source) != 0);
}

std::optional<HopHeader> Exchange::find_last_missing_message() const {
  std::optional<HopHeader> missing_header;
  for (const std::uint32_t source : hop_sources_[hop_]) {
    if (const HopHeader header{round_, hop_, source, rank_}; !has_received(header)) {
      if (missing_header || source == rank_) {
        return std::nullopt;
      }
      missing_header = header;
    }
  }
  return missing_header;
}

void Exchange::submit_round(RoundData data) {
  SPRAY_CHECK(routing_.is_owner(rank_) && submitted_count_ == round_);
  ++submitted_count_;
  send_current_hop(std::move(data));
  finish_complete_hops();
}

void Exchange::handle_message(ByteSpan message) {
  HopHeader header = read_hop_header(message);
  SPRAY_CHECK(header.target == rank_ && header.source != rank_);
  SPRAY_CHECK(header.hop < hop_sources_.size() &&
              std::ranges::binary_search(hop_sources_[header.hop], header.source));
  if (has_received(header)) {
    return;  // Another copy was faster.
  }
  RoundData data;
  deserialize_values(message, header, data);
  const std::uint32_t prefix = routing_.get_prefix(rank_, static_cast<std::uint32_t>(header.hop));
  for (const Parcel& parcel : data.parcels) {
    SPRAY_CHECK(parcel.destination < routing_.owner_count);
    for (std::uint32_t hop = 0; hop <= header.hop; ++hop) {
      SPRAY_CHECK(routing_.get_digit(parcel.destination, hop) == routing_.get_digit(prefix, hop));
    }
  }
  Collection& collection = collections_[{header.round, header.hop}];
  collection.add_data(header.source, std::move(data));
  collection.received_size += message.size();
  backlog_size_ += message.size();
  finish_complete_hops();
}

void Exchange::send_current_hop(RoundData data) {
  const std::uint32_t radix = routing_.radices[hop_];
  std::vector<std::vector<Parcel>> digit_parcels(radix);
  for (Parcel& parcel : data.parcels) {
    digit_parcels[routing_.get_digit(parcel.destination, hop_)].push_back(std::move(parcel));
  }
  std::vector<HopMessage> messages;
  // Each rank starts at another digit, so that no target gets every first or last message.
  const std::uint64_t first_digit = mix_bits(rank_) % radix;
  for (std::uint32_t offset = 0; offset < radix; ++offset) {
    const auto digit = static_cast<std::uint32_t>((first_digit + offset) % radix);
    RoundData share{data.summary, std::move(digit_parcels[digit])};
    const std::optional<std::uint32_t> target = routing_.find_target(rank_, hop_, digit);
    if (target == rank_) {
      collections_[{round_, hop_}].add_data(rank_, std::move(share));
    } else if (target) {
      messages.push_back({*target, encode_hop({round_, hop_, rank_, *target}, share)});
    }
  }
  handlers_.send_messages(std::move(messages));
}

void Exchange::finish_complete_hops() {
  while ((submitted_count_ > round_ || !routing_.is_owner(rank_)) &&
         collections_[{round_, hop_}].sources.size() == hop_sources_[hop_].size()) {
    Collection collection = std::move(collections_.extract({round_, hop_}).mapped());
    backlog_size_ -= collection.received_size;
    RoundData data{handlers_.merge_summaries(collection.summaries), std::move(collection.parcels)};
    if (++hop_ < routing_.get_hop_count()) {
      send_current_hop(std::move(data));
    } else {
      hop_ = 0;
      ++round_;
      if (routing_.is_owner(rank_)) {
        handlers_.deliver_result(std::move(data));
      }
    }
  }
}

}  // namespace spray::cluster
