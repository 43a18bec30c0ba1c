// Measures the load of the voters of a large cluster in three zones, in virtual
// time. Usage: twinwarp_voter_load NODE_COUNT LP_COUNT CODE_SLOWDOWN PHASE...
// See VoterLoad::run_phase for the phases, and journal/voter-load.md.

#include <fmt/format.h>

#include <string>
#include <vector>

#include "scripted/voter_load.h"

namespace twinwarp::scripted {
namespace {

void print_usage(NodeIndex voter, const ProcessorModel::Usage& usage,
                 Duration duration) {
  fmt::print("  voter={} cpu={}% packets={} kB={} handshakes={}", voter,
             100 * usage.cpu_time / duration, usage.packet_count,
             usage.byte_count / 1000, usage.handshake_count);
  for (const auto& [type, count] : usage.frame_counts)
    fmt::print(" {}={}", find_frame_type_name(type), count);
  fmt::print("\n");
}

void run_phases(const std::vector<std::string>& arguments) {
  VoterLoad load(std::stoul(arguments.at(0)), std::stoul(arguments.at(1)),
                 std::stod(arguments.at(2)));
  for (std::size_t index = 3; index < arguments.size(); ++index) {
    const VoterLoad::Result result = load.run_phase(arguments[index]);
    fmt::print(
        "{}: ms={} is_recovered={} max_lag_ms={} epochs={} failures={}\n",
        arguments[index], result.duration / kMillisecond, result.is_recovered,
        result.max_lag / kMillisecond, result.epoch_count,
        result.failed_request_count);
    for (const auto& [voter, usage] : result.usages)
      print_usage(voter, usage, result.duration);
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace twinwarp::scripted

int main(int count, char** arguments) {
  twinwarp::scripted::run_phases({arguments + 1, arguments + count});
}
