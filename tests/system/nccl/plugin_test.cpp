// Loads libnccl-net-spray.so, and calls it in the order in which NCCL's proxy threads do.

#include <dlfcn.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sched.h>
#include <sys/mman.h>

#include <cstdarg>
#include <future>
#include <numeric>
#include <thread>

#include "base/error.hpp"
#include "host/nccl/abi.hpp"
#include "host/nccl/interface_selection.hpp"
#include "system/serve/processes.hpp"

namespace spray::nccl {
namespace {

using test::generate_bytes;
using testing::HasSubstr;
using HandleBytes = std::array<std::byte, kHandleSize>;

// The sizes of NCCL's own declarations.
static_assert(sizeof(PropertiesV10) == 104 && sizeof(PropertiesV11) == 112);
static_assert(sizeof(PluginV10) == 160 && sizeof(PluginV11) == 176);

constexpr std::size_t kRendezvousSize = 300'000;

thread_local std::array<char, 512> last_warning;

void record_warning(LogLevel level, unsigned long /*subsystems*/, const char* /*file*/,
                    int /*line*/, const char* format, ...) {
  if (level == LogLevel::kWarning) {
    va_list arguments;
    va_start(arguments, format);
    std::vsnprintf(last_warning.data(), last_warning.size(), format, arguments);
    va_end(arguments);
  }
}

template <typename Plugin>
const Plugin& load_plugin(const char* symbol) {
  void* library = dlopen(SPRAY_NCCL_PLUGIN, RTLD_NOW | RTLD_LOCAL);
  SPRAY_CHECK(library != nullptr && dlsym(library, symbol) != nullptr);
  return *static_cast<const Plugin*>(dlsym(library, symbol));
}

const PluginV11& get_plugin() {
  static const auto& plugin = load_plugin<PluginV11>("ncclNetPlugin_v11");
  return plugin;
}

const ConnectionFunctions& get_functions() { return get_plugin().functions; }

void check_result(Result result) {
  if (result != Result::kSuccess) {
    throw RunError(last_warning.data());
  }
}

void poll_until(const std::function<bool()>& is_finished) {
  const auto deadline = std::chrono::steady_clock::now() + test::kTestTimeout;
  while (!is_finished()) {
    SPRAY_CHECK(std::chrono::steady_clock::now() < deadline);
    std::this_thread::yield();
  }
}

using Object = std::unique_ptr<void, Result (*)(void*)>;

Object create_context() {
  void* context = nullptr;
  check_result(get_plugin().initialize(&context, 1, nullptr, record_warning, nullptr));
  return {context, get_plugin().finalize};
}

Object open_listener(const Object& context, HandleBytes& handle) {
  void* listener = nullptr;
  check_result(get_plugin().listen(context.get(), 0, handle.data(), &listener));
  return {listener, get_functions().close_listener};
}

Object connect_sender(const Object& context, HandleBytes handle) {
  void* sender = nullptr;
  poll_until([&] {
    check_result(get_plugin().connect(context.get(), 0, handle.data(), &sender, nullptr));
    return sender != nullptr;
  });
  return {sender, get_functions().close_sender};
}

Object accept_sender(Object listener) {
  void* receiver = nullptr;
  poll_until([&] {
    check_result(get_functions().accept(listener.get(), &receiver, nullptr));
    return receiver != nullptr;
  });
  return {receiver, get_functions().close_receiver};
}

struct Link {
  Object sender;
  Object receiver;
};

Link connect_ranks(const Object& source, const Object& destination) {
  HandleBytes handle{};
  Object listener = open_listener(destination, handle);
  return {connect_sender(source, handle), accept_sender(std::move(listener))};
}

void* register_buffer(const Object& connection, std::span<std::byte> buffer) {
  void* registration = nullptr;
  check_result(get_functions().register_memory(connection.get(), buffer.data(), buffer.size(),
                                               kHostMemory, &registration));
  return registration;
}

void* post_send(const Object& sender, std::span<std::byte> buffer, void* registration = nullptr) {
  void* request = nullptr;
  check_result(get_functions().post_send(sender.get(), buffer.data(), buffer.size(), 0,
                                         registration, nullptr, &request));
  return request;
}

void* post_receive(const Object& receiver, std::span<std::byte> buffer, bool is_polled = false,
                   void* registration = nullptr) {
  void* request = is_polled ? reinterpret_cast<void*>(kPolledPayload) : nullptr;
  void* base = buffer.data();
  std::size_t size = buffer.size();
  int peer_rank = 7;
  check_result(get_functions().post_receive(receiver.get(), 1, &base, &size, &peer_rank,
                                            &registration, nullptr, &request));
  return request;
}

// Tests `requests` in turn until all have succeeded, and returns their sizes.
std::vector<int> wait_for_requests(const std::vector<void*>& requests) {
  std::vector<int> sizes(requests.size(), -1);
  poll_until([&] {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (int is_done = 0; sizes[index] < 0) {
        check_result(get_functions().test_request(requests[index], &is_done, &sizes[index]));
        SPRAY_CHECK((is_done != 0) == (sizes[index] >= 0));
      }
    }
    return std::ranges::count(sizes, -1) == 0;
  });
  return sizes;
}

// Returns the warning.
std::string wait_for_remote_error(void* request) {
  Result result = Result::kSuccess;
  poll_until([&] {
    int is_done = 0;
    result = get_functions().test_request(request, &is_done, nullptr);
    SPRAY_CHECK(is_done == 0);
    return result != Result::kSuccess;
  });
  EXPECT_EQ(result, Result::kRemoteError);
  return last_warning.data();
}

void check_transfer(const Link& link, std::size_t size) {
  std::vector<std::byte> source = generate_bytes(size, size);
  std::vector<std::byte> destination(size);
  wait_for_requests({post_send(link.sender, source), post_receive(link.receiver, destination)});
  EXPECT_TRUE(destination == source);
}

// Rank r sends to rank r + 1.
struct Ring {
  explicit Ring(std::size_t rank_count) {
    std::generate_n(std::back_inserter(contexts), rank_count, create_context);
    for (std::size_t rank = 0; rank < rank_count; ++rank) {
      links.push_back(connect_ranks(contexts[rank], contexts[(rank + 1) % rank_count]));
    }
  }

