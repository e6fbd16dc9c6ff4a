// Times the traffic patterns of the OSU micro-benchmarks, which Debian does not package.
// Usage: mpi_benchmark latency|bandwidth|all-to-all|all-reduce SIZE...
//
// Prints the microseconds that one operation takes, for each SIZE in bytes. Each result is checked
// in an untimed last iteration.

#include <mpi.h>

#include <algorithm>
#include <cstdio>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace spray::bench {
namespace {

constexpr double kMinSeconds = 0.5;

class Benchmark {
 public:
  Benchmark(std::string test, int size) : test_(std::move(test)), element_count_(size / 4) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
    SPRAY_CHECK(test_ == "all-to-all" || test_ == "all-reduce" ||
                (rank_count_ == 2 && (test_ == "latency" || test_ == "bandwidth")));
    SPRAY_CHECK(element_count_ > 0);
    // OSU's window has 64 messages at any size, which takes too long with loss.
    window_size_ = std::clamp((256 << 20) / size, 2, 64);
    input_.resize(std::size_t(element_count_) * (test_ == "all-to-all" ? rank_count_ : 1));
    for (std::size_t index = 0; index < input_.size(); ++index) {
      input_[index] = compute_value(rank_, index);
    }
    output_.resize(input_.size());
  }

  // Returns the seconds of one operation. The batches before the last one are the warm-up.
  double measure_time() {
    run_batch(1);
    int iteration_count = 2;
    double seconds = run_batch(iteration_count);
    while (seconds < kMinSeconds) {
      const double growth = std::min(1.2 * kMinSeconds / seconds, 10.0);
      iteration_count = static_cast<int>(iteration_count * growth) + 1;
      seconds = run_batch(iteration_count);
    }
    check_output();
    const int operation_count = test_ == "bandwidth" ? window_size_ : 1;
    return seconds / iteration_count / (test_ == "latency" ? 2 : operation_count);
  }

 private:
  static float compute_value(std::size_t rank, std::size_t index) {
    return static_cast<float>((index + rank * 101) % 4093 + 1);
  }

  // Returns the seconds of the slowest rank.
  double run_batch(int iteration_count) {
    MPI_Barrier(MPI_COMM_WORLD);
    double seconds = -MPI_Wtime();
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      run_iteration();
    }
    seconds += MPI_Wtime();
    MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return seconds;
  }

  void run_iteration() {
    if (test_ == "all-to-all") {
      MPI_Alltoall(input_.data(), element_count_, MPI_FLOAT, output_.data(), element_count_,
                   MPI_FLOAT, MPI_COMM_WORLD);
    } else if (test_ == "all-reduce") {
      MPI_Allreduce(input_.data(), output_.data(), element_count_, MPI_FLOAT, MPI_SUM,
                    MPI_COMM_WORLD);
    } else if (test_ == "latency") {
      transfer_message(0, element_count_);
      transfer_message(1, element_count_);
    } else {
      transfer_window();
      transfer_message(1, 0);
    }
  }

  void transfer_message(int source, int element_count) {
    if (rank_ == source) {
      MPI_Send(input_.data(), element_count, MPI_FLOAT, 1 - source, 0, MPI_COMM_WORLD);
    } else {
      MPI_Recv(output_.data(), element_count, MPI_FLOAT, source, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
    }
  }

  void transfer_window() {
    std::vector<MPI_Request> requests(window_size_);
    for (MPI_Request& request : requests) {
      if (rank_ == 0) {
        MPI_Isend(input_.data(), element_count_, MPI_FLOAT, 1, 0, MPI_COMM_WORLD, &request);
      } else {
        MPI_Irecv(output_.data(), element_count_, MPI_FLOAT, 0, 0, MPI_COMM_WORLD, &request);
      }
    }
    MPI_Waitall(window_size_, requests.data(), MPI_STATUSES_IGNORE);
  }

  [[nodiscard]] float compute_expected_output(std::size_t index) const {
    if (test_ == "all-to-all") {
      const std::size_t block_size = element_count_;
      return compute_value(index / block_size, rank_ * block_size + index % block_size);
    }
    float sum = 0;
    for (int source = 0; source < (test_ == "all-reduce" ? rank_count_ : 1); ++source) {
      sum += compute_value(source, index);
    }
    return sum;
  }

  void check_output() {
    std::ranges::fill(output_, 0);
    run_iteration();
    if (rank_ != 0 || test_.starts_with("all-")) {
      for (std::size_t index = 0; index < output_.size(); ++index) {
        SPRAY_CHECK(output_[index] == compute_expected_output(index));
      }
    }
  }

  std::string test_;
  int element_count_;
  int rank_ = 0;
  int rank_count_ = 1;
  int window_size_ = 1;
  std::vector<float> input_;
  std::vector<float> output_;
};

}  // namespace
}  // namespace spray::bench

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  try {
    for (int index = 2; index < argument_count; ++index) {
      const double seconds =
          spray::bench::Benchmark(arguments[1], std::stoi(arguments[index])).measure_time();
      if (rank == 0) {
        std::printf("%s bytes: %.3f us\n", arguments[index], seconds * 1e6);
        std::fflush(stdout);
      }
    }
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  return MPI_Finalize();
}
