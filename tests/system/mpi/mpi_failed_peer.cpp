// An MPI program that communicates after a fault, with the default error handler.
// Usage: mpi_failed_peer duplicate|gather|persistent|send START_FILE
//
// The call is MPI_Comm_dup, MPI_Allgather, MPI_Testall or MPI_Send, and begins once START_FILE
// exists. The receiver of MPI_Send calls MPI_Finalize once START_FILE has been removed.

#include <mpi.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <string_view>
#include <thread>
#include <vector>

namespace {

// Above the sizes of an inject and of an eager message.
constexpr int kElementCount = 1 << 16;

void print_line(const char* text) {
  std::puts(text);
  std::fflush(stdout);
}

std::vector<int> make_result_buffer() {
  int rank_count = 1;
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  return std::vector<int>(static_cast<std::size_t>(rank_count) * kElementCount);
}

void check_all_gather() {
  const std::vector<int> source(kElementCount, 1);
  std::vector<int> result = make_result_buffer();
  MPI_Allgather(source.data(), kElementCount, MPI_INT, result.data(), kElementCount, MPI_INT,
                MPI_COMM_WORLD);
  if (std::ranges::count(result, 1) != std::ssize(result)) {
    print_line("MPI_Allgather has a wrong result");
  }
}

// MPI_Testall of Open MPI 4.1 drops the errors of persistent requests.
void check_persistent_exchange() {
  int rank = 0;
  int rank_count = 1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const int peer = rank_count - 1 - rank;
  const std::vector<int> source(kElementCount, 1);
  std::vector<int> result(kElementCount);
  std::array<MPI_Request, 2> requests{};
  MPI_Recv_init(result.data(), kElementCount, MPI_INT, peer, 0, MPI_COMM_WORLD, requests.data());
  MPI_Send_init(source.data(), kElementCount, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Startall(2, requests.data());
  for (int is_done = 0; is_done == 0;) {
    MPI_Testall(2, requests.data(), &is_done, MPI_STATUSES_IGNORE);
  }
  if (result != source) {
    print_line("MPI_Testall has a wrong result");
  }
}

// A rendezvous with each peer follows every earlier inject, whose failure would end the job.
void complete_injects() {
  const std::vector<int> source = make_result_buffer();
  std::vector<int> result = make_result_buffer();
  MPI_Alltoall(source.data(), kElementCount, MPI_INT, result.data(), kElementCount, MPI_INT,
               MPI_COMM_WORLD);
}

void wait_for_file_state(const char* path, bool should_exist) {
  while (std::filesystem::exists(path) != should_exist) {
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }
}

void exchange_last_message(const char* start_path) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    MPI_Send(nullptr, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
  } else if (rank == 1) {
    MPI_Recv(nullptr, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    print_line("received");
    wait_for_file_state(start_path, /*should_exist=*/false);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  if (argument_count != 3) {
    print_line("usage: mpi_failed_peer duplicate|gather|persistent|send START_FILE");
    return 2;
  }
  check_all_gather();  // The first call of coll/han creates its communicators.
  complete_injects();
  print_line("connected");
  wait_for_file_state(arguments[2], /*should_exist=*/true);

  const std::string_view operation = arguments[1];
  if (operation == "gather") {
    check_all_gather();
  } else if (operation == "persistent") {
    check_persistent_exchange();
  } else if (operation == "send") {
    exchange_last_message(arguments[2]);
  } else {
    MPI_Comm communicator = MPI_COMM_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  }
  MPI_Finalize();
  print_line("finalized");
}
