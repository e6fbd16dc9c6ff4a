#include <fmt/core.h>

#include <future>

#include "base/error.hpp"
#include "base/terminal.hpp"
#include "cli/command.hpp"
#include "host/perf/server.hpp"
#include "host/perf/tables.hpp"
#include "net/channel/address.hpp"
#include "scenario/quantity.hpp"

namespace spray::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kConnectRetryTime = 10s;

class PerfCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return {
        {"TEST", &test_, "", "bandwidth (default) or latency"},
        {"--listen", &listen_address_, "HOST:PORT",
         "Be the server of one client, which sets the test"},
        {"--connect", &server_address_, "HOST:PORT", "Be the client (default: run both ends here)"},
        {"--size", &sizes_, "SIZE", "Bytes of a write; repeatable (default: 64 B to 64 MiB)"},
        {"--duration", &duration_, "TIME", "Wall-clock time for each size (default: 500ms)"},
        {.name = "--iterations",
         .target = &iteration_count_,
         .value_name = "N",
         .help = "Writes for each size, in place of --duration",
         .min = 1},
        {.name = "--depth",
         .target = &posting_.depth,
         .value_name = "N",
         .help = "Most outstanding writes of the bandwidth test (default: 512)",
         .min = 1,
         .max = perf::kMaxDepth},
        {.name = "--batch",
         .target = &posting_.batch_size,
         .value_name = "N",
         .help = "Most writes in one call, for libspray and TCP alike (default: 256)",
         .min = 1,
         .max = perf::kMaxDepth},
        {"--verify", &verifies_bytes_, "", "Check every byte of the bandwidth test"},
        {"--tcp", &compares_tcp_, "", "Also measure kernel TCP, on the control connection"},
        {"--addresses", &local_addresses_, "LIST",
         "Local IP addresses or interfaces of the planes (default: the control connection's)"},
        {"--cluster", &cluster_address_, "HOST:PORT", "Attach to `spray serve` in place of UDP"}};
  }

  ExitStatus execute() override {
    const perf::TableOptions table = make_table_options();
    try {
      if (!listen_address_.empty()) {
        const auto [host, port] = cluster::parse_address(listen_address_, "--listen");
        TcpListener listener(host, std::to_string(port));
        print_output("Waiting for a client on port {} of {}\n", listener.get_port(), host);
        flush_standard_output();
        run_server(listener.accept_stream());
      } else if (!server_address_.empty()) {
        const auto [host, port] = cluster::parse_address(server_address_, "--connect");
        run_client(TcpStream::connect_to(host, std::to_string(port), kConnectRetryTime), table);
      } else {
        run_both_ends(table);
      }
    } catch (const perf::WriteError& error) {
      print_error("spray: {}\n", error.what());
      return ExitStatus::kWriteFailed;
    } catch (const Error& error) {
      if (error.get_result() == SPRAY_ERROR_INVALID_ARGUMENT) {
        throw InputError(error.what());
      }
      throw;
    }
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] perf::TableOptions make_table_options() const {
    if (test_ != "bandwidth" && test_ != "latency") {
      throw InputError(fmt::format("TEST is '{}'; expected bandwidth or latency", test_));
    }
    if (!listen_address_.empty() && !server_address_.empty()) {
      throw InputError("--listen and --connect exclude each other");
    }
    if (verifies_bytes_ && test_ == "latency") {
      throw InputError("--verify applies to the bandwidth test only");
    }
    const auto duration = std::chrono::ceil<std::chrono::nanoseconds>(
        parse_option_value("--duration", duration_, parse_duration));
    return {make_sizes(), {duration, iteration_count_}, posting_, verifies_bytes_, compares_tcp_};
  }

  [[nodiscard]] std::vector<std::uint64_t> make_sizes() const {
    std::vector<std::uint64_t> sizes;
    for (const std::string& text : sizes_) {
      sizes.push_back(parse_option_value("--size", text, parse_size));
      if (sizes.back() == 0 || sizes.back() > perf::kMaxWriteSize) {
        throw_option_error("--size", text, "expected 1 B to " + format_size(perf::kMaxWriteSize));
      }
    }
    for (std::uint64_t size = 64; sizes_.empty() && size <= 64 << 20; size *= 4) {
      sizes.push_back(size);
    }
    return sizes;
  }

  [[nodiscard]] spray_options make_endpoint_options() const {
    spray_options options{};
    options.cluster = cluster_address_.c_str();
    options.addresses = local_addresses_.c_str();
    return options;
  }

  void run_server(TcpStream control) const {
    perf::Session session(std::move(control), make_endpoint_options());
    perf::serve_client(session);
  }

  void run_client(TcpStream control, const perf::TableOptions& table) const {
    perf::Session session(std::move(control), make_endpoint_options());
    (test_ == "latency" ? perf::print_latency_table : perf::print_bandwidth_table)(session, table,
                                                                                   stdout);
    perf::end_session(session);
  }

  void run_both_ends(const perf::TableOptions& table) const {
    constexpr const char* kHost = "127.0.0.1";
    TcpListener listener(kHost, "0");
    TcpStream control = TcpStream::connect_to(kHost, std::to_string(listener.get_port()), 0s);
    auto server =
        std::async(std::launch::async, &PerfCommand::run_server, this, listener.accept_stream());
    try {
      run_client(std::move(control), table);
    } catch (const std::exception&) {
      // The server's error is the cause, unless it only reports that the client has gone.
      try {
        server.get();
      } catch (const EndOfStreamError&) {  // NOLINT(bugprone-empty-catch)
      }
      throw;
    }
    server.get();
  }

  std::string test_ = "bandwidth";
  std::string listen_address_;
  std::string server_address_;
  std::vector<std::string> sizes_;
  std::string duration_ = "500ms";
  std::optional<std::uint64_t> iteration_count_;
  perf::Posting posting_{.depth = 512, .batch_size = 256};
  bool verifies_bytes_ = false;
  bool compares_tcp_ = false;
  std::string local_addresses_;
  std::string cluster_address_;
};

const CommandRegistration<PerfCommand> kPerfRegistration{
    {.name = "perf",
     .summary = "Measure the bandwidth or latency of writes, over UDP or a simulated cluster",
     .examples = "spray perf bandwidth --tcp\n"
                 "spray perf --listen 192.0.2.1:7471\n"
                 "spray perf latency --connect 192.0.2.1:7471 --size 64"}};

}  // namespace
}  // namespace spray::cli
