// One rank of two communicators that use the NCCL plug-in as NCCL's proxy threads do. It records
// each post and completion, and nccl_load.py judges them.
// Usage: nccl_client PLUGIN INTERFACE_VERSION DIRECTORY RANK RANK_COUNT SEED
//
// Communicator 0 is a ring of all ranks, and communicator 1 omits rank 0. Each sends kMessageCount
// messages on every channel, is destroyed, and is created again as the next generation. A failure
// also starts the next one, and SIGUSR1 aborts communicator 0.
//
// DIRECTORY/COMMUNICATOR-GENERATION has the handles, a record of fabric_client.cpp for each rank
// and channel, and outcome-RANK: "finished", "aborted", "failed" or "unopened".

#include <dlfcn.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <random>
#include <span>
#include <thread>
#include <vector>

#include "host/nccl/abi.hpp"

namespace spray::nccl {
namespace {

using namespace std::chrono_literals;
using Path = std::filesystem::path;
using Words = std::span<std::uint32_t>;

constexpr int kChannelCount = 2;
constexpr std::size_t kMessageCount = 48;
constexpr std::size_t kSlotCount = 8;  // NCCL_STEPS.
constexpr int kMaxSizeBitCount = 19;
constexpr std::size_t kSlotLength = (std::size_t{1} << kMaxSizeBitCount) / sizeof(std::uint32_t);
constexpr std::uint32_t kPoisonWord = 0xDDDDDDDD;
constexpr auto kPollInterval = 100us;

std::atomic<bool> is_abort_requested = false;

struct Job {
  const PluginV11* plugin_v11 = nullptr;  // One of these two is null.
  const PluginV10* plugin_v10 = nullptr;
  const ConnectionFunctions* functions = nullptr;
  Path directory;
  int rank = 0;
  int rank_count = 0;
  std::uint32_t seed = 0;
};

struct Outcome : std::runtime_error {
  using std::runtime_error::runtime_error;
};

void check_result(Result result) {
  if (result != Result::kSuccess) {
    throw Outcome("failed");
  }
}

void print_warning(LogLevel level, unsigned long /*subsystems*/, const char* /*file*/, int /*line*/,
                   const char* format, ...) {
  if (level == LogLevel::kWarning) {
    std::array<char, 512> text{};
    va_list arguments;
    va_start(arguments, format);
    std::vsnprintf(text.data(), text.size(), format, arguments);
    va_end(arguments);
    std::fprintf(stderr, "%s\n", text.data());
  }
}

void publish_file(const Path& path, std::string_view contents) {
  const Path temporary_path = path.parent_path() / ("new-" + path.filename().string());
  std::ofstream(temporary_path) << contents;
  std::filesystem::rename(temporary_path, path);
}

std::size_t compute_hash(const std::uint32_t* words, std::size_t size) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(words), size});
}

// Both ends of a channel draw the same layouts.
struct Layout {
  std::size_t size = 0;
  std::size_t line_length = 0;  // In words, of which the last is a flag. 0 for the protocol Simple.
};

std::vector<Layout> draw_layouts(std::seed_seq&& seeds) {
  constexpr std::array<std::size_t, 4> kLineLengths = {0, 0, 2, 32};
  std::mt19937_64 random(seeds);
  std::vector<Layout> layouts(kMessageCount);
  for (Layout& layout : layouts) {
    layout.line_length = kLineLengths.at(random() % kLineLengths.size());
    const int bit_count = kMaxSizeBitCount - static_cast<int>(random() % (4 << random() % 3));
    layout.size = random() % 16 == 0 ? 0 : random() % (std::size_t{1} << bit_count);
    layout.size -= layout.size % std::max<std::size_t>(4 * layout.line_length, 1);
  }
  // The sender cannot finish this message before its receiver has finished its setup.
  layouts.back() = {.size = 4 * kSlotLength, .line_length = 0};
  return layouts;
}

// One direction of a channel.
struct Pipeline {
  Words get_slot(std::size_t index) {
    return Words(buffer).subspan(index % kSlotCount * kSlotLength, kSlotLength);
  }

  int peer_id = 0;
  std::vector<Layout> layouts;
  std::vector<std::uint32_t> buffer = std::vector<std::uint32_t>(kSlotCount * kSlotLength);
  void* connection = nullptr;
  void* registration = nullptr;
  std::array<void*, kMessageCount> requests{};
  std::array<int, kMessageCount> sizes{};
  std::atomic<std::size_t> post_count = 0;
  std::atomic<std::size_t> completion_count = 0;
};

