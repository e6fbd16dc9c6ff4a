#include "scenario/trace/matcher.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <queue>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "scenario/graph/validation.hpp"
#include "scenario/text.hpp"

namespace spray::trace {
namespace {

// Only the order of events depends on these. Times are nanoseconds.
constexpr double kNominalLatency = 2000.0;
constexpr double kNominalBytesPerNanosecond = 50.0;

double compute_transfer_time(const TraceNode& node) {
  return kNominalLatency +
         static_cast<double>(node.operation.collective.size) / kNominalBytesPerNanosecond;
}

// A send or a receive that has started and has no match yet.
struct PostedNode {
  Rank rank;
  NodeIndex index;
  std::uint64_t order;
  double time;
};

// Posted nodes by (destination, source, tag, context), in the order of posting.
class PostedQueue {
 public:
  using Key = std::tuple<Rank, Rank, std::uint64_t, std::uint32_t>;

  void add_node(const Key& key, const PostedNode& node) {
    nodes_.emplace(std::pair(key, node.order), node);
  }
  void remove_node(const Key& key, const PostedNode& node) { nodes_.erase({key, node.order}); }
  [[nodiscard]] std::optional<PostedNode> find_earliest(const Key& key) const {
    const auto entry = nodes_.lower_bound({key, 0});
    return entry != nodes_.end() && entry->first.first == key ? std::optional(entry->second)
                                                              : std::nullopt;
  }
  // The earliest under any key; null if there is none.
  [[nodiscard]] const PostedNode* find_first() const {
    const auto entry =
        std::ranges::min_element(nodes_, {}, [](const auto& other) { return other.second.order; });
    return entry == nodes_.end() ? nullptr : &entry->second;
  }

 private:
  std::map<std::pair<Key, std::uint64_t>, PostedNode> nodes_;
};

class Matcher {
 public:
  explicit Matcher(Trace& trace) : trace_(&trace), groups_(trace.groups.size()) {
    for (Rank rank = 0; rank < trace.ranks.size(); ++rank) {
      add_rank(rank);
    }
  }

  std::vector<Message> match_nodes() && {
    while (!events_.empty()) {
      const auto [time, is_dispatch, index, rank] = events_.top();
      events_.pop();
      now_ = time;
      if (is_dispatch) {
        dispatch_stream(rank, index);
      } else {
        start_node(rank, index);
      }
    }
    post_blocked_messages();
    for (const PostedQueue* queue : {&sends_, &receives_}) {
      if (const PostedNode* posted = queue->find_first()) {
        throw_unmatched(posted->rank, get_node(posted->rank, posted->index));
      }
    }
    if (truncated_count_ != 0) {
      trace_->warnings.push_back(
          fmt::format("{} receives are smaller than their sends, and take the sizes of those",
                      truncated_count_));
    }
    if (uneven_count_ != 0) {
      trace_->warnings.push_back(fmt::format(
          "{} all-to-alls differ in size between ranks, and take the mean", uneven_count_));
    }
    return std::move(messages_);
  }

 private:
  struct NodeState {
    double ready_time = 0.0;
    std::uint32_t pending_count = 0;
    std::uint32_t sequence = 0;  // Of a collective, among the rank's in its group.
  };
  template <typename Value>
  using MinHeap = std::priority_queue<Value, std::vector<Value>, std::greater<>>;

  struct StreamState {
    MinHeap<std::pair<NodeIndex, NodeIndex>> ready_nodes;  // The position, and the index.
    bool has_dispatch_event = false;
  };
  struct RankState {
    Adjacency successors;
    std::vector<NodeState> nodes;
    std::vector<NodeIndex> positions;  // In topological order, as in the program.
    std::vector<StreamState> streams;
    std::uint32_t wildcard_mask = 1;  // Bit w: a receive has the wildcards w of visit_send_keys.
  };
  struct GroupState {
    // The nodes that have started each open operation, by rank.
    std::unordered_map<std::uint32_t, std::vector<std::pair<Rank, NodeIndex>>> arrivals;
    std::vector<std::pair<Rank, NodeIndex>> previous_nodes;
    double free_time = 0.0;
  };

  static constexpr std::uint32_t kWildcardCombinationCount = 4;

  TraceNode& get_node(Rank rank, NodeIndex index) { return trace_->ranks[rank].nodes[index]; }

