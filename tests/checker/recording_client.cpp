// A program on libspray's C API that executes commands from standard input, and prints one JSON
// line for each post and completion. It judges nothing: record_checker.py does.
//
// Usage: recording_client PAYLOAD_FILE [--defer-acknowledgements]. The commands are
//   receive STREAM        registers the stream's region file
//   send STREAM ADDRESS KEY
//   revoke STREAM_ID
//   expose STREAM_ID KEY  registers the stream's region again, with KEY
//   abandon               closes the endpoint, whatever is outstanding
// where STREAM is: ID REGION_FILE REGION_SIZE REVOKING_WRITE_ID WRITE_COUNT WRITE...
//
// A region is a shared file mapping. It therefore outlives a killed receiver, and the sender can
// read the receiver's memory at the instant of its own completion. A sender on another machine gets
// "-" as REGION_FILE.

#include <fcntl.h>
#include <spray/spray.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <iostream>
#include <map>
#include <mutex>
#include <span>
#include <sstream>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

using ByteSpan = std::span<std::uint8_t>;

constexpr std::size_t kMinWindowSize = 8;
constexpr std::uint8_t kReusedByte = 0xEE;
constexpr std::int64_t kPollTimeoutNs = 50'000'000;
constexpr int kLibraryErrorStatus = 10;

// What happens to a write's target range; see Role in record_model.py.
enum class Role { kKept, kReused, kOverwritten, kWrongKey, kOutOfBounds };

struct Write {
  std::uint32_t id = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t payload_offset = 0;
  bool has_immediate = false;
  Role role = Role::kKept;
};

struct Stream {
  std::uint32_t id = 0;
  ByteSpan region;
  std::uint32_t revoking_write_id = 0;
  std::vector<Write> writes;
  spray_key key = 0;
  spray_peer peer = 0;
  std::size_t next_index = 0;  // Of the next write to post, or to read.
  bool is_revoked = false;
};

// The CRC-32 of zlib.
std::uint32_t compute_checksum(ByteSpan bytes) {
  static constexpr auto kTable = [] {
    std::array<std::uint32_t, 256> table{};
    for (std::uint32_t index = 0; index < table.size(); ++index) {
      table[index] = index;
      for (int bit = 0; bit < 8; ++bit) {
        table[index] = (table[index] >> 1) ^ ((table[index] & 1) * 0xEDB88320);
      }
    }
    return table;
  }();
  std::uint32_t checksum = UINT32_MAX;
  for (const std::uint8_t byte : bytes) {
    checksum = kTable[(checksum ^ byte) & 0xFF] ^ (checksum >> 8);
  }
  return ~checksum;
}

// One system call, so that a killed client leaves no partial line.
template <typename... Values>
void print_event(const char* kind, const Values&... values) {
  std::ostringstream stream;
  stream << "[\"" << kind << '"';
  ((stream << ',' << values), ...);
  const std::string line = stream.str() + "]\n";
  if (write(STDOUT_FILENO, line.data(), line.size()) != std::ssize(line)) {
    std::abort();
  }
}

void check_result(spray_result result) {
  if (result != SPRAY_SUCCESS) {
    std::cerr << spray_get_last_error() << '\n';
    print_event("error", result);
    std::_Exit(kLibraryErrorStatus);
  }
}

ByteSpan map_file(const std::string& path) {
  const std::size_t size = std::filesystem::file_size(path);
  const int descriptor = open(path.c_str(), O_RDWR);
  void* const base = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (base == MAP_FAILED) {
    std::abort();
  }
  close(descriptor);
  return {static_cast<std::uint8_t*>(base), size};
}

Stream read_stream() {
  Stream stream;
  std::string path;
  std::size_t region_size = 0;
  std::size_t write_count = 0;
  std::cin >> stream.id >> path >> region_size >> stream.revoking_write_id >> write_count;
  if (path != "-") {
    stream.region = map_file(path).first(region_size);
  }
  stream.writes.resize(write_count);
  for (Write& write : stream.writes) {
    int role = 0;
    std::cin >> write.id >> write.offset >> write.size >> write.payload_offset >>
        write.has_immediate >> role;
    write.role = static_cast<Role>(role);
  }
  return stream;
}

