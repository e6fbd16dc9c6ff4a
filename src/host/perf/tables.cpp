#include "host/perf/tables.hpp"

#include <fmt/core.h>

namespace spray::perf {
namespace {

constexpr double kMebibyte = 1 << 20;

// Prints the rows that `format_row` measures, between `heading` and the endpoint's counters.
template <typename FormatRow>
void print_table(Session& session, const TableOptions& options, std::FILE* output,
                 const std::string& heading, FormatRow format_row) {
  const std::string rule(heading.size(), '-');
  fmt::print(output, "{0}\n{1}\n", rule, heading);
  for (const std::uint64_t size : options.sizes) {
    fmt::print(output, "{}\n", format_row(size));
    std::fflush(output);
  }
  const spray_counters counters = session.get_endpoint().get_counters();
  fmt::print(output, "{}\n {} data packets, {} retransmitted, {} control packets.{}\n", rule,
             counters.data_packets, counters.retransmitted_packets, counters.control_packets,
             options.verifies_bytes ? " The receiver verified every byte." : "");
}

}  // namespace

void print_bandwidth_table(Session& session, const TableOptions& options, std::FILE* output) {
  std::string heading =
      " #bytes      #iterations   BW peak[MiB/sec]   BW average[MiB/sec]   MsgRate[Mpps]";
  heading += options.compares_tcp ? "   TCP average[MiB/sec]   spray/TCP" : "";
  const StepKind kind =
      options.verifies_bytes ? StepKind::kVerifiedBandwidth : StepKind::kBandwidth;
  print_table(session, options, output, heading, [&](std::uint64_t size) {
    const double mebibytes = static_cast<double>(size) / kMebibyte;
    const Bandwidth result = measure_bandwidth(session, kind, size, options.posting, options.limit);
    std::string row = fmt::format(" {:<11} {:<11} {:>18.2f} {:>21.2f} {:>15.6f}", size,
                                  result.write_count, result.peak_rate * mebibytes,
                                  result.average_rate * mebibytes, result.average_rate / 1e6);
    if (options.compares_tcp) {
      const Bandwidth tcp =
          measure_bandwidth(session, StepKind::kTcpBandwidth, size, options.posting, options.limit);
      row += fmt::format(" {:>22.2f} {:>11.2f}", tcp.average_rate * mebibytes,
                         result.average_rate / tcp.average_rate);
    }
    return row;
  });
}

void print_latency_table(Session& session, const TableOptions& options, std::FILE* output) {
  std::string heading =
      " #bytes      #iterations  t_min[usec]  t_max[usec]  t_typical[usec]  t_avg[usec]"
      "  t_stdev[usec]  99%[usec]  99.9%[usec]";
  heading += options.compares_tcp ? "  TCP t_typical[usec]  TCP 99%[usec]" : "";
  print_table(session, options, output, heading, [&](std::uint64_t size) {
    const Latency result = measure_latency(session, StepKind::kLatency, size, options.limit);
    std::string row = fmt::format(
        " {:<11} {:<11} {:>12.2f} {:>12.2f} {:>16.2f} {:>12.2f} {:>14.2f} {:>10.2f} {:>12.2f}",
        size, result.sample_count, result.minimum, result.maximum, result.median, result.mean,
        result.standard_deviation, result.percentile_99, result.percentile_99_9);
    if (options.compares_tcp) {
      const Latency tcp = measure_latency(session, StepKind::kTcpLatency, size, options.limit);
      row += fmt::format(" {:>20.2f} {:>14.2f}", tcp.median, tcp.percentile_99);
    }
    return row;
  });
}

}  // namespace spray::perf
