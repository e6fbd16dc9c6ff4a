#include "cluster/exchange.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace spray::cluster {

void Exchange::Collection::add_data(std::uint32_t sender, RoundData data) {
  if (std::ranges::find(senders, sender) != senders.end()) {
    return;
  }
  senders.push_back(sender);
  summaries.push_back(std::move(data.summary));
  std::ranges::move(data.parcels, std::back_inserter(parcels));
}

Exchange::Exchange(Routing routing, std::uint32_t rank, ExchangeHandlers handlers)
    : routing_(std::move(routing)), rank_(rank), handlers_(std::move(handlers)) {}

void Exchange::submit_round(RoundData data) {
  SPRAY_CHECK(rank_ < routing_.owner_count && submitted_count_ == delivered_count_);
  const std::uint64_t round = submitted_count_++;
  std::vector<std::vector<Parcel>> column_parcels(routing_.column_count);
  for (Parcel& parcel : data.parcels) {
    column_parcels[routing_.get_column(parcel.destination)].push_back(std::move(parcel));
  }
  // Each owner starts at another column, so that no relay gets every first or every last message.
  for (std::uint32_t offset = 1; offset <= routing_.column_count; ++offset) {
    const std::uint32_t column = routing_.get_column(rank_ + offset);
    const std::uint32_t cell = routing_.get_row(rank_) * routing_.column_count + column;
    HopMessage message{round, cell, 0, {data.summary, std::move(column_parcels[column])}};
    if (const std::uint32_t twin = cell + routing_.get_cell_count();
        twin < routing_.relays.size()) {
      send_hop(routing_.relays[twin], {round, twin, 0, message.data});
    }
    send_hop(routing_.relays[cell], std::move(message));
  }
}

void Exchange::handle_message(std::uint32_t source, ByteSpan message) {
  HopMessage hop;
  deserialize_values(message, hop);
  SPRAY_CHECK(hop.cell < routing_.relays.size());
  if (hop.is_from_relay != 0) {
    collect_at_owner(source, std::move(hop));
  } else {
    collect_at_relay(source, std::move(hop));
  }
}

void Exchange::send_hop(std::uint32_t rank, HopMessage message) {
  if (rank != rank_) {
    handlers_.send_message(rank, serialize_values(message));
  } else if (message.is_from_relay != 0) {
    collect_at_owner(rank_, std::move(message));
  } else {
    collect_at_relay(rank_, std::move(message));
  }
}

void Exchange::collect_at_relay(std::uint32_t source, HopMessage message) {
  const std::uint32_t row = message.cell % routing_.get_cell_count() / routing_.column_count;
  const std::uint32_t column = message.cell % routing_.column_count;
  SPRAY_CHECK(routing_.relays[message.cell] == rank_);
  SPRAY_CHECK(source < routing_.owner_count && routing_.get_row(source) == row);
  for (const Parcel& parcel : message.data.parcels) {
    SPRAY_CHECK(parcel.destination < routing_.owner_count &&
                routing_.get_column(parcel.destination) == column);
  }
  const auto entry = relay_collections_.try_emplace({message.round, message.cell}).first;
  entry->second.add_data(source, std::move(message.data));
  if (entry->second.senders.size() < routing_.list_row_owners(row).size()) {
    return;
  }
  Collection collection = std::move(relay_collections_.extract(entry).mapped());
  const Bytes summary = handlers_.merge_summaries(collection.summaries);
  const std::vector<std::uint32_t> owners = routing_.list_column_owners(column);
  std::vector<std::vector<Parcel>> owner_parcels(owners.size());
  for (Parcel& parcel : collection.parcels) {
    owner_parcels[parcel.destination / routing_.column_count].push_back(std::move(parcel));
  }
  for (std::size_t offset = 1; offset <= owners.size(); ++offset) {
    const std::size_t index = (row + offset) % owners.size();
    send_hop(owners[index],
             {message.round, message.cell, 1, {summary, std::move(owner_parcels[index])}});
  }
}

void Exchange::collect_at_owner(std::uint32_t source, HopMessage message) {
  SPRAY_CHECK(rank_ < routing_.owner_count && routing_.relays[message.cell] == source);
  SPRAY_CHECK(message.cell % routing_.column_count == routing_.get_column(rank_));
  // Another row can be one round ahead, but no more: its round needed this owner's summary.
  SPRAY_CHECK(message.round <= submitted_count_);
  if (message.round < delivered_count_) {
    return;  // The cell's other relay was faster.
  }
  for (const Parcel& parcel : message.data.parcels) {
    SPRAY_CHECK(parcel.destination == rank_);
  }
  const auto entry = owner_collections_.try_emplace(message.round).first;
  entry->second.add_data(message.cell % routing_.get_cell_count(), std::move(message.data));
  if (entry->second.senders.size() == routing_.get_row_count()) {
    SPRAY_CHECK(message.round == delivered_count_ && delivered_count_ < submitted_count_);
    ++delivered_count_;
    Collection collection = std::move(owner_collections_.extract(entry).mapped());
    handlers_.deliver_result(
        {handlers_.merge_summaries(collection.summaries), std::move(collection.parcels)});
  }
}

}  // namespace spray::cluster