class Client {
 public:
  Client(spray_endpoint* endpoint, ByteSpan payload) : endpoint_(endpoint), payload_(payload) {}

  void execute_command(const std::string& command) {
    const std::scoped_lock lock(mutex_);
    if (command == "receive") {
      Stream& stream = add_stream(incoming_streams_);
      check_result(spray_register_memory(endpoint_, stream.region.data(), stream.region.size(),
                                         &stream.key));
      print_event("register", stream.id, stream.key);
    } else if (command == "send") {
      start_sending(add_stream(outgoing_streams_));
    } else if (command == "expose") {
      const Stream& stream = read_incoming_stream();
      spray_key key = 0;
      std::cin >> key;
      check_result(spray_register_memory_with_key(endpoint_, stream.region.data(),
                                                  stream.region.size(), key));
      print_event("expose", stream.id);
    } else {
      revoke_region(read_incoming_stream());
    }
  }

  void poll_completions() {
    std::array<spray_completion, 16> completions{};
    std::size_t count = 0;
    check_result(spray_poll_completions(endpoint_, completions.data(), completions.size(),
                                        kPollTimeoutNs, &count));
    if (count == 0) {
      return;
    }
    {
      const std::scoped_lock lock(mutex_);
      for (const spray_completion& completion : std::span(completions).first(count)) {
        if (completion.kind == SPRAY_COMPLETION_SEND) {
          handle_send_completion(completion);
        } else {
          handle_receive_completion(completion);
        }
      }
    }
    std::uint64_t time_ns = 0;
    check_result(spray_get_time(endpoint_, &time_ns));
    print_event("time", time_ns);
  }

 private:
  using StreamMap = std::map<std::uint64_t, Stream>;  // By the id of the last write.

  static Stream& add_stream(StreamMap& streams) {
    Stream stream = read_stream();
    const std::uint64_t last_write_id = stream.writes.back().id;
    return streams[last_write_id] = std::move(stream);
  }

  Stream& read_incoming_stream() {
    std::uint32_t stream_id = 0;
    std::cin >> stream_id;
    return std::ranges::find(incoming_streams_, stream_id,
                             [](const auto& entry) { return entry.second.id; })
        ->second;
  }

  void start_sending(Stream& stream) {
    spray_address address{};
    for (std::uint8_t& byte : address.bytes) {
      int value = 0;
      std::cin >> value;
      byte = static_cast<std::uint8_t>(value);
    }
    std::cin >> stream.key;
    check_result(spray_connect_peer(endpoint_, &address, &stream.peer));
    post_writes(stream, std::max(kMinWindowSize, stream.writes.size() / 4));
  }

  void post_writes(Stream& stream, std::size_t max_count) {
    std::vector<spray_write> requests;
    while (requests.size() < max_count && stream.next_index < stream.writes.size()) {
      const Write& write = stream.writes[stream.next_index++];
      std::vector<std::uint8_t>& buffer = posted_buffers_[write.id];
      if (!free_buffers_.empty()) {
        buffer = std::move(free_buffers_.back());
        free_buffers_.pop_back();
      }
      const ByteSpan bytes = payload_.subspan(write.payload_offset, write.size);
      buffer.assign(bytes.begin(), bytes.end());
      requests.push_back({.peer = stream.peer,
                          .key = write.role == Role::kWrongKey ? ~stream.key : stream.key,
                          .remote_offset = write.offset,
                          .source = buffer.data(),
                          .size = write.size,
                          .context = write.id,
                          .immediate = write.id,
                          .flags = write.has_immediate ? SPRAY_WRITE_WITH_IMMEDIATE : 0});
      print_event("post", write.id);
    }
    if (!requests.empty()) {
      check_result(spray_post_writes(endpoint_, requests.data(), requests.size()));
    }
  }

