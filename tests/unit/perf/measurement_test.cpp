#include <gmock/gmock.h>

#include <future>

#include "host/perf/server.hpp"
#include "host/perf/statistics.hpp"
#include "support/deadline.hpp"

namespace spray::perf {
namespace {

using namespace std::chrono_literals;

TEST(StatisticsTest, TakesPeakOverWholeIntervals) {
  BandwidthMeter meter(1s, 10);
  meter.record_writes(9, 1s + 1ns);
  meter.record_writes(1, 3s);
  meter.record_writes(10, 4s);
  meter.record_writes(4, 7s);

  EXPECT_THAT(meter.compute_bandwidth(), testing::FieldsAre(24, 10.0, 4.0));
}

TEST(StatisticsTest, ReportsHalfOfRoundTrip) {
  EXPECT_THAT(compute_latency({18us, 2us, 18us, 2us}),
              testing::FieldsAre(4, 1.0, 9.0, 1.0, 5.0, 4.0, 9.0, 9.0));
}

TEST(VerificationTest, ServerRejectsOneWrongByte) {
  const test::Deadline deadline;
  TcpListener listener("127.0.0.1", "0");
  TcpStream control = TcpStream::connect_to("127.0.0.1", std::to_string(listener.get_port()), 0s);
  auto server = std::async(std::launch::async, [&] {
    Session session(listener.accept_stream(), {});
    serve_client(session);
  });
  Session session(std::move(control), {});
  const Step step{StepKind::kVerifiedBandwidth, 2, 1001};
  session.get_control().send_value(step);
  session.begin_step(step);
  fill_pattern(session.get_source(0), 0);
  fill_pattern(session.get_source(1), 1);
  session.get_source(1).back() ^= std::byte{1};
  session.post_writes(std::array{session.make_write(0, true), session.make_write(1, true)});

  EXPECT_THAT([&] { server.get(); }, testing::ThrowsMessage<RunError>(testing::HasSubstr(
                                         "write 1 of 1001 bytes arrived with wrong content")));
}

}  // namespace
}  // namespace spray::perf
