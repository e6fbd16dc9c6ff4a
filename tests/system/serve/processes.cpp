#include "system/serve/processes.hpp"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <iterator>
#include <thread>

#include "base/error.hpp"
#include "net/socket/file_descriptor.hpp"

namespace spray::test {
namespace {

// Starts `process`, and returns the first bytes that it writes to standard output.
std::string read_first_output(std::optional<ChildProcess>& process,
                              const std::function<void()>& run_child) {
  std::array<int, 2> descriptors{};
  check_system_call(pipe(descriptors.data()), "pipe");
  const FileDescriptor read_end(descriptors[0], "pipe");
  {
    const FileDescriptor write_end(descriptors[1], "pipe");
    process.emplace([&] {
      dup2(write_end.get_value(), STDOUT_FILENO);
      run_child();
    });
  }
  std::string output(1024, '\0');
  output.resize(
      check_system_call(read(read_end.get_value(), output.data(), output.size()), "read"));
  return output;
}

// The alarm survives execv, and ends the program.
std::string start_program(std::optional<ChildProcess>& process,
                          std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& argument) { return argument.data(); });
  return read_first_output(process, [&] {
    alarm(4 * kTestTimeout.count());
    execv(pointers.front(), pointers.data());
  });
}

}  // namespace

void wait_until(const std::function<bool()>& is_finished) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!is_finished()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error("the condition is still false after kTestTimeout");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
}

std::uint64_t read_peak_rss_size(pid_t process_id) {
  std::ifstream file(fmt::format("/proc/{}/status", process_id));
  for (std::string word; file >> word && word != "VmHWM:";) {
  }
  std::uint64_t size = 0;
  SPRAY_CHECK(static_cast<bool>(file >> size));
  return size << 10;
}

TcpStream connect_with_receive_timeout(const TcpListener& listener) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(listener.get_port());
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  check_system_call(
      connect(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "connect");
  const timeval timeout{.tv_sec = kTestTimeout.count(), .tv_usec = 0};
  check_system_call(
      setsockopt(descriptor.get_value(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)),
      "setsockopt");
  return TcpStream(std::move(descriptor));
}

ChildProcess::ChildProcess(const std::function<void()>& run_child)
    : id_(check_system_call(fork(), "fork")) {
  if (id_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      run_child();
    } catch (const std::exception& error) {
      fmt::print(stderr, "child process: {}\n", error.what());
    }
    _exit(EXIT_FAILURE);
  }
}

void ChildProcess::kill_process() {
  if (id_ != 0) {
    kill(id_, SIGKILL);
    waitpid(std::exchange(id_, 0), nullptr, 0);
  }
}

void ChildProcess::pause_process() const {
  kill(id_, SIGSTOP);
  waitpid(id_, nullptr, WUNTRACED);
}

void ChildProcess::resume_process() const { kill(id_, SIGCONT); }

ServeProcess::ServeProcess(const std::string& scenario_text, std::vector<std::string> arguments) {
  const std::filesystem::path scenario_path = directory_.write_file(
      "job.toml",
      "[fabric]\nhosts = 8\nnics_per_host = 2\nplanes = 2\nnics_per_leaf = 4\n" + scenario_text);
  arguments.insert(arguments.begin(), {SPRAY_PROGRAM, "serve", scenario_path, "--threads=1",
                                       "--output", directory_.get_path() / "results"});
  const std::string line = start_program(process_, std::move(arguments));
  constexpr std::string_view kPrefix = "SPRAY_CLUSTER=";
  SPRAY_CHECK(line.starts_with(kPrefix) && line.ends_with('\n'));
  address_ = line.substr(kPrefix.size(), line.size() - kPrefix.size() - 1);
}

spray_options ServeProcess::make_options(const char* nic) const {
  spray_options options{};
  options.cluster = address_.c_str();
  options.nic = nic;
  return options;
}

pid_t ServeProcess::get_worker_id(std::size_t index) const {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/children", process_->get_id()));
  const std::vector<pid_t> worker_ids{std::istream_iterator<pid_t>(file), {}};
  return worker_ids.at(index);
}

void ServeProcess::signal_worker(std::size_t index, int signal_number) const {
  check_system_call(kill(get_worker_id(index), signal_number), "kill");
}

void ServeProcess::pause_worker(std::size_t index) const {
  signal_worker(index, SIGSTOP);
  wait_until([path = fmt::format("/proc/{}/stat", get_worker_id(index))] {
    std::string line;
    std::getline(std::ifstream(path), line);
    return line.find(") T ") != std::string::npos;
  });
}

std::string ServeProcess::run_command(const std::string& command,
                                      std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), {SPRAY_PROGRAM, command, address_});
  std::optional<ChildProcess> process;
  return start_program(process, std::move(arguments));
}

ReceiverProcess::ReceiverProcess(const spray_options& options, std::size_t memory_size)
    : memory(static_cast<std::byte*>(mmap(nullptr, memory_size, PROT_READ | PROT_WRITE,
                                          MAP_SHARED | MAP_ANONYMOUS, -1, 0)),
             memory_size) {
  const std::string output = read_first_output(process, [&] {
    Endpoint endpoint(options);
    const Region region = endpoint.register_memory(memory, kKey);
    address = endpoint.get_address();
    check_system_call(write(STDOUT_FILENO, &address, sizeof(address)), "write");
    while (true) {
      pause();
    }
  });
  SPRAY_CHECK(output.size() == sizeof(address));
  std::ranges::copy(output, std::begin(address.bytes));
}

ReceiverProcess::~ReceiverProcess() {
  process.reset();
  munmap(memory.data(), memory.size());
}

}  // namespace spray::test