  void handle_send_completion(const spray_completion& completion) {
    auto buffer = posted_buffers_.extract(completion.context);
    if (buffer.empty()) {
      print_event("complete", completion.context, completion.status, completion.size);
      return;
    }
    Stream& stream = outgoing_streams_.lower_bound(completion.context)->second;
    const Write& write = stream.writes[completion.context - stream.writes.front().id];
    if (completion.status == SPRAY_WRITE_OK && write.role == Role::kKept &&
        !stream.region.empty()) {
      print_event("read", write.id,
                  compute_checksum(stream.region.subspan(write.offset, write.size)));
    }
    print_event("complete", write.id, completion.status, completion.size);
    std::ranges::fill(buffer.mapped(), 0xDD);
    free_buffers_.push_back(std::move(buffer.mapped()));
    post_writes(stream, 1);
  }

  void handle_receive_completion(const spray_completion& completion) {
    const auto entry = incoming_streams_.lower_bound(completion.immediate);
    if (entry != incoming_streams_.end()) {
      consume_writes(entry->second, completion.immediate);
    }
    print_event("deliver", completion.immediate, completion.size, completion.peer);
  }

  void consume_writes(Stream& stream, std::uint32_t last_write_id) {
    for (; stream.next_index < stream.writes.size() &&
           stream.writes[stream.next_index].id <= last_write_id;
         ++stream.next_index) {
      const Write& write = stream.writes[stream.next_index];
      if (write.role != Role::kKept && write.role != Role::kReused) {
        continue;
      }
      const ByteSpan range = stream.region.subspan(write.offset, write.size);
      print_event("read", write.id, compute_checksum(range));
      if (write.role == Role::kReused && !stream.is_revoked) {
        print_event("reuse", write.id);
        std::ranges::fill(range, kReusedByte);
        print_event("reused", write.id);
      }
    }
    if (stream.revoking_write_id != 0 && last_write_id >= stream.revoking_write_id) {
      revoke_region(stream);
    }
  }

  void revoke_region(Stream& stream) {
    if (!std::exchange(stream.is_revoked, true)) {
      check_result(spray_revoke_memory(endpoint_, stream.key));
      print_event("revoke", stream.id, compute_checksum(stream.region));
    }
  }

  spray_endpoint* endpoint_;
  ByteSpan payload_;
  std::mutex mutex_;  // Guards the remaining members.
  StreamMap incoming_streams_;
  StreamMap outgoing_streams_;
  std::map<std::uint64_t, std::vector<std::uint8_t>> posted_buffers_;
  std::vector<std::vector<std::uint8_t>> free_buffers_;
};

void print_address(spray_endpoint* endpoint) {
  spray_address address{};
  check_result(spray_get_address(endpoint, &address));
  std::string values;
  for (const std::uint8_t byte : address.bytes) {
    values.append(std::to_string(byte)).push_back(',');
  }
  values.pop_back();
  print_event("open", values);
}

}  // namespace

int main(int argument_count, char** arguments) {
  const bool defers_acknowledgements =
      argument_count == 3 && std::string(arguments[2]) == "--defer-acknowledgements";
  if (argument_count != 2 && !defers_acknowledgements) {
    std::cerr << "usage: recording_client PAYLOAD_FILE [--defer-acknowledgements]\n";
    return 2;
  }
  spray_endpoint* endpoint = nullptr;
  check_result(spray_open_endpoint(nullptr, &endpoint));
  if (defers_acknowledgements) {
    check_result(spray_defer_acknowledgements(endpoint));
  }
  print_address(endpoint);

  Client client(endpoint, map_file(arguments[1]));
  std::atomic<bool> is_stopping = false;
  std::thread poller([&] {
    while (!is_stopping) {
      client.poll_completions();
    }
  });
  std::string command;
  while (std::cin >> command && command != "abandon") {
    client.execute_command(command);
  }
  is_stopping = true;
  poller.join();

  spray_counters counters{};
  check_result(spray_get_counters(endpoint, &counters));
  spray_close_endpoint(endpoint);
  print_event(command == "abandon" ? "abandon" : "close", counters.retransmitted_packets,
              counters.spurious_packets);
}
