#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <future>

#include "cluster/coordinator/coordinator.hpp"
#include "fuzz/scenario_generator.hpp"
#include "support/deadline.hpp"
#include "support/temporary_directory.hpp"

namespace spray::cluster {
namespace {

constexpr std::array kComparedFileNames{"writes.csv", "throughput.csv"};

// Workers are threads here, with the same sockets and code as worker processes.
CoordinatorResult run_on_workers(const engine::Model& model,
                                 const test::TemporaryDirectory& directory,
                                 std::uint32_t worker_count, RoutingMode routing_mode) {
  const test::Deadline deadline;
  CoordinatorOptions options;
  options.output_directory = directory.get_path();
  // The socket keeps the port from other programs; the coordinator binds it too, with SO_REUSEADDR.
  asio::io_context context;
  asio::ip::tcp::socket port_holder(context, asio::ip::tcp::v4());
  port_holder.set_option(asio::socket_base::reuse_address(true));
  port_holder.bind({asio::ip::address_v4::loopback(), 0});
  options.listen_address = Address{"127.0.0.1", port_holder.local_endpoint().port()};
  options.expected_worker_count = worker_count;
  options.plan_policy.routing_mode = routing_mode;
  options.plan_policy.pipelining_mode =
      worker_count == 5 ? PipeliningMode::kOn : PipeliningMode::kAuto;
  options.checkpoint_interval = Milliseconds{1};
  std::vector<std::future<void>> workers;
  for (std::uint32_t index = 0; index < worker_count; ++index) {
    WorkerOptions worker_options;
    worker_options.coordinator_addresses = {*options.listen_address};
    worker_options.thread_count = 1 + index % 2;
    worker_options.state_directory = directory.get_path() / std::to_string(index);
    workers.push_back(std::async(std::launch::async, run_worker, worker_options));
  }
  CoordinatorResult result = run_coordinator(model, options);
  for (std::future<void>& worker : workers) {
    worker.get();
  }
  return result;
}

std::string find_digest(const test::TemporaryDirectory& directory) {
  const std::string summary = directory.read_file("summary.json");
  const std::size_t start = summary.find("\"digest\"");
  return summary.substr(start, summary.find(',', start) - start);
}

class WorkerDigestTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(WorkerDigestTest, OneTwoAndFiveWorkersGiveTheResultsOfOneProcess) {
  const engine::Model model(fuzz::generate_scenario(GetParam()));
  const test::TemporaryDirectory expected;
  report::OutputWriter writer(model.scenario, expected.get_path());
  engine::RunOptions options;
  options.handle_result = [&](metrics::ResultChunk chunk) { writer.add_chunk(std::move(chunk)); };
  engine::run_simulation(model, options);
  writer.write_summary(report::RunStatus::kFinished, {});

  for (const std::uint32_t worker_count : {1, 2, 5}) {
    SCOPED_TRACE(worker_count);
    const test::TemporaryDirectory actual;
    const CoordinatorResult result =
        run_on_workers(model, actual, worker_count,
                       std::array{RoutingMode::kDirect, RoutingMode::kCube,
                                  RoutingMode::kDragonfly}[GetParam() % 3]);
    EXPECT_EQ(result.failed_write_count, writer.get_failed_write_count());
    EXPECT_EQ(find_digest(actual), find_digest(expected));
    for (const char* name : kComparedFileNames) {
      EXPECT_TRUE(actual.read_file(name) == expected.read_file(name)) << name;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, WorkerDigestTest, ::testing::Range<std::uint64_t>(1, 25));
INSTANTIATE_TEST_SUITE_P(Pods, WorkerDigestTest,
                         ::testing::Range(fuzz::kFirstTieredSeed, fuzz::kFirstTieredSeed + 6));

}  // namespace
}  // namespace spray::cluster
