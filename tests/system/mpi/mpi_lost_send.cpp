// An MPI program whose ranks wait for messages that a fault loses.
// Usage: mpi_lost_send probe|receive|inject START_FILE
//
// Once START_FILE exists, each rank sends to the next and waits for a message from any source. It
// does not test the send's request, so only the provider can end that wait.

#include <mpi.h>

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <string_view>
#include <thread>

namespace {

void print_line(const char* text) {
  std::puts(text);
  std::fflush(stdout);
}

// Returns the MPI error code of the wait.
int exchange_messages(std::string_view operation, const std::filesystem::path& start_file) {
  int rank = 0;
  int rank_count = 1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const int next_rank = (rank + 1) % rank_count;
  MPI_Sendrecv(nullptr, 0, MPI_BYTE, next_rank, 0, nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, 0,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  print_line("connected");
  while (!std::filesystem::exists(start_file)) {
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }

  MPI_Request request = MPI_REQUEST_NULL;
  if (operation == "inject") {
    MPI_Send(nullptr, 0, MPI_BYTE, next_rank, 1, MPI_COMM_WORLD);
  } else {
    MPI_Isend(nullptr, 0, MPI_BYTE, next_rank, 1, MPI_COMM_WORLD, &request);
  }
  print_line("posted");
  if (operation == "probe") {
    MPI_Probe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int error =
      MPI_Recv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (operation != "inject") {
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  return error;
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  if (argument_count != 3) {
    print_line("usage: mpi_lost_send probe|receive|inject START_FILE");
    return 2;
  }
  if (exchange_messages(arguments[1], arguments[2]) != MPI_SUCCESS) {
    print_line("MPI_Recv has failed");
    return 1;
  }
  return MPI_Finalize();
}