  void add_rank(Rank rank) {
    const RankTrace& source = trace_->ranks[rank];
    RankState& state = ranks_.emplace_back();
    state.successors = source.list_successors();
    state.positions = invert_order(source.sort_topologically());
    state.nodes.resize(source.nodes.size());
    for (const Edge& edge : source.edges) {
      ++state.nodes[edge.successor].pending_count;
    }
    std::unordered_map<std::uint32_t, std::uint32_t> collective_counts;  // By group.
    for (NodeIndex index = 0; index < source.nodes.size(); ++index) {
      const TraceNode& node = source.nodes[index];
      if (node.operation.kind == NodeKind::kCollective) {
        state.nodes[index].sequence = collective_counts[node.peer]++;
      } else if (node.operation.kind == NodeKind::kReceive) {
        state.wildcard_mask |=
            1U << ((node.peer == kAnyRank ? 1 : 0) + (node.tag == kAnyTag ? 2 : 0));
      } else if (node.operation.stream >= state.streams.size()) {
        state.streams.resize(node.operation.stream + 1);
      }
      if (state.nodes[index].pending_count == 0) {
        events_.emplace(0.0, false, index, rank);
      }
    }
  }

  void start_node(Rank rank, NodeIndex index) {
    const graph::Operation& operation = get_node(rank, index).operation;
    if (operation.stream != 0) {
      StreamState& stream = ranks_[rank].streams[operation.stream];
      stream.ready_nodes.emplace(ranks_[rank].positions[index], index);
      if (!std::exchange(stream.has_dispatch_event, true)) {
        events_.emplace(now_, true, operation.stream, rank);
      }
    } else if (operation.kind == NodeKind::kCompute) {
      run_computation(rank, index);
    } else if (operation.kind == NodeKind::kCollective) {
      join_collective(rank, index);
    } else {
      post_message(rank, index);
    }
  }

  // Returns the time of its end.
  double run_computation(Rank rank, NodeIndex index) {
    const double end_time =
        now_ +
        std::chrono::duration<double, std::nano>(get_node(rank, index).operation.duration).count();
    end_node(rank, index, end_time);
    return end_time;
  }

  void dispatch_stream(Rank rank, std::uint32_t stream_index) {
    StreamState& stream = ranks_[rank].streams[stream_index];
    stream.has_dispatch_event = !stream.ready_nodes.empty();
    if (stream.has_dispatch_event) {
      events_.emplace(run_computation(rank, stream.ready_nodes.top().second), true, stream_index,
                      rank);
      stream.ready_nodes.pop();
    }
  }

  void end_node(Rank rank, NodeIndex index, double time) {
    if (is_blocked_) {
      return;
    }
    for (const NodeIndex successor : ranks_[rank].successors.get_neighbors(index)) {
      NodeState& state = ranks_[rank].nodes[successor];
      state.ready_time = std::max(state.ready_time, time);
      if (--state.pending_count == 0) {
        events_.emplace(state.ready_time, false, successor, rank);
      }
    }
  }

  void join_collective(Rank rank, NodeIndex index) {
    const TraceNode& node = get_node(rank, index);
    GroupState& group = groups_[node.peer];
    const std::uint32_t sequence = ranks_[rank].nodes[index].sequence;
    std::vector<std::pair<Rank, NodeIndex>>& members = group.arrivals[sequence];
    members.emplace_back(rank, index);
    if (members.size() < trace_->groups[node.peer].size()) {
      return;
    }
    std::ranges::sort(members);
    equalize_all_to_all(members);
    group.free_time = std::max(group.free_time, now_) + compute_transfer_time(node);
    for (std::size_t member = 0; member < members.size(); ++member) {
      const auto [member_rank, member_index] = members[member];
      end_node(member_rank, member_index, group.free_time);
      if (!group.previous_nodes.empty()) {
        trace_->ranks[member_rank].edges.push_back(
            {group.previous_nodes[member].second, member_index});
      }
    }
    group.previous_nodes = std::move(members);
    group.arrivals.erase(sequence);
  }

  // A capture has each rank's input size, but not how an uneven all-to-all divides it.
  void equalize_all_to_all(std::span<const std::pair<Rank, NodeIndex>> members) {
    __uint128_t total_size = 0;
    for (const auto& [rank, index] : members) {
      const Collective& collective = get_node(rank, index).operation.collective;
      if (collective.kind != CollectiveKind::kAllToAll) {
        return;
      }
      total_size += collective.size;
    }
    const auto mean_size = static_cast<std::uint64_t>(total_size / members.size());
    bool is_even = true;
    for (const auto& [rank, index] : members) {
      is_even =
          std::exchange(get_node(rank, index).operation.collective.size, mean_size) == mean_size &&
          is_even;
    }
    uneven_count_ += is_even ? 0 : 1;
  }