class Channel {
 public:
  Channel(const Job& job, const Path& directory, int index, int previous_rank, int next_rank)
      : job_(job),
        record_(directory / ("record-" + std::to_string(job.rank * kChannelCount + index))),
        directory_(directory),
        id_(job.rank * kChannelCount + index) {
    const std::size_t generation_hash = std::hash<std::string>{}(directory.filename());
    const auto draw_for = [&](int id) {
      return draw_layouts({std::size_t{job.seed}, generation_hash, static_cast<std::size_t>(id)});
    };
    sends_.peer_id = next_rank * kChannelCount + index;
    sends_.layouts = draw_for(id_);
    receives_.peer_id = previous_rank * kChannelCount + index;
    receives_.layouts = draw_for(receives_.peer_id);
  }

  void open_listener(void* context) {
    std::array<char, kHandleSize> handle{};
    if ((job_.plugin_v11 != nullptr
             ? job_.plugin_v11->listen(context, 0, handle.data(), &listener_)
             : job_.plugin_v10->listen(0, handle.data(), &listener_)) != Result::kSuccess) {
      throw Outcome("unopened");
    }
    publish_file(get_handle_path(id_), {handle.data(), handle.size()});
  }

  // Returns whether both connections exist.
  bool poll_setup(void* context) {
    std::array<char, kHandleSize> handle{};
    if (sends_.connection == nullptr &&
        std::ifstream(get_handle_path(sends_.peer_id)).read(handle.data(), handle.size())) {
      void** connection = &sends_.connection;
      check_result(job_.plugin_v11 != nullptr
                       ? job_.plugin_v11->connect(context, 0, handle.data(), connection, nullptr)
                       : job_.plugin_v10->connect(0, nullptr, handle.data(), connection, nullptr));
    }
    if (receives_.connection == nullptr) {
      check_result(job_.functions->accept(listener_, &receives_.connection, nullptr));
    }
    for (Pipeline* pipeline : {&sends_, &receives_}) {
      if (pipeline->connection != nullptr && pipeline->registration == nullptr) {
        check_result(job_.functions->register_memory(pipeline->connection, pipeline->buffer.data(),
                                                     4 * pipeline->buffer.size(), kHostMemory,
                                                     &pipeline->registration));
      }
    }
    return sends_.connection != nullptr && receives_.connection != nullptr;
  }

  // Returns whether every message has been sent and read.
  bool poll_transfers() {
    while (sends_.post_count < std::min(kMessageCount, sends_.completion_count + kSlotCount)) {
      post_send(sends_.post_count);
    }
    const std::size_t free_count = std::min<std::size_t>(read_count_, receives_.completion_count);
    while (receives_.post_count < std::min(kMessageCount, free_count + kSlotCount)) {
      post_receive(receives_.post_count);
    }
    while (test_oldest_request(sends_)) {
      record_event("sent", sends_.peer_id, sends_.completion_count - 1, 0);
      // A later read of the source would show as a wrong hash.
      std::ranges::fill(sends_.get_slot(sends_.completion_count - 1), kPoisonWord);
    }
    while (test_oldest_request(receives_)) {
    }
    return sends_.completion_count == kMessageCount && free_count == kMessageCount;
  }

  // Poisons each buffer as soon as the plug-in may no longer use it.
  void close_connections() {
    reader_ = {};
    for (Pipeline* pipeline : {&receives_, &sends_}) {
      if (pipeline->registration != nullptr) {
        job_.functions->deregister_memory(pipeline->connection, pipeline->registration);
      }
      std::ranges::fill(pipeline->buffer, kPoisonWord);
    }
    if (receives_.completion_count != receives_.post_count) {
      std::this_thread::sleep_for(50ms);  // A transfer that continues would change the poison.
    }
    if (sends_.connection != nullptr) {
      job_.functions->close_sender(sends_.connection);
    }
    if (receives_.connection != nullptr) {
      job_.functions->close_receiver(receives_.connection);
    }
    if (listener_ != nullptr) {
      job_.functions->close_listener(listener_);
    }
  }

  [[nodiscard]] bool has_changed_buffer() const {
    return std::ranges::count(receives_.buffer, kPoisonWord) != std::ssize(receives_.buffer);
  }

 private:
  [[nodiscard]] Path get_handle_path(int id) const {
    return directory_ / ("handle-" + std::to_string(id));
  }

