#pragma once

#include <chrono>
#include <list>

#include "host/collectives/schedule_runner.hpp"

namespace spray::collectives {

// Where and when a rank has called a collective.
struct CallOrigin {
  std::uint64_t label = 0;  // Its meaning is the application's.
  std::chrono::steady_clock::time_point time;
};

// Lets a rank ask the others for the origins of the current collective before it takes part. None
// can finish that collective meanwhile. Nothing is sent unless a rank asks. It must outlive its
// messages, or the group's failure.
class OriginExchange {
 public:
  explicit OriginExchange(Peers& peers) : peers_(peers) {}

  // The exchange uses the tags `first_tag` and `first_tag` + 1.
  void start_collective(std::uint64_t first_tag, const CallOrigin& origin);

  // Asks every other rank.
  void start_queries();
  // Returns a rank that has yet to answer, or else kAnyRank.
  [[nodiscard]] int find_awaited_rank() const;
  // Those of the other ranks, once all have answered. A time is late by its answer's latency.
  [[nodiscard]] std::vector<CallOrigin> get_origins() const;

  // Posts this rank's messages, and answers the other ranks. Call it while the collective waits.
  void advance_exchange();

 private:
  using Clock = std::chrono::steady_clock;

  struct AnswerPayload {
    std::uint64_t label = 0;
    Clock::duration age{};
  };

  // A query and its answer, on either of their ranks.
  struct Dialog {
    bool has_posted_send = false;
    messaging::Request send;
    messaging::Request receive;
    AnswerPayload payload;
    std::optional<CallOrigin> origin;  // On the asking rank, when both messages have ended.
  };

  void advance_query(Dialog& query);
  void advance_answer(Dialog& answer);

  Peers& peers_;
  std::uint64_t query_tag_ = 0;
  CallOrigin origin_;
  Clock::time_point next_search_time_;
  std::list<Dialog> queries_;
  std::list<Dialog> answers_;
};

}  // namespace spray::collectives
