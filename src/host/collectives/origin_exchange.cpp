#include "host/collectives/origin_exchange.hpp"

#include <algorithm>

namespace spray::collectives {
namespace {

// A search for a query visits every unexpected message, so a short collective has none.
constexpr std::chrono::microseconds kQuerySearchPeriod{500};

}  // namespace

void OriginExchange::start_collective(std::uint64_t first_tag, const CallOrigin& origin) {
  query_tag_ = first_tag;
  origin_ = origin;
  next_search_time_ = Clock::now() + kQuerySearchPeriod;
  queries_.clear();
}

void OriginExchange::start_queries() {
  for (int rank = 0; rank < std::ssize(peers_.names); ++rank) {
    if (rank != peers_.local_rank) {
      Dialog& query = queries_.emplace_back();
      query.send.peer_rank = query.receive.peer_rank = rank;
      peers_.endpoint.post_receive(&peers_.names[rank], query_tag_ + 1,
                                   std::as_writable_bytes(std::span(&query.payload, 1)),
                                   query.receive);
    }
  }
}

int OriginExchange::find_awaited_rank() const {
  const auto query =
      std::ranges::find_if(queries_, [](const Dialog& dialog) { return !dialog.origin; });
  return query == queries_.end() ? kAnyRank : query->send.peer_rank;
}

std::vector<CallOrigin> OriginExchange::get_origins() const {
  std::vector<CallOrigin> origins;
  for (const Dialog& query : queries_) {
    origins.push_back(query.origin.value());
  }
  return origins;
}

void OriginExchange::advance_exchange() {
  if (const Clock::time_point now = Clock::now(); now >= next_search_time_) {
    next_search_time_ = now + kQuerySearchPeriod;
    while (peers_.endpoint.has_unexpected_message(query_tag_)) {
      peers_.endpoint.post_receive(nullptr, query_tag_, {}, answers_.emplace_back().receive);
    }
  }
  for (Dialog& query : queries_) {
    advance_query(query);
  }
  for (Dialog& answer : answers_) {
    advance_answer(answer);
  }
  answers_.remove_if([](const Dialog& answer) { return answer.send.is_done.load(); });
}

void OriginExchange::advance_query(Dialog& query) {
  if (!query.has_posted_send) {
    query.has_posted_send = peers_.endpoint.post_send(
        peers_.names[query.send.peer_rank], query_tag_, {}, query.send, peers_.local_rank);
  }
  if (!query.origin && query.send.is_done && query.receive.is_done) {
    query.origin = {query.payload.label, Clock::now() - query.payload.age};
  }
}

void OriginExchange::advance_answer(Dialog& answer) {
  if (answer.receive.is_done && !answer.has_posted_send) {
    answer.send.peer_rank = static_cast<int>(answer.receive.remote_data);
    answer.payload = {origin_.label, Clock::now() - origin_.time};
    answer.has_posted_send =
        peers_.endpoint.post_send(peers_.names.at(answer.receive.remote_data), query_tag_ + 1,
                                  std::as_bytes(std::span(&answer.payload, 1)), answer.send);
  }
}

}  // namespace spray::collectives