  void record_event(const char* kind, auto... values) {
    const std::scoped_lock lock(record_mutex_);
    record_ << kind;
    ((record_ << ' ' << values), ...);
    record_ << '\n' << std::flush;
  }

  void post_send(std::size_t index) {
    const auto [size, line_length] = sends_.layouts[index];
    const Words words = sends_.get_slot(index).first((size + 3) / 4);
    std::ranges::generate(words, std::ref(random_));
    for (std::size_t end = line_length; end != 0 && end <= words.size(); end += line_length) {
      words[end - 1] = static_cast<std::uint32_t>(index + 1);
    }
    record_event("post", sends_.peer_id, index, size, compute_hash(words.data(), size));
    while (sends_.requests.at(index) == nullptr) {
      check_result(job_.functions->post_send(sends_.connection, words.data(), size, job_.rank,
                                             sends_.registration, nullptr,
                                             &sends_.requests.at(index)));
    }
    ++sends_.post_count;
  }

  void post_receive(std::size_t index) {
    const Words slot = receives_.get_slot(index);
    std::ranges::fill(slot, 0);
    void* base = slot.data();
    std::size_t size = slot.size_bytes();
    int tag = receives_.peer_id / kChannelCount;
    void*& request = receives_.requests.at(index);
    while (request == nullptr) {
      if (receives_.layouts[index].line_length != 0) {
        request = reinterpret_cast<void*>(kPolledPayload);  // NOLINT(performance-no-int-to-ptr)
      }
      check_result(job_.functions->post_receive(receives_.connection, 1, &base, &size, &tag,
                                                &receives_.registration, nullptr, &request));
    }
    ++receives_.post_count;
  }

  bool test_oldest_request(Pipeline& pipeline) const {
    int is_done = 0;
    if (const std::size_t index = pipeline.completion_count; index < pipeline.post_count) {
      check_result(job_.functions->test_request(pipeline.requests.at(index), &is_done,
                                                &pipeline.sizes.at(index)));
    }
    pipeline.completion_count += is_done != 0 ? 1 : 0;
    return is_done != 0;
  }

  // Like a GPU, it takes each line of LL and LL128 once the line's flag is set, and does not wait
  // for the request. Returns whether it has the whole message.
  bool read_message(std::size_t index, Words copy) {
    const auto [size, line_length] = receives_.layouts[index];
    const Words slot = receives_.get_slot(index);
    if (line_length == 0 || size == 0) {
      if (receives_.completion_count <= index) {
        return false;
      }
      const auto reported_size = static_cast<std::size_t>(receives_.sizes.at(index));
      record_event("received", receives_.peer_id, index, reported_size,
                   compute_hash(slot.data(), reported_size));
      return true;
    }
    bool is_complete = true;
    for (std::size_t end = line_length; end <= size / 4; end += line_length) {
      if (copy[end - 1] == 0 && std::atomic_ref(slot[end - 1]) == index + 1) {
        for (std::size_t word = end - line_length; word < end; ++word) {
          copy[word] = std::atomic_ref(slot[word]).load(std::memory_order_relaxed);
        }
      }
      is_complete = is_complete && copy[end - 1] != 0;
    }
    if (is_complete) {
      record_event("received", receives_.peer_id, index, size, compute_hash(copy.data(), size));
    }
    return is_complete;
  }

  void read_messages(const std::stop_token& stop_token) {
    std::vector<std::uint32_t> copy(kSlotLength);
    while (read_count_ < kMessageCount && !stop_token.stop_requested()) {
      if (read_count_ < receives_.post_count && read_message(read_count_, copy)) {
        std::ranges::fill(copy, 0);
        ++read_count_;
      } else {
        std::this_thread::sleep_for(2 * kPollInterval);
      }
    }
  }

  const Job& job_;
  std::mutex record_mutex_;
  std::ofstream record_;
  Path directory_;
  int id_;
  std::minstd_rand random_{std::random_device{}()};
  void* listener_ = nullptr;
  Pipeline sends_;
  Pipeline receives_;
  std::atomic<std::size_t> read_count_ = 0;
  std::jthread reader_{[this](const std::stop_token& stop_token) { read_messages(stop_token); }};
};

class Communicator {
 public:
  // `first_rank` is also its number.
  Communicator(const Job& job, int first_rank) : job_(job), first_rank_(first_rank) {}

