#include "analysis/suspects/outage_finder.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

namespace spray::report {
namespace {

// In logged packets of one plane. Queues blur the edges of an outage, so it may have a few
// arrivals.
constexpr int kArrivalPenalty = 8;
constexpr int kMinOutageStripeCount = 4;
constexpr int kMaxSmallBufferPacketCount = 16;
// A narrower component with this share of the best score explains the losses as well.
constexpr double kMinNarrowerScoreShare = 0.9;
// A NIC or a host is one fault, where a switch in each plane would be several.
constexpr double kEndpointScoreFactor = 1.25;
// Of the other packets to the same receivers or through the same leaves, if a queue overflows.
constexpr double kMinOverflowLossShare = 0.01;
// No single queue refuses all packets for this many loss declaration delays, or of this many NICs.
constexpr int kMinLongOutageDelays = 2;
constexpr std::size_t kMinIndependentSenderCount = 4;
constexpr std::size_t kMinIndependentReceiverCount = 8;
// Once the other writes are done, a switch may have no traffic but that to a few stopped hosts.
constexpr std::size_t kMaxStoppedHostCount = 3;
constexpr double kMaxOutboundLossShare = 0.25;  // Of a stopped host's inbound losses.
// The losses of NICs that failed earlier go to those NICs first.
constexpr double kDeferredScoreFactor = 1e-6;
// Of a sender's consecutive losses, if a trimming queue does not explain them.
constexpr int kMinSilentStripeCount = 16;
constexpr int kMinSilentReactionTimes = 3;
// A full queue passes a packet in each serialization time. An outage lasts this many for each
// logged stripe.
constexpr double kMinOutagePacketTimes = 4.0;
// Of the packets that arrived around an overflow, by other queues too.
constexpr double kMinOverflowSignalShare = 0.1;
// An outage is this unlikely as a run of independent losses, at the rate of the packets around it.
// That rate is bounded by these, since few packets may show it, and overflows come in bursts.
constexpr double kMinOutageLogOdds = 12.0;
constexpr double kMinLossShare = 0.04;
constexpr double kMaxLossShare = 0.6;
// A NIC that is down in one direction loses the ACKs of the other too, unlike its peer. A candidate
// is on this share of the declared losses of the one with the most.
constexpr double kMinDeclaredLossShare = 0.6;

enum class Direction : std::uint8_t { kBoth, kInbound, kOutbound };

// The best run of lost packets through a component.
struct LossRun {
  std::uint32_t number = 0;
  Direction direction = Direction::kBoth;
  double score = 0.0;  // For each plane: its lost packets, less kArrivalPenalty for each other one.
  int stripe_count = 0;  // With a lost packet.
  TimeSpan span{kNever, kNever};
  // The most of those stripes without an arrival between them, and their send times.
  int consecutive_count = 0;
  TimeSpan consecutive_span{kNever, kNever};
};

// Of the lost packets of a run.
struct RunEnds {
  std::set<NicId> senders;
  std::set<NicId> receivers;
  std::vector<std::uint32_t> indexes;  // Of the stripes, ascending.
};

class OutageFinder {
 public:
  OutageFinder(const ComponentIndex& components, const DeliveryLog& log,
               const RouteIndex& declared_losses, std::uint32_t mtu)
      : components_(&components),
        log_(&log),
        declared_losses_(&declared_losses),
        fabric_(&components.get_topology().get_config()),
        packet_time_(fabric_->link_rate.compute_serialization_delay(mtu + kHeaderSize)),
        drain_time_(fabric_->link_rate.compute_serialization_delay(fabric_->port_buffer_size)),
        declaration_delay_(compute_loss_declaration_delay(*fabric_)),
        explained_planes_(log.get_stripes().size()) {}

