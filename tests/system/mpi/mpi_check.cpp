// An MPI program that verifies every element that it receives. Usage: mpi_check STOP_FILE
//
// It prints a line after each round of operations, and stops two rounds after STOP_FILE exists.

#include <mpi.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <filesystem>
#include <vector>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace spray::test {
namespace {

using Values = std::vector<std::uint64_t>;

class Round {
 public:
  Round(int number, int element_count) : number_(number), element_count_(element_count) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  }

  void check_all_reduce() const {
    Values sums = generate_values(rank_, 0);
    MPI_Allreduce(MPI_IN_PLACE, sums.data(), element_count_, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    Values expected_sums(element_count_);
    for (int source = 0; source < rank_count_; ++source) {
      const Values values = generate_values(source, 0);
      for (int index = 0; index < element_count_; ++index) {
        expected_sums[index] += values[index];
      }
    }
    SPRAY_CHECK(sums == expected_sums);
  }

  void check_all_to_all() const {
    Values input;
    Values expected_output;
    for (int peer = 0; peer < rank_count_; ++peer) {
      std::ranges::copy(generate_values(rank_, peer), std::back_inserter(input));
      std::ranges::copy(generate_values(peer, rank_), std::back_inserter(expected_output));
    }
    Values output(input.size());
    MPI_Alltoall(input.data(), element_count_, MPI_UINT64_T, output.data(), element_count_,
                 MPI_UINT64_T, MPI_COMM_WORLD);
    SPRAY_CHECK(output == expected_output);
  }

  // Each rank sends two messages to the next, which probes for them and takes the second first.
  void check_point_to_point() const {
    const int next = (rank_ + 1) % rank_count_;
    const int previous = (rank_ + rank_count_ - 1) % rank_count_;
    const Values first = generate_values(rank_, 1);
    const Values second = generate_values(rank_, 2);
    std::array<MPI_Request, 2> requests{};
    MPI_Issend(first.data(), element_count_, MPI_UINT64_T, next, 1, MPI_COMM_WORLD,
               &requests.front());
    MPI_Isend(second.data(), element_count_, MPI_UINT64_T, next, 2, MPI_COMM_WORLD,
              &requests.back());

    Values output(element_count_);
    MPI_Status status;
    MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    SPRAY_CHECK(status.MPI_SOURCE == previous && status.MPI_TAG == 1);
    MPI_Message message = MPI_MESSAGE_NULL;
    MPI_Mprobe(previous, 2, MPI_COMM_WORLD, &message, &status);
    MPI_Mrecv(output.data(), element_count_, MPI_UINT64_T, &message, &status);
    SPRAY_CHECK(output == generate_values(previous, 2));
    MPI_Recv(output.data(), element_count_, MPI_UINT64_T, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD,
             &status);
    SPRAY_CHECK(output == generate_values(previous, 1));
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
  }

 private:
  [[nodiscard]] Values generate_values(int source, int stream) const {
    Values values(element_count_);
    const std::uint64_t seed = hash_values(number_, element_count_, source, stream);
    for (int index = 0; index < element_count_; ++index) {
      values[index] = mix_bits(seed + index);
    }
    return values;
  }

  int number_;
  int element_count_;
  int rank_ = 0;
  int rank_count_ = 1;
};

void check_cancel() {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(nullptr, 0, MPI_BYTE, 0, 3, MPI_COMM_WORLD, &request);
  MPI_Cancel(&request);
  MPI_Status status;
  MPI_Wait(&request, &status);
  int is_canceled = 0;
  MPI_Test_cancelled(&status, &is_canceled);
  SPRAY_CHECK(is_canceled != 0);
}

void run_rounds(const std::filesystem::path& stop_file) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int number = 1, stop_count = 0; stop_count <= 2; ++number) {
    for (const int element_count : {1, 1000, 10'001, 150'001}) {
      const Round round(number, element_count);
      round.check_all_reduce();
      round.check_all_to_all();
      round.check_point_to_point();
    }
    check_cancel();
    stop_count += std::filesystem::exists(stop_file) ? 1 : 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop_count, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) {
      std::printf("round %d is correct\n", number);
      std::fflush(stdout);
    }
  }
}

}  // namespace
}  // namespace spray::test

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  try {
    SPRAY_CHECK(argument_count == 2);
    spray::test::run_rounds(arguments[1]);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  return MPI_Finalize();
}
