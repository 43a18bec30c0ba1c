#include "scripted/reference_load.h"

#include <algorithm>
#include <utility>

#include "placement/placement.h"

namespace twinwarp::scripted {
namespace {

constexpr Duration kFlushInterval = 100 * kMillisecond;
constexpr Duration kAllowance = 45 * kMillisecond;
constexpr Duration kStandbyDelay = 25 * kMillisecond;
constexpr Duration kReadInterval = 10 * kMillisecond;
constexpr std::size_t kReadNodeCount = 8;
// One of this many flushes has a reading that breaks the previous watermark.
constexpr std::uint64_t kLateFlushPeriod = 13;

}  // namespace

ReferenceLoad::ReferenceLoad(ScriptedCluster& cluster,
                             std::size_t gateway_count)
    : cluster_(cluster),
      configuration_(cluster.get_service(0).get_configuration()),
      endpoints_(cluster.list_nodes().size()),
      gateways_(gateway_count == 0 ? endpoints_.size() : gateway_count) {}

LpIndex ReferenceLoad::get_first_lp(std::size_t index) const {
  return index * configuration_.lps_size() / gateways_.size();
}

NodeIndex ReferenceLoad::find_gateway_node(std::size_t index) const {
  return get_primary(configuration_, get_first_lp(index + 1) - 1);
}

void ReferenceLoad::run_step() {
  const Time now = cluster_.get_time();
  const auto count = static_cast<NodeIndex>(endpoints_.size());
  for (NodeIndex index = 0; index < gateways_.size(); ++index) {
    if (gateways_[index].is_stopped) continue;
    if (now % kFlushInterval / kMillisecond ==
        index * kFlushInterval / kMillisecond / std::ssize(gateways_)) {
      flush_gateway(index);
    }
    if (now >= gateways_[index].attempt_time) send_batch(index);
  }
  if (now % kReadInterval == 0) {
    read_commit_point(now / kReadInterval % kReadNodeCount * count /
                      kReadNodeCount);
  }
  for (NodeIndex node = 0; node < count; ++node) {
    const Machine& machine = cluster_.get_machine(node);
    if (machine.is_paused) continue;
    for (const Request& request :
         std::exchange(endpoints_[node].requests, {})) {
      if (endpoints_[node].is_reachable && machine.twin)
        request(cluster_.get_service(node));
    }
  }
  cluster_.run_for(kMillisecond);
}

void ReferenceLoad::flush_gateway(NodeIndex index) {
  const Time now = cluster_.get_time();
  Gateway& gateway = gateways_[index];
  gateway.batch.source = std::to_string(index);
  gateway.batch.watermark = now - kAllowance;
  for (LpIndex lp = get_first_lp(index); lp < get_first_lp(index + 1); ++lp)
    gateway.batch.readings.push_back({now, lp});
  if (++flush_count_ % kLateFlushPeriod == 0) {
    gateway.batch.readings.push_back(
        {now - kFlushInterval - kAllowance - 15 * kMillisecond,
         get_first_lp(index)});
  }
  gateway.attempt_count = 0;
  gateway.attempt_time = now;
}

// The first attempt goes to the primary, and the second to its standby.
void ReferenceLoad::send_batch(NodeIndex index) {
  Gateway& gateway = gateways_[index];
  const auto& replicas =
      get_replicas(configuration_, gateway.batch.readings.back().sensor);
  const NodeIndex node = replicas[gateway.attempt_count];
  const Time now = cluster_.get_time();
  gateway.attempt_time =
      gateway.attempt_count++ == 0 ? now + kStandbyDelay : kMaxTime;
  endpoints_[node].requests.emplace_back(
      [this, &gateway, batch = gateway.batch](TwinService& service) {
        service.submit_readings(batch, [this, &gateway, &service,
                                        batch](const auto& result) {
          if (!result.ok()) return;
          if (service.get_configuration().epoch() > configuration_.epoch())
            configuration_ = service.get_configuration();
          std::erase_if(gateway.batch.readings, [&](const Reading& reading) {
            return std::ranges::count(batch.readings, reading) > 0;
          });
          if (gateway.batch.readings.empty()) gateway.attempt_time = kMaxTime;
        });
      });
}

void ReferenceLoad::read_commit_point(NodeIndex node) {
  endpoints_[node].requests.emplace_back([this](TwinService& service) {
    service.get_commit_point([this](const absl::StatusOr<Time>& time) {
      if (time.ok()) commit_point_ = std::max(commit_point_, *time);
    });
  });
}

}  // namespace twinwarp::scripted