  // A greedy cover of the lost packets, with lazy evaluation. Includes outages of one plane.
  std::vector<Outage> find_outages() {
    // A bound on the priority, the component, and the span of send times to search. An explained
    // loss raises no score, so no run ever extends past its span.
    std::priority_queue<std::tuple<double, std::uint32_t, Picoseconds, Picoseconds>> queue;
    const auto enqueue_runs = [&](std::uint32_t number, TimeSpan span) {
      visit_all_runs(number, span, [&](const LossRun& run, Picoseconds end_time) {
        if (run.stripe_count >= kMinOutageStripeCount) {
          queue.emplace(run.score * kEndpointScoreFactor, number, run.span.start, end_time);
        }
      });
    };
    for (const auto& [number, loss_count] : count_losses(log_->find_stripes(0), ~PlaneMask{0})) {
      if (loss_count >= kMinOutageStripeCount) {
        enqueue_runs(number, {});
      }
    }
    std::vector<Outage> outages;
    while (!queue.empty()) {
      const auto [max_priority, number, start_time, end_time] = queue.top();
      queue.pop();
      const LossRun run = find_best_run(number, {start_time, end_time});
      const double priority =
          run.stripe_count < kMinOutageStripeCount ? 0.0 : compute_priority(run);
      if (priority == 0.0) {
        continue;
      }
      if (priority < max_priority) {
        queue.emplace(priority, number, start_time, end_time);
        continue;
      }
      if (!log_->is_random_loss(number, run.consecutive_span, run.consecutive_count) &&
          is_outage(
              {number, run.direction, run.score, run.consecutive_count, run.consecutive_span})) {
        const std::vector<LossRun> candidates = list_candidates(run);
        explain_losses(candidates.front(), declaration_delay_);
        Outage& outage = outages.emplace_back(Outage{{}, run.span});
        std::ranges::transform(candidates, std::back_inserter(outage.candidates), &LossRun::number);
      }
      explain_losses(run, Picoseconds{0});
      enqueue_runs(number, {start_time, end_time});
    }
    return outages;
  }

 private:
  [[nodiscard]] double count_planes(std::uint32_t number) const {
    return components_->spans_planes(number) ? fabric_->plane_count : 1;
  }

  // For each hardware component: the stripes of `indexes` that lost a packet of `planes` on it.
  [[nodiscard]] std::map<std::uint32_t, int> count_losses(std::span<const std::uint32_t> indexes,
                                                          PlaneMask planes) const {
    std::map<std::uint32_t, int> counts;
    for (const std::uint32_t index : indexes) {
      const PlaneMask lost = log_->get_stripes()[index].lost & planes & ~explained_planes_[index];
      SampledRoute route = log_->get_route(index);
      visit_planes(lost, [&](std::uint32_t plane) {
        route.plane = static_cast<std::uint8_t>(plane);
        components_->visit_components(route, [&](std::uint32_t number) {
          if (components_->is_hardware(number) && (!components_->spans_planes(number) ||
                                                   std::cmp_equal(plane, std::countr_zero(lost)))) {
            ++counts[number];
          }
        });
      });
    }
    return counts;
  }

  // Calls `visit` with the index of each stripe of `span` that takes the component and direction
  // of `run`.
  void visit_stripes(const LossRun& run, TimeSpan span, auto visit) const {
    const Component component = components_->get_component(run.number);
    for (const std::uint32_t index : log_->find_stripes(run.number, span)) {
      const SampledRoute& route = log_->get_route(index);
      if (run.direction == Direction::kBoth ||
          components_->is_outbound(component, route.observer, route.peer) ==
              (run.direction == Direction::kOutbound)) {
        visit(index);
      }
    }
  }

  // Kadane's maximum subarray. Calls `visit` for each interval with a positive score, with its best
  // run and the send time of its last loss. A NIC or a host must lose packets in most planes.
  void visit_runs(std::uint32_t number, Direction direction, TimeSpan span, auto visit) const {
    const PlaneMask planes = components_->get_planes(number);
    const double plane_count = count_planes(number);
    LossRun best_run{number, direction};
    LossRun run = best_run;
    PlaneMask lost_planes = 0;
    int consecutive_count = 0;
    Picoseconds consecutive_start{0};
    visit_stripes(run, span, [&](std::uint32_t index) {
      const StripeDelivery& stripe = log_->get_stripes()[index];
      if (const PlaneMask arrived = stripe.sent & ~stripe.lost & planes) {
        run.score =
            std::max(run.score - kArrivalPenalty * std::popcount(arrived) / plane_count, 0.0);
        consecutive_count = 0;
      } else if (const PlaneMask lost = stripe.lost & planes & ~explained_planes_[index]) {
        const Picoseconds time = log_->get_route(index).first_time;
        if (run.score == 0.0) {
          visit(std::exchange(best_run, {number, direction}), run.span.end);
          run = {number, direction, 0.0, 0, {time, time}};
          lost_planes = 0;
        }
        run.score += std::popcount(lost) / plane_count;
        ++run.stripe_count;
        consecutive_start = consecutive_count++ == 0 ? time : consecutive_start;
        if (consecutive_count > run.consecutive_count) {
          run.consecutive_count = consecutive_count;
          run.consecutive_span = {consecutive_start, time};
        }
        run.span.end = time;
        lost_planes |= lost;
        if (run.score > best_run.score && 2 * std::popcount(lost_planes) > plane_count) {
          best_run = run;
        }
      }
    });
    visit(best_run, run.span.end);
  }