  // Each rank passes on what it has received, and adds that to its own values.
  void check_all_reduce(std::size_t element_count, bool is_polled) const {
    using Values = std::vector<std::uint64_t>;
    std::vector sums(links.size(), Values(element_count));
    for (std::size_t rank = 0; rank < sums.size(); ++rank) {
      std::iota(sums[rank].begin(), sums[rank].end(), std::uint64_t{1} << (32 + rank));
    }
    auto outputs = sums;
    auto inputs = sums;
    for (std::size_t step = 1; step < sums.size(); ++step, outputs.swap(inputs)) {
      std::vector<void*> requests;
      for (std::size_t rank = 0; rank < sums.size(); ++rank) {
        const auto input = std::as_writable_bytes(std::span(inputs[(rank + 1) % sums.size()]));
        requests.push_back(post_receive(links[rank].receiver, input, is_polled));
        requests.push_back(
            post_send(links[rank].sender, std::as_writable_bytes(std::span(outputs[rank]))));
      }
      wait_for_requests(requests);
      for (std::size_t rank = 0; rank < sums.size(); ++rank) {
        std::ranges::transform(sums[rank], inputs[rank], sums[rank].begin(), std::plus{});
      }
    }
    Values expected(element_count);
    for (std::size_t index = 0; index < element_count; ++index) {
      expected[index] = (((std::uint64_t{1} << sums.size()) - 1) << 32) + index * sums.size();
    }
    EXPECT_EQ(std::ranges::count(sums, expected), sums.size());
  }

