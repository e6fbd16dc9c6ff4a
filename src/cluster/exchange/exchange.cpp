#include "cluster/exchange/exchange.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/hash.hpp"
#include "base/varint.hpp"

namespace spray::cluster {
namespace {

constexpr std::size_t kHeadersSize = sizeof(HopHeader) + sizeof(PartHeader);

// The headers, then the summary and each parcel's destination and contents, with varint sizes.
std::shared_ptr<const Bytes> encode_hop(HopHeader header, PartHeader part, const RoundData& data) {
  std::size_t size = kHeadersSize + kMaxVarintSize + data.summary.size();
  for (const Parcel& parcel : data.parcels) {
    size += kMaxVarintSize + parcel.contents.size();
  }
  auto message = std::make_shared<Bytes>();
  message->reserve(size);
  ArchiveWriter{*message}(header, part);
  const auto append_bytes = [&](ByteSpan bytes) {
    append_varint(bytes.size(), *message);
    message->insert(message->end(), bytes.begin(), bytes.end());
  };
  append_bytes(data.summary);
  for (const Parcel& parcel : data.parcels) {
    append_varint(parcel.destination, *message);
    append_bytes(parcel.contents);
  }
  return message;
}

// Requires a `message` with both headers.
RoundData decode_hop(const std::shared_ptr<const Bytes>& message, std::uint32_t owner_count) {
  auto position = message->begin() + kHeadersSize;
  const auto read_bytes = [&] {
    const std::uint64_t size = read_varint(position, message->end());
    SPRAY_CHECK(std::cmp_less_equal(size, message->end() - position));
    return ByteSpan(std::exchange(position, position + static_cast<std::ptrdiff_t>(size)), size);
  };
  const ByteSpan summary = read_bytes();
  RoundData data{{summary.begin(), summary.end()}, {}};
  while (position != message->end()) {
    const std::uint64_t destination = read_varint(position, message->end());
    SPRAY_CHECK(destination < owner_count);
    data.parcels.emplace_back(static_cast<std::uint32_t>(destination), message, read_bytes());
  }
  return data;
}

}  // namespace

HopHeader read_hop_header(ByteSpan message) {
  HopHeader header;
  ArchiveReader{message}(header);
  return header;
}

PartHeader read_part_header(ByteSpan message) {
  HopHeader header;
  PartHeader part;
  ArchiveReader{message}(header, part);
  return part;
}

void Exchange::Collection::add_part(std::uint32_t source, const PartHeader& part, RoundData data) {
  if (part.index == 0 && part.is_last != 0) {
    add_data(source, std::move(data));
    return;
  }
  Assembly& assembly = assemblies[{source, part.replica}];
  if (!assembly.indices.insert(part.index).second) {
    return;
  }
  std::ranges::move(data.parcels, std::back_inserter(assembly.data.parcels));
  if (part.is_last != 0) {
    assembly.last_index = part.index;
    assembly.data.summary = std::move(data.summary);
  }
  if (assembly.last_index == assembly.indices.size() - 1) {
    add_data(source, std::move(assemblies.extract({source, part.replica}).mapped().data));
  }
}

void Exchange::Collection::add_data(std::uint32_t source, RoundData data) {
  sources.push_back(source);
  summaries.push_back(std::move(data.summary));
  std::ranges::move(data.parcels, std::back_inserter(parcels));
}

Exchange::Exchange(Routing routing, std::uint32_t rank, ExchangeHandlers handlers,
                   std::uint64_t first_round, std::uint32_t replica, std::uint32_t stream)
    : routing_(std::move(routing)),
      rank_(rank),
      replica_(replica),
      stream_(stream),
      handlers_(std::move(handlers)),
      submitted_count_(first_round),
      round_(first_round),
      sent_part_counts_(std::ranges::max(routing_.radices)) {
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
    if (const HopHeader header{round_, hop_, source, rank_, stream_}; !has_received(header)) {
      if (missing_header || source == rank_) {
        return std::nullopt;
      }
      missing_header = header;
    }
  }
  return missing_header;
}

void Exchange::submit_parcels(std::vector<Parcel> parcels) {
  SPRAY_CHECK(routing_.is_owner(rank_) && submitted_count_ == round_);
  send_current_hop({{}, std::move(parcels)}, /*is_last=*/false);
}

void Exchange::submit_round(RoundData data) {
  SPRAY_CHECK(routing_.is_owner(rank_) && submitted_count_ == round_);
  ++submitted_count_;
  send_current_hop(std::move(data), /*is_last=*/true);
  finish_complete_hops();
}

void Exchange::handle_message(Bytes message) {
  const HopHeader header = read_hop_header(message);
  SPRAY_CHECK(header.target == rank_ && header.source != rank_ && header.stream == stream_);
  SPRAY_CHECK(header.hop < hop_sources_.size() &&
              std::ranges::binary_search(hop_sources_[header.hop], header.source));
  if (has_received(header)) {
    return;  // Another copy was faster.
  }
  const PartHeader part = read_part_header(message);
  const std::size_t size = message.size();
  RoundData data =
      decode_hop(std::make_shared<const Bytes>(std::move(message)), routing_.owner_count);
  const std::uint32_t prefix = routing_.get_prefix(rank_, header.hop);
  for (const Parcel& parcel : data.parcels) {
    for (std::uint32_t hop = 0; hop <= header.hop; ++hop) {
      SPRAY_CHECK(routing_.get_digit(parcel.destination, hop) == routing_.get_digit(prefix, hop));
    }
  }
  Collection& collection = collections_[{header.round, header.hop}];
  collection.add_part(header.source, part, std::move(data));
  collection.received_size += size;
  backlog_size_ += size;
  finish_complete_hops();
}

void Exchange::send_current_hop(RoundData data, bool is_last) {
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
    if (!is_last && digit_parcels[digit].empty()) {
      continue;
    }
    RoundData share{data.summary, std::move(digit_parcels[digit])};
    std::uint32_t& part_count = sent_part_counts_[digit];
    const PartHeader part{replica_, part_count, is_last ? 1U : 0U};
    part_count = is_last ? 0 : part_count + 1;
    const std::optional<std::uint32_t> target = routing_.find_target(rank_, hop_, digit);
    if (target == rank_) {
      collections_[{round_, hop_}].add_part(rank_, part, std::move(share));
    } else if (target) {
      messages.push_back(
          {*target, encode_hop({round_, hop_, rank_, *target, stream_}, part, share)});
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
      send_current_hop(std::move(data), /*is_last=*/true);
    } else {
      hop_ = 0;
      ++round_;
      if (routing_.is_owner(rank_) && !std::exchange(has_delivered_result_, false)) {
        handlers_.deliver_result(std::move(data));
      }
    }
  }
  deliver_early_result();
}

void Exchange::deliver_early_result() {
  if (!delivers_early_ || has_delivered_result_ || submitted_count_ != round_) {
    return;
  }
  Collection& collection = collections_[{round_, hop_}];
  if (!collection.sources.empty() && collection.sources.size() + 1 == hop_sources_[hop_].size()) {
    has_delivered_result_ = true;
    handlers_.deliver_result({handlers_.merge_summaries(collection.summaries),
                              std::exchange(collection.parcels, {}), /*lacks_own_data=*/true});
  }
}

}  // namespace spray::cluster
