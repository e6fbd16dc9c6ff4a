// A PMI-1 library, with which separately started ranks of Open MPI 4 form a job without mpirun. The
// ranks exchange only key-value pairs, through rank 0. Each rank is on its own host.
//
// PMI_RANK and PMI_SIZE describe the job, and rank 0 listens on PMI_HOST and PMI_PORT.

#include <cstdio>
#include <cstdlib>
#include <map>
#include <sstream>
#include <utility>
#include <vector>

#include "net/socket/tcp_stream.hpp"

namespace spray::bench {
namespace {

constexpr int kPmiSuccess = 0;
constexpr int kPmiFailure = -1;
constexpr int kMaxTextSize = 1024;
// A rank may start while rank 0 still runs earlier jobs.
constexpr std::chrono::minutes kConnectTimeout{10};

std::string get_variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  if (value == nullptr) {
    throw InputError("environment variable " + name + " is not set");
  }
  return value;
}

void send_text(TcpStream& stream, const std::string& text) {
  stream.send_value(static_cast<std::uint32_t>(text.size()));
  stream.send_bytes(std::as_bytes(std::span(text)));
}

std::string receive_text(TcpStream& stream) {
  std::string text(stream.receive_value<std::uint32_t>(), '\0');
  stream.receive_bytes(std::as_writable_bytes(std::span(text)));
  return text;
}

struct Rendezvous {
  int rank = 0;
  int rank_count = 0;              // 0 before connect_ranks.
  std::vector<TcpStream> streams;  // To rank 0 or, at rank 0, to every other rank.
  std::string unsent_lines;        // A key and its value are consecutive lines.
  std::map<std::string, std::string> values;

  void connect_ranks() {
    rank = std::stoi(get_variable("PMI_RANK"));
    rank_count = std::stoi(get_variable("PMI_SIZE"));
    const std::string host = get_variable("PMI_HOST");
    const std::string port = get_variable("PMI_PORT");
    if (rank != 0) {
      streams.push_back(TcpStream::connect_to(host, port, kConnectTimeout));
      return;
    }
    TcpListener listener(host, port);
    for (int peer = 1; peer < rank_count; ++peer) {
      streams.push_back(listener.accept_stream());
    }
  }

  // An all-gather of the new pairs, and therefore a barrier.
  void exchange_values() {
    std::string text = std::exchange(unsent_lines, {});
    if (rank != 0) {
      send_text(streams.front(), text);
      text = receive_text(streams.front());
    } else {
      for (TcpStream& stream : streams) {
        text += receive_text(stream);
      }
      for (TcpStream& stream : streams) {
        send_text(stream, text);
      }
    }
    std::istringstream lines(text);
    for (std::string key; std::getline(lines, key);) {
      std::getline(lines, values[key]);
    }
  }
};

Rendezvous rendezvous;

int run_step(void (Rendezvous::*step)()) {
  try {
    (rendezvous.*step)();
    return kPmiSuccess;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "PMI rendezvous: %s\n", error.what());
    return kPmiFailure;
  }
}

int store_result(int* output, int value) {
  *output = value;
  return kPmiSuccess;
}

int store_text(char* output, int capacity, const std::string& text) {
  return std::snprintf(output, capacity, "%s", text.c_str()) < capacity ? kPmiSuccess : kPmiFailure;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): PMI-1 defines these names.
#pragma GCC visibility push(default)
extern "C" {

int PMI_Init(int* is_spawned) {
  *is_spawned = 0;
  return run_step(&Rendezvous::connect_ranks);
}
int PMI_Initialized(int* output) {
  return store_result(output, rendezvous.rank_count != 0 ? 1 : 0);
}
int PMI_Finalize() { return kPmiSuccess; }
int PMI_Abort(int status, const char* /*message*/) { std::_Exit(status); }
int PMI_Barrier() { return run_step(&Rendezvous::exchange_values); }

int PMI_Get_rank(int* output) { return store_result(output, rendezvous.rank); }
int PMI_Get_size(int* output) { return store_result(output, rendezvous.rank_count); }
int PMI_Get_universe_size(int* output) { return PMI_Get_size(output); }
int PMI_Get_appnum(int* output) { return store_result(output, 0); }
int PMI_Get_clique_size(int* output) { return store_result(output, 1); }
int PMI_Get_clique_ranks(int* output, int /*capacity*/) { return PMI_Get_rank(output); }

int PMI_KVS_Get_name_length_max(int* output) { return store_result(output, kMaxTextSize); }
int PMI_KVS_Get_key_length_max(int* output) { return store_result(output, kMaxTextSize); }
int PMI_KVS_Get_value_length_max(int* output) { return store_result(output, kMaxTextSize); }
int PMI_KVS_Get_my_name(char* output, int capacity) { return store_text(output, capacity, "job"); }
int PMI_KVS_Commit(const char* /*store*/) { return kPmiSuccess; }

int PMI_KVS_Put(const char* /*store*/, const char* key, const char* value) {
  rendezvous.unsent_lines += std::string(key) + '\n' + value + '\n';
  return kPmiSuccess;
}

int PMI_KVS_Get(const char* /*store*/, const char* key, char* output, int capacity) {
  const auto entry = rendezvous.values.find(key);
  return entry == rendezvous.values.end() ? kPmiFailure
                                          : store_text(output, capacity, entry->second);
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-identifier-naming)

}  // namespace spray::bench