  void check_all_reduces() const {
    for (const std::size_t element_count : {1, 2000, 50'000}) {
      check_all_reduce(element_count, /*is_polled=*/false);
      check_all_reduce(element_count, /*is_polled=*/true);
    }
  }

  std::vector<Object> contexts;
  std::vector<Link> links;
};

bool run_command(const char* command) { return std::system(command) == 0; }

// The thread is in a new one during its life.
class NetworkNamespace {
 public:
  NetworkNamespace() = default;
  NetworkNamespace(const NetworkNamespace&) = delete;
  NetworkNamespace& operator=(const NetworkNamespace&) = delete;
  ~NetworkNamespace() { setns(outer_namespace_.get_value(), CLONE_NEWNET); }

  [[nodiscard]] bool is_entered() const { return is_entered_; }

 private:
  FileDescriptor outer_namespace_{open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open"};
  bool is_entered_ = unshare(CLONE_NEWNET) == 0;
};

class NcclPluginTest : public testing::Test {
 protected:
  void SetUp() override { setenv("NCCL_SOCKET_IFNAME", "lo", 1); }
  void TearDown() override {
    for (const char* name : {"NCCL_SOCKET_IFNAME", "NCCL_NET_OPTIONAL_RECV_COMPLETION", "SPRAY_MTU",
                             "SPRAY_ADDRESSES", "SPRAY_CLUSTER", "SPRAY_TIMEOUT_MS"}) {
      unsetenv(name);
    }
  }

  // Counts the messages in which a thread, like a GPU, sees the flag at the end of a line of
  // `line_size` bytes before the line's start.
  int count_torn_messages(std::size_t line_size, bool is_marked) {
    setenv("SPRAY_MTU", "1372", 1);  // A multiple of neither line.
    const Link link = connect_ranks(first_, second_);
    const std::size_t line_length = line_size / sizeof(std::uint32_t);
    std::vector<std::uint32_t> destination(64 << 10);
    int torn_count = 0;
    for (std::uint32_t flag = 1; flag <= 20; ++flag) {
      // The smaller size is an eager message.
      std::vector<std::uint32_t> source(destination.size() / (flag % 2 == 0 ? 1 : 4), flag);
      auto is_torn = std::async(std::launch::async, [&] {
        return poll_lines(std::span(destination).first(source.size()), line_length, flag);
      });
      wait_for_requests(
          {post_receive(link.receiver, std::as_writable_bytes(std::span(destination)), is_marked),
           post_send(link.sender, std::as_writable_bytes(std::span(source)))});
      torn_count += is_torn.get() ? 1 : 0;
      EXPECT_EQ(std::ranges::count(destination, flag), source.size());
    }
    return torn_count;
  }

  static bool poll_lines(std::span<std::uint32_t> words, std::size_t line_length,
                         std::uint32_t flag) {
    bool is_torn = false;
    poll_until([&] {
      bool is_complete = true;
      for (std::size_t index = 0; index < words.size(); index += line_length) {
        const bool has_flag = std::atomic_ref(words[index + line_length - 1]) == flag;
        is_torn |= has_flag && std::atomic_ref(words[index]) != flag;
        is_complete &= has_flag;
      }
      return is_complete;
    });
    return is_torn;
  }

  Object first_ = create_context();
  Object second_ = create_context();
};

TEST_F(NcclPluginTest, OffersOneDeviceForHostMemory) {
  int device_count = 0;
  PropertiesV11 properties;
  check_result(get_plugin().count_devices(&device_count));
  check_result(get_plugin().get_properties(0, &properties));

  EXPECT_STREQ(get_plugin().name, "spray");
  EXPECT_EQ(device_count, 1);
  EXPECT_EQ(properties.common.memory_types, kHostMemory);
  EXPECT_EQ(properties.common.max_receive_buffer_count, 1);
}

TEST_F(NcclPluginTest, KeepsTheOrderAndSizesOfEachConnection) {
  const std::array links = {connect_ranks(first_, second_), connect_ranks(first_, second_)};
  const std::vector<int> sizes = {kRendezvousSize, 0, 13, 128 << 10, 1 << 20, 8, 4099, 16};
  std::vector<std::vector<std::byte>> sources;
  std::vector destinations(sizes.size(), std::vector<std::byte>(1 << 20));
  std::vector<void*> requests;
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    sources.push_back(generate_bytes(sizes[index], index));
    requests.push_back(
        post_receive(links[index / 4].receiver, destinations[index], index % 2 == 0));
  }
  constexpr std::array kSendOrder = {4, 5, 0, 6, 1, 2, 7, 3};
  for (const std::size_t index : kSendOrder) {
    requests.push_back(post_send(links[index / 4].sender, sources[index]));
  }