  // A NIC can be down in one direction. A host's last packets still arrive after it stops.
  void visit_all_runs(std::uint32_t number, TimeSpan span, auto visit) const {
    const FaultTarget target = components_->get_component(number).target;
    visit_runs(number, target == FaultTarget::kHost ? Direction::kInbound : Direction::kBoth, span,
               visit);
    if (target == FaultTarget::kNic) {
      visit_runs(number, Direction::kInbound, span, visit);
      visit_runs(number, Direction::kOutbound, span, visit);
    }
  }

  [[nodiscard]] LossRun find_best_run(std::uint32_t number, TimeSpan span) const {
    LossRun best_run{number};
    visit_all_runs(number, span, [&](const LossRun& run, Picoseconds /*end_time*/) {
      if (run.score > best_run.score) {
        best_run = run;
      }
    });
    return best_run;
  }

  [[nodiscard]] DeliveryCounts count_packets(const LossRun& run, TimeSpan span) const {
    DeliveryCounts counts;
    visit_stripes(run, span, [&](std::uint32_t index) {
      counts.add_stripe(log_->get_stripes()[index], components_->get_planes(run.number));
    });
    return counts;
  }

  [[nodiscard]] RunEnds list_ends(const LossRun& run) const {
    RunEnds ends;
    visit_stripes(run, run.span, [&](std::uint32_t index) {
      if ((log_->get_stripes()[index].lost & components_->get_planes(run.number)) != 0) {
        ends.senders.insert(log_->get_route(index).observer);
        ends.receivers.insert(log_->get_route(index).peer);
        ends.indexes.push_back(index);
      }
    });
    return ends;
  }

  [[nodiscard]] const SampledRoute& get_median_route(const RunEnds& ends) const {
    return log_->get_route(ends.indexes[ends.indexes.size() / 2]);
  }

  // Whether a packet that was sent to `host` in `span` arrived.
  [[nodiscard]] bool has_host_arrivals(std::uint32_t host, TimeSpan span) const {
    const std::uint32_t number = fabric_->nics_per_host == 1 ? components_->get_nic_number(host)
                                                             : components_->get_host_number(host);
    return count_packets({number, Direction::kInbound}, span).get_arrived_count() != 0.0;
  }

  // Whether `nic` has lost every logged packet from a round trip before `span` until its end.
  [[nodiscard]] bool has_earlier_outage(NicId nic, TimeSpan span) const {
    const std::uint32_t number = components_->get_nic_number(nic);
    const std::span<const std::uint32_t> indexes = log_->find_stripes(number, {.end = span.end});
    for (const std::uint32_t index : std::views::reverse(indexes)) {
      if (log_->get_stripes()[index].lost != log_->get_stripes()[index].sent) {
        return false;
      }
      if (log_->get_route(index).first_time < span.start - fabric_->get_unloaded_round_trip()) {
        return true;
      }
    }
    return false;
  }

  // Once the other writes are done, a component carries only the retransmissions of NICs that are
  // down.
  [[nodiscard]] bool has_only_failed_ends(const LossRun& run, const RunEnds& ends) const {
    const Component component = components_->get_component(run.number);
    const auto is_own_nic = [&](NicId nic) {
      return components_->spans_planes(run.number) && components_->is_outbound(component, nic, nic);
    };
    std::set<NicId> failed_nics;
    for (const std::set<NicId>* nics : {&ends.senders, &ends.receivers}) {
      std::ranges::copy_if(*nics, std::inserter(failed_nics, failed_nics.end()), [&](NicId nic) {
        return !is_own_nic(nic) && has_earlier_outage(nic, run.span);
      });
    }
    return std::ranges::all_of(ends.indexes, [&](std::uint32_t index) {
      const SampledRoute& route = log_->get_route(index);
      return failed_nics.contains(route.observer) || failed_nics.contains(route.peer);
    });
  }