  // Calls `visit` with each key under which a receive of the destination can ask for the send.
  template <typename Visitor>
  void visit_send_keys(const PostedNode& send, const Visitor& visit) {
    const TraceNode& node = get_node(send.rank, send.index);
    for (std::uint32_t wildcards = 0; wildcards < kWildcardCombinationCount; ++wildcards) {
      if ((ranks_[node.peer].wildcard_mask >> wildcards & 1) != 0) {
        visit(PostedQueue::Key{node.peer, (wildcards & 1) != 0 ? kAnyRank : send.rank,
                               (wildcards & 2) != 0 ? kAnyTag : node.tag, node.context});
      }
    }
  }

  PostedQueue::Key make_receive_key(const PostedNode& receive) {
    const TraceNode& node = get_node(receive.rank, receive.index);
    return {receive.rank, node.peer, node.tag, node.context};
  }

  void post_message(Rank rank, NodeIndex index) {
    const PostedNode posted{rank, index, next_order_++, now_};
    if (get_node(rank, index).operation.kind == NodeKind::kReceive) {
      if (const std::optional<PostedNode> send = sends_.find_earliest(make_receive_key(posted))) {
        visit_send_keys(*send, [&](const auto& key) { sends_.remove_node(key, *send); });
        add_message(*send, posted);
      } else {
        receives_.add_node(make_receive_key(posted), posted);
      }
      return;
    }
    end_node(rank, index, now_ + compute_transfer_time(get_node(rank, index)));
    std::optional<PostedNode> receive;
    visit_send_keys(posted, [&](const auto& key) {
      const std::optional<PostedNode> other = receives_.find_earliest(key);
      receive = other && (!receive || other->order < receive->order) ? other : receive;
    });
    if (receive) {
      receives_.remove_node(make_receive_key(*receive), *receive);
      add_message(posted, *receive);
    } else {
      visit_send_keys(posted, [&](const auto& key) { sends_.add_node(key, posted); });
    }
  }

  void add_message(const PostedNode& send, const PostedNode& receive) {
    const TraceNode& sent = get_node(send.rank, send.index);
    std::uint64_t& size = get_node(receive.rank, receive.index).operation.collective.size;
    truncated_count_ += size < sent.operation.collective.size ? 1 : 0;
    size = sent.operation.collective.size;
    messages_.push_back({send.rank, receive.rank, send.index, receive.index});
    end_node(receive.rank, receive.index, std::max(now_, send.time + compute_transfer_time(sent)));
  }

  // Matches the nodes that never started too. What is then left has no match in any order.
  void post_blocked_messages() {
    is_blocked_ = true;
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      for (NodeIndex index = 0; index < ranks_[rank].nodes.size(); ++index) {
        const NodeKind kind = get_node(rank, index).operation.kind;
        if (ranks_[rank].nodes[index].pending_count != 0 &&
            (kind == NodeKind::kSend || kind == NodeKind::kReceive)) {
          post_message(rank, index);
        }
      }
    }
  }

  [[noreturn]] void throw_unmatched(Rank rank, const TraceNode& node) const {
    const bool is_send = node.operation.kind == NodeKind::kSend;
    trace_->throw_error(
        rank, node,
        fmt::format("unmatched {} {} {} with {}{}", graph::describe_operation(node.operation),
                    is_send ? "to" : "from",
                    node.peer == kAnyRank ? "any rank" : fmt::format("rank {}", node.peer),
                    node.tag == kAnyTag ? "any tag" : fmt::format("tag {}", node.tag),
                    node.context == 0
                        ? ""
                        : " in group " + quote_text(trace_->context_names[node.context])));
  }

  // With false, the node of that index becomes ready. With true, the stream of that index is idle.
  using Event = std::tuple<double, bool, std::uint32_t, Rank>;

  Trace* trace_;
  std::vector<RankState> ranks_;
  std::vector<GroupState> groups_;
  MinHeap<Event> events_;
  double now_ = 0.0;
  bool is_blocked_ = false;  // No further node starts.
  PostedQueue sends_;
  PostedQueue receives_;
  std::uint64_t next_order_ = 0;
  std::vector<Message> messages_;
  std::uint64_t truncated_count_ = 0;
  std::uint64_t uneven_count_ = 0;
};

}  // namespace

std::vector<Message> match_operations(Trace& trace) { return Matcher(trace).match_nodes(); }

}  // namespace spray::trace
