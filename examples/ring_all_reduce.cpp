// A ring all-reduce of 64-bit integers over libspray, which checks every sum.
//
//   ring_all_reduce [PROCESS_COUNT [ELEMENT_COUNT [ITERATION_COUNT]]]
//
// It forks the processes on this machine. They use UDP, or the simulated cluster that
// SPRAY_CLUSTER names.

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <spray/spray.hpp>
#include <string>
#include <vector>

namespace {

using Element = std::uint64_t;

struct Job {
  std::size_t rank_count;
  std::size_t element_count;
  std::size_t iteration_count;
};

// What a rank needs in order to write to the next one.
struct Target {
  spray_address address;
  spray_key key;
};

void require_condition(bool condition, const std::string& message) {
  if (!condition) {
    throw std::runtime_error(message);
  }
}

template <typename Value>
void send_value(int socket, const Value& value) {
  require_condition(send(socket, &value, sizeof(value), MSG_NOSIGNAL) == sizeof(value),
                    "cannot send to a neighbouring rank");
}

template <typename Value>
Value receive_value(int socket) {
  Value value{};
  require_condition(recv(socket, &value, sizeof(value), MSG_WAITALL) == sizeof(value),
                    "cannot receive from a neighbouring rank");
  return value;
}

// A token circles the launcher's sockets twice: to collect the ranks, and to release them.
void wait_for_all_ranks(std::size_t rank, int previous_socket, int next_socket) {
  for (int lap = 0; lap < 2; ++lap) {
    send_value(next_socket, rank == 0 ? char{} : receive_value<char>(previous_socket));
    if (rank == 0) {
      receive_value<char>(previous_socket);
    }
  }
}

// Each rank's input is a multiple of this, so that the sum has a closed form.
Element compute_base_value(std::size_t iteration, std::size_t index) {
  return (index + 1) * 0x9e3779b97f4a7c15 + iteration;
}

class Rank {
 public:
  Rank(const Job& job, std::size_t rank)
      : job_(job),
        rank_(rank),
        partial_sums_(job.element_count),
        received_(2 * job.element_count),
        region_(endpoint_.register_memory(std::as_writable_bytes(std::span{received_}))) {}

  void run_job(int previous_socket, int next_socket) {
    send_value(previous_socket, Target{endpoint_.get_address(), region_.get_key()});
    const auto target = receive_value<Target>(next_socket);
    next_peer_ = endpoint_.connect_peer(target.address);
    next_key_ = target.key;

    std::chrono::duration<double> best_time = std::chrono::hours{1};
    for (std::size_t iteration = 0; iteration < job_.iteration_count; ++iteration) {
      for (std::size_t index = 0; index < job_.element_count; ++index) {
        partial_sums_[index] = (rank_ + 1) * compute_base_value(iteration, index);
      }
      // Otherwise the time would include the start-up of the slowest process.
      wait_for_all_ranks(rank_, previous_socket, next_socket);
      const std::chrono::nanoseconds start_time = endpoint_.get_time();
      reduce_chunks();
      gather_chunks();
      best_time =
          std::min<std::chrono::duration<double>>(best_time, endpoint_.get_time() - start_time);
      check_sums(iteration);
    }
    // Keeps the endpoint open until the previous rank has all of its completions.
    wait_for_all_ranks(rank_, previous_socket, next_socket);
    if (rank_ == 0) {
      const auto size = static_cast<double>(job_.element_count * sizeof(Element));
      std::printf("fastest iteration %.1f us, algorithm bandwidth %.3f GB/s\n",
                  best_time.count() * 1e6, size / best_time.count() / 1e9);
    }
  }

 private:
  // The region has two halves: the previous rank's partial sums, and the final sums.
  std::span<Element> get_incoming() { return std::span{received_}.first(job_.element_count); }
  std::span<Element> get_sums() { return std::span{received_}.last(job_.element_count); }

  // The chunk of `array` that is `distance` before this rank's own, around the ring.
  [[nodiscard]] std::span<Element> get_chunk(std::span<Element> array, std::size_t distance) const {
    const std::size_t chunk = (rank_ + 2 * job_.rank_count - distance) % job_.rank_count;
    const std::size_t begin = array.size() * chunk / job_.rank_count;
    return array.subspan(begin, array.size() * (chunk + 1) / job_.rank_count - begin);
  }

  // Reduce-scatter: afterwards this rank has the sum of the chunk at distance rank_count - 1.
  void reduce_chunks() {
    for (std::size_t step = 0; step + 1 < job_.rank_count; ++step) {
      run_step(get_chunk(partial_sums_, step), get_chunk(get_incoming(), step));
      const std::span chunk = get_chunk(partial_sums_, step + 1);
      std::ranges::transform(chunk, get_chunk(get_incoming(), step + 1), chunk.begin(),
                             std::plus{});
    }
  }