  [[nodiscard]] double compute_priority(const LossRun& run) const {
    const RunEnds ends = list_ends(run);
    return compute_weighted_score(run, ends) *
           (has_only_failed_ends(run, ends) ? kDeferredScoreFactor : 1.0);
  }

  // A host that has stopped sends nothing, so it loses only inbound packets.
  [[nodiscard]] double compute_weighted_score(const LossRun& run, const RunEnds& ends) const {
    const Component component = components_->get_component(run.number);
    if (component.target == FaultTarget::kHost) {
      const double outbound_count =
          count_packets({run.number, Direction::kOutbound}, run.span).lost;
      return outbound_count > kMaxOutboundLossShare * count_packets(run, run.span).lost
                 ? 0.0
                 : kEndpointScoreFactor * run.score;
    }
    if (component.target == FaultTarget::kNic) {
      return kEndpointScoreFactor * run.score;
    }
    std::set<std::uint32_t> hosts;
    for (const NicId receiver : ends.receivers) {
      hosts.insert(receiver / fabric_->nics_per_host);
    }
    // The losses to one host that receives nothing in any plane are no evidence against a switch.
    // The first half of the run can have stripes that were partly delivered as the host stopped.
    if (hosts.size() == 1 &&
        !has_host_arrivals(*hosts.begin(), {get_median_route(ends).first_time, run.span.end})) {
      return 0.0;
    }
    const DeliveryCounts counts =
        log_->count_packets(components_->get_all_planes(run.number), run.span);
    // Small writes use some planes more than others, so a port can have a higher score than its
    // NIC.
    if (component.target == FaultTarget::kNicLink && counts.get_arrived_count() == 0.0) {
      return std::min(run.score, counts.lost / fabric_->plane_count);
    }
    const bool may_be_stopped_hosts =
        hosts.size() <= kMaxStoppedHostCount &&
        counts.lost > kArrivalPenalty * counts.get_arrived_count() &&
        static_cast<double>(std::ranges::count_if(ends.indexes, [&](std::uint32_t index) {
          return hosts.contains(log_->get_route(index).observer / fabric_->nics_per_host);
        })) <= kMaxOutboundLossShare * run.stripe_count;
    return may_be_stopped_hosts ? run.score / static_cast<double>(hosts.size()) : run.score;
  }

  // The packets of `span` at the NICs `nics`, or at their leaves, that do not take the component
  // of `run`.
  [[nodiscard]] DeliveryCounts count_neighbors(const LossRun& run, TimeSpan span,
                                               const std::set<NicId>& nics, FaultTarget target,
                                               Direction direction) const {
    std::set<std::uint32_t> numbers;
    for (const NicId nic : nics) {
      numbers.insert(
          target == FaultTarget::kNic
              ? components_->get_nic_number(nic)
              : components_->get_leaf_number(components_->get_topology().get_location(nic).leaf));
    }
    std::vector<std::uint32_t> own_indexes;
    visit_stripes(run, span, [&](std::uint32_t index) { own_indexes.push_back(index); });
    DeliveryCounts counts;
    for (const std::uint32_t number : numbers) {
      visit_stripes({number, direction}, span, [&](std::uint32_t index) {
        if (!std::ranges::binary_search(own_indexes, index)) {
          counts.add_stripe(log_->get_stripes()[index], components_->get_planes(run.number));
        }
      });
    }
    return counts;
  }

  // A queue that overflows marks every packet that leaves it, or trims those that it cannot take.
  [[nodiscard]] bool shows_overflow(const DeliveryCounts& counts) const {
    return (fabric_->trimming ? counts.trimmed : counts.marked) >
           kMinOverflowSignalShare * counts.get_arrived_count();
  }

