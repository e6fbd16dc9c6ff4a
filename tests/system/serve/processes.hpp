#pragma once

#include <sys/types.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "net/socket/tcp_stream.hpp"
#include "support/api_host.hpp"
#include "support/temporary_directory.hpp"

namespace spray::test {

// Throws if `is_finished` stays false for kTestTimeout.
void wait_until(const std::function<bool()>& is_finished);

// The largest resident size that the process has had.
std::uint64_t read_peak_rss_size(pid_t process_id);

// A forked process, which is killed on destruction or with its parent.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<void()>& run_child);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() { kill_process(); }

  // These return when the signal has taken effect.
  void kill_process();
  void pause_process() const;
  void resume_process() const;

  [[nodiscard]] pid_t get_id() const { return id_; }

 private:
  pid_t id_;
};

// Connects to `listener` on 127.0.0.1. A receive throws after kTestTimeout without a byte.
TcpStream connect_with_receive_timeout(const TcpListener& listener);

// The two ends of a connection between the test and a process that it forks.
struct ControlStreams {
  TcpListener listener{"127.0.0.1", "0"};
  TcpStream parent = connect_with_receive_timeout(listener);
  TcpStream child = listener.accept_stream();
};

// `spray serve` on loopback, with 16 NICs on 4 leaves and one thread for each worker. It ends
// after 4 * kTestTimeout, which also ends every libspray call that has no deadline of its own.
class ServeProcess {
 public:
  // `scenario_text` continues the [fabric] table.
  explicit ServeProcess(const std::string& scenario_text = "",
                        std::vector<std::string> arguments = {"--workers=2"});

  // `nic` must outlive the result.
  [[nodiscard]] spray_options make_options(const char* nic = nullptr) const;
  [[nodiscard]] const std::string& get_address() const { return address_; }

  // `index` counts the workers that have not been reaped.
  void signal_worker(std::size_t index, int signal_number) const;
  // Returns when the signal has taken effect.
  void pause_worker(std::size_t index) const;
  void pause_process() const { process_->pause_process(); }
  void resume_process() const { process_->resume_process(); }
  void kill_process() { process_->kill_process(); }
  [[nodiscard]] pid_t get_process_id() const { return process_->get_id(); }
  [[nodiscard]] pid_t get_worker_id(std::size_t index) const;

  // Runs `spray COMMAND ADDRESS ARGUMENTS`, and returns the start of its output.
  [[nodiscard]] std::string run_command(const std::string& command,
                                        std::vector<std::string> arguments = {}) const;

 private:
  TemporaryDirectory directory_;
  std::optional<ChildProcess> process_;
  std::string address_;
};

// A client in another process. Its region is shared memory, so that it can be read afterwards.
// Create it before the test's first endpoint.
class ReceiverProcess {
 public:
  static constexpr spray_key kKey = 0x5eed;

  ReceiverProcess(const spray_options& options, std::size_t memory_size);
  ReceiverProcess(const ReceiverProcess&) = delete;
  ReceiverProcess& operator=(const ReceiverProcess&) = delete;
  ~ReceiverProcess();

  std::span<std::byte> memory;
  spray_address address{};
  std::optional<ChildProcess> process;
};

}  // namespace spray::test
