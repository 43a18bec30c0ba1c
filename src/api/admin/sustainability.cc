#include "api/admin/sustainability.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "base/record_codec.h"
#include "cluster/timeouts.h"
#include "plant/definition/event_rate.h"
#include "plant/definition/parameters.h"
#include "plant/definition/sensors.h"
#include "plant/orders/order_limit.h"
#include "plant/state/records.h"

namespace twinwarp {
namespace {

constexpr const char* kOverridesFunction = "parameter_overrides";
constexpr const char* kPendingChangesFunction = "pending_changes";
constexpr int kMaxRateCheckCount = 100;

// Of an object with changes, or of a source with a large plan of orders.
struct ObjectOverride {
  ObjectIndex object = 0;
  std::uint32_t is_removed = 0;
  std::uint64_t planned_order_count = 0;
  plant::Parameters parameters;
};

std::string list_overrides(const PlantVersion& version,
                           const Snapshot& snapshot,
                           std::string_view /*argument*/) {
  std::string records;
  // The states of model version 1 have another layout.
  if (!version.has_gates()) return records;
  for (const ObjectState& entry : snapshot.objects) {
    const plant::ObjectDefinition& object =
        version.get_definition().objects[entry.object];
    const plant::StateView state(entry.bytes);
    const plant::Core& core = state.get_core();
    const std::uint32_t order_count =
        plant::has_orders(state)
            ? state.copy_record<plant::OrderTableRecord>().planned_count
            : 0;
    if ((!core.has_condition(plant::kHasOverrides | plant::kIsRemoved) &&
         order_count <= plant::kMaxOrdersPerRequest) ||
        !object.is_declared()) {
      continue;
    }
    const auto* const record = state.find_record<plant::OverrideRecord>();
    append_record(
        records,
        ObjectOverride{
            entry.object, core.has_condition(plant::kIsRemoved), order_count,
            record != nullptr ? record->parameters : object.parameters});
  }
  return records;
}

// Returns `own_changes` and the pending ones, in the order of their effect.
std::vector<Reading> merge_pending_changes(const LiveParameters& live,
                                           const plant::PlantDefinition& plant,
                                           std::span<const Reading> own_changes,
                                           bool includes_announced) {
  std::vector<Reading> changes(own_changes.begin(), own_changes.end());
  const auto add_changes = [&](std::string_view bytes) {
    std::ranges::copy_if(decode_array<Reading>(bytes),
                         std::back_inserter(changes),
                         [&](const Reading& change) {
                           return change.time > live.time &&
                                  plant::has_sensor(plant, change.sensor);
                         });
  };
  for (const std::vector<std::string>& results : live.pending_changes) {
    for (std::string_view bytes : results) {
      if (bytes.empty()) continue;
      consume_record<std::size_t>(bytes);
      add_changes(consume_sized_bytes(bytes));
      if (includes_announced) add_changes(bytes);
    }
  }
  std::ranges::sort(changes, ReadingOrder());
  // A repeated request is applied once.
  changes.erase(std::unique(changes.begin(), changes.end()), changes.end());
  return changes;
}

bool has_announced_edit(const LiveParameters& live) {
  return std::ranges::any_of(live.pending_changes, [](const auto& results) {
    return std::ranges::any_of(results, [](std::string_view bytes) {
      return !bytes.empty() && consume_record<std::size_t>(bytes) > 0;
    });
  });
}

// Fails if a source would become too fast for the orders that it has accepted.
absl::Status check_order_rates(const LiveParameters& live,
                               const plant::PlantDefinition& plant,
                               const plant::ParameterOverrides& overrides) {
  auto sources = decode_records<ObjectOverride>(live.overrides);
  std::erase_if(sources, [&](const ObjectOverride& source) {
    return source.planned_order_count <= plant::kMaxOrdersPerRequest ||
           source.object >= plant.objects.size();
  });
  if (sources.empty()) return absl::OkStatus();
  const std::vector<double> former_rates = plant::bound_part_rates(
      *live.plant, convert_overrides(live, *live.plant));
  const std::vector<double> rates = plant::bound_part_rates(plant, overrides);
  for (const ObjectOverride& source : sources) {
    const double rate = rates[source.object];
    if (rate <= std::max(former_rates[source.object], 1.0)) continue;
    const std::size_t max_count = plant::compute_sustainable_order_count(
        static_cast<Duration>(kSecond / rate));
    if (source.planned_order_count <= max_count) continue;
    return absl::InvalidArgumentError(fmt::format(
        "source \"{}\" would start up to {:.0f} bodies/s, at which the live "
        "twin sustains {} planned orders, but it has {}; cancel orders first",
        plant.objects[source.object].name, rate, max_count,
        source.planned_order_count));
  }
  return absl::OkStatus();
}

absl::Status check_rates(const LiveParameters& live,
                         const plant::PlantDefinition& plant,
                         const plant::ParameterOverrides& overrides) {
  TWINWARP_RETURN_IF_ERROR(
      plant::check_event_rate(plant, overrides, live.node_count));
  return check_order_rates(live, plant, overrides);
}

// Skips the instants before `own_changes` first make an object faster.
absl::Status check_timeline(const LiveParameters& live,
                            const plant::PlantDefinition& plant,
                            std::span<const Reading> own_changes,
                            bool includes_announced) {
  plant::ParameterOverrides overrides = convert_overrides(live, plant);
  bool has_effect = own_changes.empty();
  if (has_effect) TWINWARP_RETURN_IF_ERROR(check_rates(live, plant, overrides));
  const std::vector<Reading> changes =
      merge_pending_changes(live, plant, own_changes, includes_announced);
  int check_count = 0;
  for (auto change = changes.begin(); change != changes.end();) {
    bool is_faster = false;
    bool is_own_faster = false;
    for (const Time time = change->time;
         change != changes.end() && change->time == time; ++change) {
      if (!plant::apply_rate_changes(plant, {change, 1}, overrides)) continue;
      is_faster = true;
      is_own_faster |=
          std::ranges::binary_search(own_changes, *change, ReadingOrder());
    }
    if (is_own_faster && ++check_count > kMaxRateCheckCount) {
      return absl::InvalidArgumentError(fmt::format(
          "changes speed objects up at more than {} different times",
          kMaxRateCheckCount));
    }
    if (is_own_faster && includes_announced && has_announced_edit(live))
      return absl::UnavailableError(
          "an edit of the plant, its rate is unknown");
    has_effect |= is_own_faster;
    if (!is_faster || !has_effect) continue;
    TWINWARP_RETURN_IF_ERROR(check_rates(live, plant, overrides));
  }
  return absl::OkStatus();
}

// A change before an uncommitted edit stays in effect after it.
absl::Status check_revisions(const LiveParameters& live,
                             const plant::PlantDefinition& plant,
                             std::span<const Reading> own_changes,
                             bool includes_announced) {
  TWINWARP_RETURN_IF_ERROR(
      check_timeline(live, plant, own_changes, includes_announced));
  if (live.newest_plant->revision <= plant.revision) return absl::OkStatus();
  return check_timeline(live, *live.newest_plant, own_changes,
                        includes_announced);
}

}  // namespace

PendingChanges::Announcement PendingChanges::announce_changes(
    std::span<const Reading> changes, Time time) {
  auto announcement = std::make_shared<std::vector<Reading>>();
  std::ranges::copy_if(changes, std::back_inserter(*announcement),
                       plant::affects_event_rate);
  for (Reading& change : *announcement) change.time += time;
  std::ranges::sort(*announcement, ReadingOrder());
  std::erase_if(announcements_,
                [](const auto& other) { return other.expired(); });
  announcements_.emplace_back(announcement);
  return announcement;
}

void PendingChanges::record_changes(std::span<const Reading> changes,
                                    Time commit_point) {
  std::erase_if(recorded_changes_, [&](const Reading& change) {
    return change.time <= commit_point;
  });
  std::ranges::copy_if(changes, std::back_inserter(recorded_changes_),
                       plant::affects_event_rate);
}

std::string PendingChanges::encode_changes(
    std::vector<Reading> stored_changes) const {
  std::string bytes = encode_record(edits_.get_used_amount());
  std::ranges::copy(recorded_changes_, std::back_inserter(stored_changes));
  append_sized_bytes(bytes, get_array_bytes(stored_changes));
  for (const auto& announcement : announcements_) {
    if (const Announcement changes = announcement.lock()) {
      bytes += get_array_bytes(*changes);
    }
  }
  return bytes;
}

void register_parameter_functions(
    ApiContext& context, const std::shared_ptr<const PendingChanges>& pending) {
  register_snapshot_function(context, kOverridesFunction, list_overrides);
  context.service.register_history_function(
      kPendingChangesFunction,
      {.map_node = [&context, pending](std::string_view) {
        return pending->encode_changes(context.service.get_query_service()
                                           .get_replicas()
                                           .list_rate_changes());
      }});
}

// The commit point is read last, so it covers each change that a node has
// dropped from its PendingChanges.
void query_live_parameters(ApiContext& context, Callback<LiveParameters> done) {
  HistoryQuery query{.function = kPendingChangesFunction,
                     .is_point_query = true,
                     .nodes = {context.service.get_node_index()}};
  for (const pb::Member& member :
       context.service.get_configuration().members()) {
    if (member.state() != pb::Member::EVICTED &&
        member.index() != query.nodes.front()) {
      query.nodes.push_back(member.index());
    }
  }
  context.service.get_query_service().run_query(
      std::move(query), [&context, done = std::move(done)](
                            absl::StatusOr<HistoryResult> pending) {
        if (!pending.ok()) return done(pending.status());
        query_committed_parameters(
            context, /*client=*/nullptr, /*time=*/std::nullopt,
            [&context, done, pending = *std::move(pending)](
                absl::StatusOr<LiveParameters> live) mutable {
              if (!live.ok()) return done(live.status());
              live->pending_changes = std::move(pending);
              live->node_count =
                  context.service.get_configuration().members_size();
              live->newest_plant = context.get_plant();
              done(std::move(live));
            });
      });
}

void query_committed_parameters(ApiContext& context,
                                const std::shared_ptr<RequestControl>& client,
                                std::optional<Time> time,
                                Callback<LiveParameters> done) {
  query_plant(
      context, client, {.time = time}, {.function = kOverridesFunction},
      [done = std::move(done)](absl::StatusOr<PlantAnswer> answer) {
        if (!answer.ok()) return done(answer.status());
        done(LiveParameters{answer->time, answer->plant->share_definition(),
                            std::move(answer->results)});
      });
}

plant::ParameterOverrides convert_overrides(
    const LiveParameters& live, const plant::PlantDefinition& plant) {
  plant::ParameterOverrides overrides;
  for (const auto& [index, is_removed, order_count, parameters] :
       decode_records<ObjectOverride>(live.overrides)) {
    if (index >= plant.objects.size()) continue;
    const plant::ObjectDefinition& former = live.plant->objects[index];
    const plant::ObjectDefinition& next = plant.objects[index];
    overrides[index] = {
        .parameters = plant::merge_overrides(former, next, parameters),
        .is_removed = is_removed != 0 &&
                      plant::has_parameter(next, plant::Parameter::kRemove)};
  }
  return overrides;
}

absl::Status check_sustainability(const LiveParameters& live,
                                  const plant::PlantDefinition& plant,
                                  std::span<const Reading> own_changes) {
  const absl::Status status =
      check_revisions(live, plant, own_changes, /*includes_announced=*/true);
  if (status.ok()) return absl::OkStatus();
  TWINWARP_RETURN_IF_ERROR(
      check_revisions(live, plant, own_changes, /*includes_announced=*/false));
  return absl::UnavailableError(
      fmt::format("nothing was applied; repeat the request. With a concurrent "
                  "change, {}",
                  std::string(status.message())));
}

}  // namespace twinwarp