  // Whether a queue of the component itself explains `run`: a port that overflows keeps delivering
  // at its full rate. `queue_span` has the send times of the packets in that queue.
  [[nodiscard]] bool has_own_overflow(const LossRun& run, const RunEnds& ends,
                                      TimeSpan queue_span) const {
    const Picoseconds round_trip = fabric_->get_unloaded_round_trip();
    const Picoseconds loss_time = get_median_route(ends).first_time;
    const Picoseconds start_time = loss_time + round_trip / 2 + 2 * packet_time_;
    const TimeSpan arrival_span{start_time, std::max(start_time + round_trip + 4 * packet_time_,
                                                     run.span.end + round_trip / 2)};
    const PlaneMask planes = components_->get_planes(run.number);
    DeliveryCounts queue_counts;
    DeliveryCounts arrival_counts;
    DeliveryCounts earlier_counts;  // Arrived before `arrival_span`.
    DeliveryCounts queued_counts;   // Sent before `loss_time`, and arrived after `arrival_span`.
    TimeSpan gap;                   // Between the arrivals of those two groups.
    visit_stripes(
        run, {queue_span.start - declaration_delay_, arrival_span.end + round_trip},
        [&](std::uint32_t index) {
          const StripeDelivery& stripe = log_->get_stripes()[index];
          const SampledRoute& route = log_->get_route(index);
          if (queue_span.contains(route.first_time) && ends.receivers.contains(route.peer)) {
            queue_counts.add_stripe(stripe, planes);
          }
          if (arrival_span.contains(stripe.arrival_time)) {
            arrival_counts.add_stripe(stripe, planes);
          } else if (route.first_time < loss_time && stripe.arrival_time < arrival_span.start) {
            earlier_counts.add_stripe(stripe, planes);
            gap.start = std::max(gap.start, stripe.arrival_time);
          } else if (route.first_time < loss_time) {
            queued_counts.add_stripe(stripe, planes);
            gap.end = std::min(gap.end, stripe.arrival_time);
          }
        });
    // Unlogged control packets can occupy a working port during `arrival_span`. Its queue then
    // holds the packets that were sent before `loss_time`, and delivers them later. With trimming,
    // the senders get answers and stop their queries, so the gap ends once the control queue
    // drains. Each stripe that loses its headers too causes another query, which can prolong a gap
    // that began after the first such loss.
    const Picoseconds query_time =
        run.span.start <= gap.start
            ? static_cast<std::int64_t>(run.stripe_count * log_->get_period()) *
                  fabric_->link_rate.compute_serialization_delay(kHeaderSize)
            : Picoseconds{0};
    const Picoseconds max_gap =
        fabric_->trimming
            ? 4 * log_->get_reaction_time() + query_time +
                  fabric_->link_rate.compute_serialization_delay(fabric_->control_buffer_size)
            : kNever;
    const bool was_busy =
        earlier_counts.get_arrived_count() != 0.0 && gap.end - gap.start <= max_gap;
    const double delivered_count =
        arrival_counts.get_arrived_count() + (was_busy ? queued_counts.get_arrived_count() : 0.0);
    const std::chrono::duration<double> busy_time =
        std::min(std::max(drain_time_, (run.span.end - run.span.start) / 2),
                 arrival_span.end - arrival_span.start);
    const double expected_count = busy_time / packet_time_ / log_->get_period();
    return (shows_overflow(queue_counts) || log_->may_hide_overflow(get_median_route(ends))) &&
           kMinOutagePacketTimes * (delivered_count / count_planes(run.number) + 1) >
               expected_count;
  }

