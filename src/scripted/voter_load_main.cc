// Measures the load of the voters of a large cluster in three zones, in virtual
// time. Usage: twinwarp_voter_load NODE_COUNT LP_COUNT CODE_SLOWDOWN PHASE...
// The environment variable GATEWAY_COUNT replaces one gateway for each node,
// and MEMBER_CODE_SLOWDOWN gives the other nodes a finite core too. See
// VoterLoad::run_phase for the phases, and journal/voter-load.md.

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <string>
#include <vector>

#include "scripted/voter_load.h"

namespace twinwarp::scripted {
namespace {

void print_usage(const char* role, NodeIndex node,
                 const ProcessorModel::Usage& usage, Duration duration) {
  fmt::print(
      "  {}={} cpu={}% code_ms={} max_task_ms={} packets={} kB={} "
      "handshakes={}",
      role, node, 100 * usage.cpu_time / duration,
      usage.code_time / kMillisecond, usage.max_task_time / kMillisecond,
      usage.packet_count, usage.byte_count / 1000, usage.handshake_count);
  for (const auto& [type, count] : usage.frame_counts)
    fmt::print(" {}={}", find_frame_type_name(type), count);
  fmt::print("\n");
}

void print_member_usages(const VoterLoad::Result& result) {
  std::vector<NodeIndex> nodes;
  for (const auto& [node, usage] : result.member_usages) nodes.push_back(node);
  if (nodes.empty()) return;
  std::ranges::sort(nodes, {}, [&](NodeIndex node) {
    return result.member_usages.at(node).cpu_time;
  });
  for (const auto& [role, node] : {std::pair("busiest", nodes.back()),
                                   {"median", nodes[nodes.size() / 2]}})
    print_usage(role, node, result.member_usages.at(node), result.duration);
}

std::optional<double> read_variable(const char* name) {
  const char* const text = std::getenv(name);
  return text == nullptr ? std::nullopt : std::optional(std::stod(text));
}

void run_phases(const std::vector<std::string>& arguments) {
  VoterLoad load(
      std::stoul(arguments.at(0)), std::stoul(arguments.at(1)),
      std::stod(arguments.at(2)), read_variable("MEMBER_CODE_SLOWDOWN"),
      static_cast<std::size_t>(read_variable("GATEWAY_COUNT").value_or(0)));
  for (std::size_t index = 3; index < arguments.size(); ++index) {
    const VoterLoad::Result result = load.run_phase(arguments[index]);
    fmt::print(
        "{}: ms={} is_recovered={} max_lag_ms={} epochs={} failures={}\n",
        arguments[index], result.duration / kMillisecond, result.is_recovered,
        result.max_lag / kMillisecond, result.epoch_count,
        result.failed_request_count);
    for (const auto& [voter, usage] : result.usages)
      print_usage("voter", voter, usage, result.duration);
    print_member_usages(result);
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace twinwarp::scripted

int main(int count, char** arguments) {
  twinwarp::scripted::run_phases({arguments + 1, arguments + count});
}