  [[noreturn]] void run_generations() {
    // A restarted rank continues after its predecessor's last generation.
    while (has_started(job_.rank, generation_)) {
      ++generation_;
    }
    for (;; ++generation_) {
      const Path directory = get_directory(generation_);
      std::filesystem::create_directory(directory);
      const std::string outcome = run_generation(directory);
      publish_file(directory / ("outcome-" + std::to_string(job_.rank)), outcome);
      std::this_thread::sleep_for(outcome == "unopened" ? 200ms : 0ms);
    }
  }

 private:
  [[nodiscard]] Path get_directory(int generation) const {
    return job_.directory / (std::to_string(first_rank_) + "-" + std::to_string(generation));
  }

  [[nodiscard]] bool has_started(int rank, int generation) const {
    return exists(get_directory(generation) / ("record-" + std::to_string(rank * kChannelCount)));
  }

  [[nodiscard]] int get_neighbor(int distance) const {
    const int size = job_.rank_count - first_rank_;
    return first_rank_ + (job_.rank - first_rank_ + size + distance) % size;
  }

  std::string run_generation(const Path& directory) {
    void* context = nullptr;
    check_result(job_.plugin_v11 != nullptr
                     ? job_.plugin_v11->initialize(&context, 1, nullptr, print_warning, nullptr)
                     : job_.plugin_v10->initialize(print_warning, nullptr));
    std::deque<Channel> channels;
    std::string outcome = "finished";
    try {
      for (int index = 0; index < kChannelCount; ++index) {
        channels.emplace_back(job_, directory, index, get_neighbor(-1), get_neighbor(1))
            .open_listener(context);
      }
      exchange_messages(channels, context);
    } catch (const Outcome& error) {
      outcome = error.what();
    }
    std::ranges::for_each(channels, &Channel::close_connections);
    if (job_.plugin_v11 != nullptr) {
      job_.plugin_v11->finalize(context);
    }
    return std::ranges::any_of(channels, &Channel::has_changed_buffer) ? "changed_buffer" : outcome;
  }

  void exchange_messages(std::deque<Channel>& channels, void* context) const {
    const auto poll_setup = [&](Channel& channel) { return channel.poll_setup(context); };
    // A listener does not know its peer, so only the application can end the wait for a lost one.
    while (std::ranges::count_if(channels, poll_setup) != kChannelCount) {
      if (has_started(get_neighbor(-1), generation_ + 1) ||
          has_started(get_neighbor(1), generation_ + 1)) {
        throw Outcome("aborted");
      }
      std::this_thread::sleep_for(10 * kPollInterval);
    }
    while (std::ranges::count_if(channels, &Channel::poll_transfers) != kChannelCount) {
      std::this_thread::sleep_for(kPollInterval);
      if (first_rank_ == 0 && is_abort_requested.exchange(false)) {
        throw Outcome("aborted");
      }
    }
  }

  const Job& job_;
  int first_rank_;
  int generation_ = 0;
};

Job load_job(std::span<char*> arguments) {
  void* library = dlopen(arguments[1], RTLD_NOW | RTLD_LOCAL);
  const std::string name = std::string("ncclNetPlugin_v") + arguments[2];
  const void* table = library == nullptr ? nullptr : dlsym(library, name.c_str());
  if (table == nullptr) {
    throw std::runtime_error(dlerror());
  }
  Job job{.directory = arguments[3],
          .rank = std::stoi(arguments[4]),
          .rank_count = std::stoi(arguments[5]),
          .seed = static_cast<std::uint32_t>(std::stoul(arguments[6]))};
  if (name.ends_with("v10")) {
    job.plugin_v10 = static_cast<const PluginV10*>(table);
    job.functions = &job.plugin_v10->functions;
  } else {
    job.plugin_v11 = static_cast<const PluginV11*>(table);
    job.functions = &job.plugin_v11->functions;
  }
  return job;
}

}  // namespace
}  // namespace spray::nccl

int main(int argument_count, char** arguments) {
  using spray::nccl::Communicator;
  try {
    if (argument_count != 7) {
      throw std::runtime_error(
          "usage: nccl_client PLUGIN INTERFACE_VERSION DIRECTORY RANK RANK_COUNT SEED");
    }
    std::signal(SIGUSR1, [](int /*signal_number*/) { spray::nccl::is_abort_requested = true; });
    const auto job = spray::nccl::load_job({arguments, static_cast<std::size_t>(argument_count)});
    if (job.rank != 0) {
      std::thread([&] { Communicator(job, 1).run_generations(); }).detach();
    }
    Communicator(job, 0).run_generations();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