  // Whether neither random loss nor a full queue explains `run`.
  [[nodiscard]] bool is_outage(const LossRun& run) const {
    const Picoseconds round_trip = fabric_->get_unloaded_round_trip();
    // The packets in a full queue were sent up to its drain time earlier.
    const TimeSpan queue_span{run.span.start - drain_time_ - round_trip, run.span.end + round_trip};
    const RunEnds ends = list_ends(run);
    // Without trimming, bursts can fill a small buffer before it has marked many packets.
    const Picoseconds duration = run.span.end - run.span.start;
    if (duration <
            std::max(packet_time_,
                     fabric_->trimming || drain_time_ > kMaxSmallBufferPacketCount * packet_time_
                         ? Picoseconds{0}
                         : round_trip) ||
        has_own_overflow(run, ends, queue_span)) {
      return false;
    }
    // A burst into one receiver can overflow its queue of headers before any sender reacts.
    if (fabric_->trimming && ends.receivers.size() == 1 &&
        4 * duration < log_->get_reaction_time() &&
        shows_overflow(count_packets(run, queue_span))) {
      return false;
    }
    // A full queue can refuse every packet of one of its inputs, until the senders react.
    const bool is_long = duration > kMinLongOutageDelays * declaration_delay_;
    const bool has_many_senders =
        is_long || (ends.senders.size() >= kMinIndependentSenderCount &&
                    components_->get_component(run.number).target != FaultTarget::kNicLink);
    const bool has_many_receivers =
        is_long || (has_many_senders && ends.receivers.size() >= kMinIndependentReceiverCount);
    // With trimming, a queue that passes most headers does not drop all those of one NIC for long.
    const bool is_silent_sender =
        fabric_->trimming && ends.senders == std::set{components_->get_component(run.number).nic} &&
        components_->spans_planes(run.number) && run.stripe_count >= kMinSilentStripeCount &&
        duration > kMinSilentReactionTimes * log_->get_reaction_time();
    double loss_share = kMinLossShare;
    double max_loss_share = kMaxLossShare;
    for (const auto& [nics, target, direction, is_independent] :
         {std::tuple(&ends.receivers, FaultTarget::kNic, Direction::kInbound, has_many_receivers),
          std::tuple(&ends.receivers, FaultTarget::kLeaf, Direction::kInbound, has_many_senders),
          std::tuple(&ends.senders, FaultTarget::kLeaf, Direction::kOutbound, has_many_senders)}) {
      const DeliveryCounts neighbors = count_neighbors(run, queue_span, *nics, target, direction);
      if (shows_overflow(neighbors)) {
        if (!is_independent && !(is_silent_sender && 2 * neighbors.lost < neighbors.sent) &&
            (neighbors.lost >= kMinOverflowLossShare * neighbors.sent ||
             (!fabric_->trimming && (duration < 2 * kMinOutagePacketTimes * packet_time_ ||
                                     duration < log_->get_reaction_time())))) {
          return false;
        }
        loss_share = std::max(loss_share, fabric_->trimming ? 0.0 : kMaxLossShare);
        // The measured loss rate of a queue that overflows needs no bound.
        max_loss_share = std::max(max_loss_share, neighbors.lost / (neighbors.sent + 1));
      }
      loss_share = std::max(loss_share, neighbors.lost / (neighbors.sent + 1));
    }
    const DeliveryCounts counts = count_packets(run, run.span);
    const DeliveryCounts wide_counts = count_packets(
        run, {run.span.start - declaration_delay_, run.span.end + declaration_delay_});
    loss_share = std::max(loss_share,
                          (wide_counts.lost - counts.lost) / (wide_counts.sent - counts.sent + 1));
    // In such an overflow, every component of this kind has long runs of losses.
    const double min_log_odds =
        kMinOutageLogOdds + (max_loss_share > kMaxLossShare
                                 ? std::log(components_->count_alternatives(run.number))
                                 : 0.0);
    return run.stripe_count * -std::log(std::min(loss_share, max_loss_share)) >= min_log_odds;
  }

  // The runs of the components that explain `run` about as well, the narrowest first.
  [[nodiscard]] std::vector<LossRun> list_candidates(const LossRun& run) const {
    std::vector<std::uint32_t> indexes;
    visit_stripes(run, run.span, [&](std::uint32_t index) { indexes.push_back(index); });
    std::vector<LossRun> candidates;
    const std::map<std::uint32_t, int> loss_counts =
        count_losses(indexes, components_->get_planes(run.number));
    for (const auto& [number, loss_count] : loss_counts) {
      if (loss_count >= kMinNarrowerScoreShare * run.score &&
          components_->spans_planes(number) == components_->spans_planes(run.number)) {
        const LossRun other = find_best_run(number, run.span);
        if (other.score >= kMinNarrowerScoreShare * run.score) {
          candidates.push_back(other);
        }
      }
    }
    if (components_->spans_planes(run.number)) {
      const auto count_declared_losses = [&](const LossRun& candidate) {
        return declared_losses_->count_events(candidate.number,
                                              {run.span.start, run.span.end + declaration_delay_});
      };
      const double max_count =
          count_declared_losses(std::ranges::max(candidates, {}, count_declared_losses));
      std::erase_if(candidates, [&](const LossRun& candidate) {
        return count_declared_losses(candidate) < kMinDeclaredLossShare * max_count;
      });
    }
    std::ranges::stable_sort(candidates, {}, [&](const LossRun& candidate) {
      return components_->get_nominal_traffic(candidate.number);
    });
    if (components_->spans_planes(run.number)) {
      std::ranges::copy(list_equivalent_leaves(run, loss_counts), std::back_inserter(candidates));
    }
    return candidates;
  }