  const std::vector<int> results = wait_for_requests(requests);
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_EQ(results[index], sizes[index]);
    EXPECT_EQ(results[sizes.size() + index], sizes[kSendOrder[index]]);
    sources[index].resize(destinations[index].size());
    EXPECT_TRUE(destinations[index] == sources[index]) << index;
  }
}

TEST_F(NcclPluginTest, RefusesARequestBeyondTheLimitUntilOneEnds) {
  const Link link = connect_ranks(first_, second_);
  std::vector<void*> requests(kMaxRequestCount);
  std::ranges::generate(requests, [&] { return post_receive(link.receiver, {}); });
  ASSERT_EQ(std::ranges::count(requests, nullptr), 0);
  EXPECT_EQ(post_receive(link.receiver, {}), nullptr);

  wait_for_requests({post_send(link.sender, {}), requests.front()});
  EXPECT_NE(post_receive(link.receiver, {}), nullptr);
}

TEST_F(NcclPluginTest, NoFlagOfLlPrecedesItsData) { EXPECT_EQ(count_torn_messages(8, true), 0); }

TEST_F(NcclPluginTest, NoFlagOfLl128PrecedesItsData) {
  EXPECT_EQ(count_torn_messages(128, true), 0);
}

TEST_F(NcclPluginTest, NoFlagPrecedesItsDataIfNcclMarksNoReceive) {
  setenv("NCCL_NET_OPTIONAL_RECV_COMPLETION", "0", 1);
  EXPECT_EQ(count_torn_messages(128, false), 0);
}

TEST_F(NcclPluginTest, MessageBeyondItsBufferIsAnError) {
  const Link link = connect_ranks(first_, second_);
  std::vector<std::byte> source(100);
  std::vector<std::byte> destination(96);
  void* receive = post_receive(link.receiver, destination, /*is_polled=*/true);
  post_send(link.sender, source);

  EXPECT_THAT(wait_for_remote_error(receive),
              HasSubstr("a message of 100 bytes exceeds its receive buffer of 96 bytes"));
}

TEST_F(NcclPluginTest, InvalidSettingsAndHandlesAreErrorsWithACause) {
  HandleBytes handle{};
  EXPECT_THAT([&] { connect_sender(first_, handle); },
              testing::ThrowsMessage<RunError>(HasSubstr("every rank needs the same plug-in")));
  setenv("NCCL_SOCKET_IFNAME", "=absent0", 1);
  EXPECT_THAT([&] { open_listener(first_, handle); },
              testing::ThrowsMessage<RunError>(HasSubstr("NCCL_SOCKET_IFNAME='=absent0'")));
}

TEST_F(NcclPluginTest, SenderMayCloseBeforeItsMessageIsReceived) {
  Link link = connect_ranks(first_, second_);
  std::vector<std::byte> source = generate_bytes(1000, 1);
  wait_for_requests({post_send(link.sender, source)});
  link.sender.reset();
  first_.reset();

  std::vector<std::byte> destination(source.size());
  wait_for_requests({post_receive(link.receiver, destination)});
  EXPECT_TRUE(destination == source);
}

// The last rank has no connection with the dead process, and no rank aborts.
TEST_F(NcclPluginTest, KilledRankFailsItsNeighborAndTheRanksBehindIt) {
  setenv("SPRAY_TIMEOUT_MS", "2000", 1);
  test::ControlStreams streams;
  test::ChildProcess child([&] {
    const Object sender = connect_sender(first_, streams.child.receive_value<HandleBytes>());
    pause();
  });
  HandleBytes handle{};
  Object listener = open_listener(first_, handle);
  streams.parent.send_value(handle);
  const Object receiver = accept_sender(std::move(listener));
  unsetenv("SPRAY_TIMEOUT_MS");
  const Link link = connect_ranks(first_, second_);
  std::vector<std::byte> buffer(1000);
  void* neighbor_receive = post_receive(receiver, buffer);
  void* last_receive = post_receive(link.receiver, {});
  child.kill_process();

  EXPECT_THAT(wait_for_remote_error(last_receive), HasSubstr("the peer is rank 7"));
  EXPECT_THAT(wait_for_remote_error(neighbor_receive), HasSubstr("its peer has ended"));
  EXPECT_THROW(post_send(link.sender, buffer), RunError);
}

TEST_F(NcclPluginTest, AbortedCommunicatorUsesNoBufferAndFailsOnlyItsPeers) {
  constexpr std::size_t kSize = 256 << 20;
  const Ring other_communicator(2);
  for (const bool aborts_sender : {true, false}) {
    const Link link = connect_ranks(first_, second_);
    void* base =
        mmap(nullptr, 2 * kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ASSERT_NE(base, MAP_FAILED);
    const std::span source(static_cast<std::byte*>(base), kSize);
    const std::span destination(source.data() + kSize, kSize);
    const std::array registrations = {register_buffer(link.sender, source),
                                      register_buffer(link.receiver, destination)};
    void* send = post_send(link.sender, source, registrations[0]);
    post_receive(link.receiver, destination, false, registrations[1]);
    // The first receive succeeds if its payload is placed before the sender has closed.
    void* receive = post_receive(link.receiver, {});
    poll_until([&] {  // Until the payload has begun to arrive.
      unsigned char residency = 0;
      return mincore(destination.data(), 1, &residency) == 0 && (residency & 1) != 0;
    });

    check_result(get_functions().deregister_memory(
        (aborts_sender ? link.sender : link.receiver).get(), registrations[aborts_sender ? 0 : 1]));
    ASSERT_EQ(mprotect((aborts_sender ? source : destination).data(), kSize, PROT_NONE), 0);
    wait_for_remote_error(aborts_sender ? receive : send);
    munmap(base, 2 * kSize);
  }
  other_communicator.check_all_reduces();
}

TEST_F(NcclPluginTest, VersionTenTalksToVersionEleven) {
  const auto& plugin = load_plugin<PluginV10>("ncclNetPlugin_v10");
  check_result(plugin.initialize(record_warning, nullptr));
  HandleBytes handle{};
  void* object = nullptr;
  check_result(plugin.listen(0, handle.data(), &object));
  const Link inbound{connect_sender(first_, handle),
                     accept_sender({object, plugin.functions.close_listener})};
  Object listener = open_listener(first_, handle);
  poll_until([&] {
    check_result(plugin.connect(0, nullptr, handle.data(), &object, nullptr));
    return object != nullptr;
  });
  const Link outbound{{object, plugin.functions.close_sender}, accept_sender(std::move(listener))};

  check_transfer(inbound, kRendezvousSize);
  check_transfer(outbound, kRendezvousSize);
}

// Another communicator keeps the process's endpoint open, so the peers get no refusal.
class NcclVersionTenTest : public NcclPluginTest {
 protected:
  void SetUp() override {
    NcclPluginTest::SetUp();
    check_result(plugin_.initialize(record_warning, nullptr));
    other_communicator_.emplace(connect_to(second_));
  }

  Object open_own_listener(HandleBytes& handle) const {
    void* listener = nullptr;
    check_result(plugin_.listen(0, handle.data(), &listener));
    return {listener, plugin_.functions.close_listener};
  }

  [[nodiscard]] Link connect_to(const Object& context) const {
    HandleBytes handle{};
    Object listener = open_listener(context, handle);
    void* sender = nullptr;
    poll_until([&] {
      check_result(plugin_.connect(0, nullptr, handle.data(), &sender, nullptr));
      return sender != nullptr;
    });
    return {{sender, plugin_.functions.close_sender}, accept_sender(std::move(listener))};
  }

  const PluginV10& plugin_ = load_plugin<PluginV10>("ncclNetPlugin_v10");
  std::optional<Link> other_communicator_;
  std::vector<std::byte> buffer_ = generate_bytes(kRendezvousSize, 1);
};

TEST_F(NcclVersionTenTest, IdleSenderFailsItsPeerWhenItCloses) {
  Link link = connect_to(first_);
  void* receive = post_receive(link.receiver, {});
  link.sender.reset();

  EXPECT_THAT(wait_for_remote_error(receive), HasSubstr("has closed its connection"));
  check_transfer(*other_communicator_, kRendezvousSize);
}

TEST_F(NcclVersionTenTest, MessagesOfAClosedSenderAreStillReceived) {
  Link link = connect_to(first_);
  wait_for_requests({post_send(link.sender, std::span(buffer_).first(100))});
  link.sender.reset();
  check_transfer(connect_to(first_), 8);  // It follows the report of the close.

  EXPECT_EQ(wait_for_requests({post_receive(link.receiver, buffer_)}).front(), 100);
  wait_for_remote_error(post_receive(link.receiver, buffer_));
}

TEST_F(NcclVersionTenTest, IdleReceiverFailsItsPeerWhenItCloses) {
  HandleBytes handle{};
  Object listener = open_own_listener(handle);
  Link link{connect_sender(first_, handle), accept_sender(std::move(listener))};
  link.receiver.reset();

  wait_for_remote_error(post_send(link.sender, buffer_));
  check_transfer(*other_communicator_, kRendezvousSize);
}

TEST_F(NcclVersionTenTest, ClosedListenerFailsALaterSender) {
  HandleBytes handle{};
  open_own_listener(handle);
  const Object sender = connect_sender(first_, handle);

  wait_for_remote_error(post_send(sender, buffer_));
  check_transfer(*other_communicator_, kRendezvousSize);
}

TEST_F(NcclPluginTest, SetupWithAnEndedListenerFailsOnlyThatConnect) {
  setenv("SPRAY_TIMEOUT_MS", "2000", 1);
  HandleBytes handle{};
  open_listener(create_context(), handle);
  HandleBytes other_handle{};
  Object other_listener = open_listener(first_, other_handle);
  unsetenv("SPRAY_TIMEOUT_MS");

  EXPECT_THROW(connect_sender(first_, handle), RunError);
  const Object sender = connect_sender(second_, other_handle);
  EXPECT_NE(accept_sender(std::move(other_listener)), nullptr);
}

// No port refuses a check, as behind a firewall.
TEST_F(NcclPluginTest, IdleAbortFailsThePeerWithoutIcmp) {
  const NetworkNamespace network;
  if (!network.is_entered()) {
    GTEST_SKIP() << "needs the permission to create a network namespace";
  }
  ASSERT_TRUE(
      run_command("ip link set lo up && nft add table ip faults && "
                  "nft add chain ip faults input '{ type filter hook input priority 0; }' && "
                  "nft add rule ip faults input ip protocol icmp drop"));
  Link link = connect_ranks(first_, second_);
  check_transfer(link, 8);
  link.sender.reset();
  first_.reset();

  wait_for_remote_error(post_receive(link.receiver, {}));
}

using SlowKnownIssueNcclAbortTest = NcclPluginTest;

// The receiver's last acknowledgement is lost, and its sender keeps asking for it.
TEST_F(SlowKnownIssueNcclAbortTest, IdleAbortEndsInAOneWayOutage) {
  const NetworkNamespace network;
  if (!network.is_entered()) {
    GTEST_SKIP() << "needs the permission to create a network namespace";
  }
  ASSERT_TRUE(
      run_command("ip link set lo up && nft add table ip faults && "
                  "nft add chain ip faults input '{ type filter hook input priority 0; }'"));
  HandleBytes handle{};
  Object listener = open_listener(second_, handle);
  setenv("SPRAY_PORT", "7500", 1);
  Link link{connect_sender(first_, handle), accept_sender(std::move(listener))};
  unsetenv("SPRAY_PORT");
  check_transfer(link, 8);
  ASSERT_TRUE(run_command("nft add rule ip faults input udp dport 7500-7507 drop"));
  post_send(link.sender, {});
  wait_for_requests({post_receive(link.receiver, {})});

  const std::future abort = std::async(std::launch::async, [&] {
    link.receiver.reset();
    second_.reset();
  });

  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(abort.wait_for(std::chrono::seconds{4}), std::future_status::ready), "wait_for");
  EXPECT_TRUE(run_command("nft flush ruleset"));
}

TEST_F(NcclPluginTest, SelectsNoInterfaceWithoutAUsableAddressOfTheFamily) {
  const NetworkNamespace network;
  if (!network.is_entered()) {
    GTEST_SKIP() << "needs the permission to create a network namespace";
  }
  ASSERT_TRUE(
      run_command("ip link set lo up && ip link add ib0 type veth peer name eth0 && "
                  "ip address add 192.0.2.1/24 dev eth0 && ip link set ib0 up && "
                  "ip link set eth0 up"));
  if (!run_command("ip address add fe80::1/64 dev ib0 nodad")) {
    GTEST_SKIP() << "needs IPv6";
  }
  poll_until([] { return run_command("test $(ip link | grep -c 'state UP') = 2"); });

  EXPECT_EQ(select_interface(list_interfaces(""), ""), "eth0");
  EXPECT_EQ(select_interface(list_interfaces("AF_INET6"), ""), "lo");
}

TEST_F(NcclPluginTest, ConnectionsOfASplitCommunicatorOutliveItsParent) {
  const Link link = connect_ranks(first_, second_);
  check_result(get_plugin().finalize(first_.get()));

  check_transfer(link, kRendezvousSize);
  check_transfer(connect_ranks(second_, first_), kRendezvousSize);
}

// Another thread's setenv can free the array that getenv reads.
TEST_F(NcclPluginTest, TransfersDoNotReadTheEnvironment) {
  const Link link = connect_ranks(first_, second_);
  void* page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(page, MAP_FAILED);
  char** const variables = std::exchange(environ, static_cast<char**>(page));
  check_transfer(link, kRendezvousSize);
  environ = variables;
  munmap(page, 1);
}

TEST_F(NcclPluginTest, SumsAreRightWithLossAndADeadPlane) {
  const NetworkNamespace network;
  if (!network.is_entered()) {
    GTEST_SKIP() << "needs the permission to create a network namespace";
  }
  setenv("SPRAY_ADDRESSES", "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4", 1);
  EXPECT_TRUE(
      run_command("ip link set lo mtu 1500 up && ethtool -K lo tx-udp-segmentation off && "
                  "nft add table ip faults && "
                  "nft add chain ip faults input '{ type filter hook input priority 0; }' && "
                  "nft add rule ip faults input numgen random mod 100 '<' 2 counter drop"));
  EXPECT_NO_THROW({
    const Ring ring(4);
    ring.check_all_reduces();
    EXPECT_TRUE(run_command("nft add rule ip faults input ip daddr 127.0.0.3 counter drop"));
    ring.check_all_reduces();
  });
  EXPECT_FALSE(run_command("nft list table ip faults | grep 'packets 0 '"));
}

TEST_F(NcclPluginTest, SumsAreRightOnASimulatedClusterUntilItEnds) {
  test::ServeProcess cluster("", {"--workers=1"});
  setenv("SPRAY_CLUSTER", cluster.get_address().c_str(), 1);
  const Ring ring(3);
  std::ignore =
      cluster.run_command("inject", {"target=plane", "plane=1", "kind=down", "silent=true"});
  ring.check_all_reduces();
  EXPECT_THAT(cluster.run_command("status"), HasSubstr("attached clients: 3"));

  void* receive = post_receive(ring.links[0].receiver, {});
  cluster.kill_process();
  wait_for_remote_error(receive);
}

}  // namespace
}  // namespace spray::nccl