  // All-gather: each rank forwards the sum that it has just obtained.
  void gather_chunks() {
    const std::size_t own_distance = job_.rank_count - 1;
    std::ranges::copy(get_chunk(partial_sums_, own_distance),
                      get_chunk(get_sums(), own_distance).begin());
    for (std::size_t step = 0; step + 1 < job_.rank_count; ++step) {
      const std::span chunk = get_chunk(get_sums(), own_distance + step);
      run_step(chunk, chunk);
    }
    // The next iteration changes the source buffers.
    while (outstanding_count_ != 0) {
      handle_completion();
    }
  }

  // Writes `source` to the position that `destination` has in the region, at the next rank, and
  // waits for the previous rank's write of the same step. Immediates arrive in posting order.
  void run_step(std::span<const Element> source, std::span<const Element> destination) {
    endpoint_.post_write(
        {.peer = next_peer_,
         .key = next_key_,
         .remote_offset = (destination.data() - received_.data()) * sizeof(Element),
         .source = source.data(),
         .size = source.size_bytes(),
         .context = 0,
         .immediate = 0,
         .flags = SPRAY_WRITE_WITH_IMMEDIATE});
    ++outstanding_count_;
    while (arrived_count_ == 0) {
      handle_completion();
    }
    --arrived_count_;
  }

  void handle_completion() {
    const spray_completion completion = endpoint_.wait_for_completion();
    require_condition(completion.status == SPRAY_WRITE_OK,
                      std::string{"a write failed: "} + spray_get_status_name(completion.status));
    if (completion.kind == SPRAY_COMPLETION_SEND) {
      --outstanding_count_;
    } else {
      ++arrived_count_;
    }
  }

  void check_sums(std::size_t iteration) {
    const Element factor = job_.rank_count * (job_.rank_count + 1) / 2;
    for (std::size_t index = 0; index < job_.element_count; ++index) {
      if (get_sums()[index] != factor * compute_base_value(iteration, index)) {
        throw std::runtime_error("element " + std::to_string(index) + " has a wrong sum");
      }
    }
  }

  Job job_;
  std::size_t rank_;
  std::vector<Element> partial_sums_;
  std::vector<Element> received_;
  spray::Endpoint
      endpoint_;  // Declared after the buffers, so that it closes before they are freed.
  spray::Region region_;
  spray_peer next_peer_ = 0;
  spray_key next_key_ = 0;
  std::size_t outstanding_count_ = 0;
  std::size_t arrived_count_ = 0;
};

int run_rank(const Job& job, std::size_t rank, int previous_socket, int next_socket) {
  try {
    Rank(job, rank).run_job(previous_socket, next_socket);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "rank %zu: %s\n", rank, error.what());
    return EXIT_FAILURE;
  }
}

// Returns whether every rank succeeded. After the first failure it ends the other ranks.
bool launch_ranks(const Job& job) {
  // Pair r joins rank r to the next one.
  std::vector<std::array<int, 2>> socket_pairs(job.rank_count);
  for (std::array<int, 2>& pair : socket_pairs) {
    require_condition(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0, "socketpair failed");
  }
  std::vector<pid_t> processes;
  bool has_failed = false;
  for (std::size_t rank = 0; rank < job.rank_count && !has_failed; ++rank) {
    const pid_t process = fork();
    if (process == 0) {
      const std::size_t previous_rank = (rank + job.rank_count - 1) % job.rank_count;
      std::exit(run_rank(job, rank, socket_pairs[previous_rank][1], socket_pairs[rank][0]));
    }
    has_failed = process < 0;
    if (!has_failed) {
      processes.push_back(process);
    }
  }
  while (!processes.empty() && !has_failed) {
    int status = 0;
    std::erase(processes, wait(&status));
    has_failed = status != 0;
  }
  for (const pid_t process : processes) {
    kill(process, SIGTERM);
  }
  return !has_failed;
}

std::size_t parse_count(const char* text, std::size_t limit) {
  char* end = nullptr;
  const std::size_t count = std::strtoull(text, &end, 10);
  require_condition(
      *end == '\0' && count >= 1 && count <= limit,
      std::string{"'"} + text + "' is not a count from 1 to " + std::to_string(limit));
  return count;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    const Job job{.rank_count = argc > 1 ? parse_count(argv[1], 256) : 4,
                  .element_count = argc > 2 ? parse_count(argv[2], 1 << 28) : 1 << 20,
                  .iteration_count = argc > 3 ? parse_count(argv[3], 1 << 20) : 5};
    if (!launch_ranks(job)) {
      return EXIT_FAILURE;
    }
    std::printf("%zu processes, %zu elements, %zu iterations: every sum is correct\n",
                job.rank_count, job.element_count, job.iteration_count);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\nusage: %s [PROCESS_COUNT [ELEMENT_COUNT [ITERATION_COUNT]]]\n",
                 error.what(), argv[0]);
    return 2;
  }
}