  // A leaf at either end that is down in all planes looks like the NIC or host of `run` if it has
  // no other traffic. It would have lost outbound packets, unless that NIC or host never sends.
  [[nodiscard]] std::vector<LossRun> list_equivalent_leaves(
      const LossRun& run, const std::map<std::uint32_t, int>& loss_counts) const {
    const bool is_sender = count_packets({run.number, Direction::kOutbound}, {}).sent != 0.0;
    std::map<std::uint32_t, std::vector<LossRun>> leaves;  // By the number across all planes.
    for (const auto& [number, loss_count] : loss_counts) {
      if (components_->get_component(number).target == FaultTarget::kLeaf) {
        leaves[components_->get_all_planes(number)].push_back({number});
      }
    }
    std::vector<LossRun> candidates;
    for (const auto& [number, plane_runs] : leaves) {
      const DeliveryCounts counts = log_->count_packets(number, run.consecutive_span);
      if (counts.get_arrived_count() == 0.0 &&
          (!is_sender || count_packets({number, Direction::kOutbound}, run.span).lost != 0.0) &&
          counts.lost >= kMinNarrowerScoreShare * count_packets(run, run.consecutive_span).lost) {
        std::ranges::copy(plane_runs, std::back_inserter(candidates));
      }
    }
    return candidates;
  }

  void explain_losses(const LossRun& run, Picoseconds margin) {
    for (const std::uint32_t index :
         log_->find_stripes(run.number, {run.span.start - margin, run.span.end + margin})) {
      explained_planes_[index] |= components_->get_planes(run.number);
    }
  }

  const ComponentIndex* components_;
  const DeliveryLog* log_;
  const RouteIndex* declared_losses_;
  const FabricConfig* fabric_;
  Picoseconds packet_time_;
  Picoseconds drain_time_;
  Picoseconds declaration_delay_;
  std::vector<PlaneMask> explained_planes_;  // By stripe.
};

// Whether the two have a candidate with the same coordinates in different planes, at the same time.
bool are_parallel(const ComponentIndex& components, const Outage& outage, const Outage& other) {
  const Picoseconds margin = get_detection_time(components.get_topology().get_config());
  return outage.span.start <= other.span.end + margin &&
         other.span.start <= outage.span.end + margin &&
         std::ranges::any_of(outage.candidates, [&](std::uint32_t number) {
           return std::ranges::any_of(other.candidates, [&](std::uint32_t other_number) {
             return number != other_number &&
                    components.get_all_planes(number) == components.get_all_planes(other_number);
           });
         });
}

}  // namespace

std::vector<Outage> find_multi_plane_outages(const ComponentIndex& components,
                                             const DeliveryLog& log,
                                             const RouteIndex& declared_losses, std::uint32_t mtu) {
  const FabricConfig& fabric = components.get_topology().get_config();
  if (fabric.plane_count == 1 || fabric.nic_ports == NicPorts::kOnePlane) {
    return {};
  }
  const std::vector<Outage> outages =
      OutageFinder(components, log, declared_losses, mtu).find_outages();
  std::vector<Outage> multi_plane_outages;
  std::ranges::copy_if(outages, std::back_inserter(multi_plane_outages), [&](const Outage& outage) {
    return components.spans_planes(outage.candidates.front()) ||
           std::ranges::any_of(outages, [&](const Outage& other) {
             return are_parallel(components, outage, other);
           });
  });
  return multi_plane_outages;
}

}  // namespace spray::report
