#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "base/record_codec.h"
#include "cluster/timeouts.h"
#include "http/request_parsing.h"
#include "plant/model/changes.h"
#include "plant/model/event_rate.h"
#include "plant/model/records.h"
#include "plant/model/sensors.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr const char* kOverridesFunction = "parameter_overrides";

struct ObjectOverride {
  std::uint64_t object = 0;
  plant::Parameters parameters;
};

struct LiveChange {
  // The revision at the time of the change.
  std::shared_ptr<const plant::PlantDefinition> plant;
  // Empty for kDefaultChangeDelay after the checks.
  std::optional<Time> time;
  // Their times are relative to `time`.
  std::vector<Reading> readings;
  // Whether a repetition at a later time has no further effect.
  bool is_idempotent = false;
};

// The changes that this node has submitted and that may be uncommitted.
using RecentChanges = std::shared_ptr<std::vector<Reading>>;

std::string list_overrides(const plant::PlantDefinition& plant,
                           const Snapshot& snapshot) {
  std::string records;
  for (const ObjectState& state : snapshot.objects) {
    const plant::ObjectDefinition& object = plant.objects[state.object];
    const plant::Parameters& current =
        plant::get_current_parameters(object, plant::StateView(state.bytes));
    if (current != object.parameters)
      append_record(records, ObjectOverride{state.object, current});
  }
  return records;
}

// Each instant of `changes` must be sustainable, also if a later one undoes it.
absl::Status check_change_rates(const plant::PlantDefinition& plant,
                                plant::ParameterOverrides overrides,
                                std::span<const Reading> changes,
                                std::size_t node_count) {
  constexpr int kMaxCheckCount = 100;
  for (int check_count = 0; !changes.empty();) {
    const auto end = std::ranges::upper_bound(changes, changes.front().time, {},
                                              &Reading::time);
    if (plant::apply_rate_changes(plant, {changes.begin(), end}, overrides)) {
      if (++check_count > kMaxCheckCount) {
        return absl::InvalidArgumentError(fmt::format(
            "changes speed objects up at more than {} different times",
            kMaxCheckCount));
      }
      TWINWARP_RETURN_IF_ERROR(
          plant::check_event_rate(plant, overrides, node_count));
    }
    changes = {end, changes.end()};
  }
  return absl::OkStatus();
}

// `time` is fixed before the check, so however long this node pauses after it,
// the change precedes those that the client sends later.
void submit_changes_at(ApiContext& context, const RecentChanges& recent,
                       LiveChange change, const Responder& responder,
                       Time time) {
  if (const absl::Status status = responder.get_client()->check_awaited();
      !status.ok()) {
    return responder.send_error(status);
  }
  IngestRequest changes{.plant = context.get_plant(),
                        .readings = std::move(change.readings)};
  for (Reading& reading : changes.readings) {
    reading.time += time;
    if (const std::uint32_t revision =
            changes.plant->find_revision(reading.time);
        revision != change.plant->revision) {
      return responder.send_error(absl::Status(
          change.is_idempotent ? absl::StatusCode::kUnavailable
                               : absl::StatusCode::kAlreadyExists,
          fmt::format("the change at time={} falls into revision={} of the "
                      "plant; send it once that is committed",
                      format_time(reading.time), revision)));
    }
    changes.indexes.push_back(changes.indexes.size());
  }
  // A check in progress may have read an earlier commit point.
  const Time oldest_time =
      std::max(context.service.get_statistics().commit_point, Time{0}) -
      kRequestTimeout;
  std::erase_if(*recent, [&](const Reading& reading) {
    return reading.time < oldest_time;
  });
  recent->insert(recent->end(), changes.readings.begin(),
                 changes.readings.end());
  context.admission.submit_request(
      std::move(changes),
      [time, responder, is_idempotent = change.is_idempotent](
          const absl::StatusOr<IngestOutcome>& outcome) {
        if (!outcome.ok()) {
          if (is_idempotent) return responder.send_error(outcome.status());
          return responder.send_error(absl::UnavailableError(fmt::format(
              "{}; repeat the request with time={}",
              std::string(outcome.status().message()), format_time(time))));
        }
        HttpResponse response = create_ingest_response(*outcome);
        response.body.insert(1, R"("time":")" + format_time(time) + "\",");
        responder.send_response(std::move(response));
      });
}

void submit_changes(ApiContext& context, const RecentChanges& recent,
                    LiveChange change, const Responder& responder) {
  if (const std::optional<Time> time = change.time) {
    return submit_changes_at(context, recent, std::move(change), responder,
                             *time);
  }
  context.service.issue_input_time(
      responder.on_result<Time>([&context, recent, change = std::move(change),
                                 responder](Time now) mutable {
        submit_changes_at(context, recent, std::move(change), responder,
                          now + kDefaultChangeDelay);
      }));
}

// Submits `change` if the twin sustains it on top of the current parameters.
void submit_if_sustainable(ApiContext& context, const RecentChanges& recent,
                           const LiveChange& change,
                           const Responder& responder) {
  const auto check_rates = [=, &context](PlantAnswer answer) {
    std::vector<Reading> pending = *recent;
    std::erase_if(pending, [&](const Reading& reading) {
      return reading.time <= answer.time ||
             !plant::has_sensor(*change.plant, reading.sensor);
    });
    context.workers.run_task(
        [&plant = *change.plant, results = std::move(answer.results),
         pending = std::move(pending), change,
         node_count =
             context.service.get_configuration().members_size()]() mutable {
          plant::ParameterOverrides overrides;
          for (const auto& [object, parameters] :
               decode_records<ObjectOverride>(results)) {
            if (object < plant.objects.size()) overrides[object] = {parameters};
          }
          std::ranges::sort(pending, ReadingOrder());
          // A repeated request is applied once.
          pending.erase(std::unique(pending.begin(), pending.end()),
                        pending.end());
          plant::apply_rate_changes(plant, pending, overrides);
          return check_change_rates(plant, std::move(overrides),
                                    change.readings, node_count);
        },
        [=, &context](const absl::Status& status) {
          if (!status.ok()) return responder.send_error(status);
          submit_changes(context, recent, change, responder);
        });
  };
  query_plant(context, /*client=*/nullptr, {}, {.function = kOverridesFunction},
              responder.on_result<PlantAnswer>(check_rates));
}

absl::StatusOr<std::optional<Time>> parse_change_time(
    const TwinService& service, const json& body) {
  TWINWARP_ASSIGN_OR_RETURN(const Time now, service.get_cluster_time());
  if (!body.contains("time")) return std::nullopt;
  TWINWARP_ASSIGN_OR_RETURN(const Time time,
                            parse_json_time(body["time"], "time"));
  const pb::Genesis& genesis = service.get_genesis();
  if (time <= genesis.start_time() ||
      time > now + genesis.settings().max_ahead()) {
    return absl::InvalidArgumentError(fmt::format(
        "time={} must be after start_time={} and at most max_ahead={} after "
        "wall-clock",
        format_time(time), format_time(genesis.start_time()),
        format_duration(genesis.settings().max_ahead())));
  }
  return time;
}

void convert_live_change(ApiContext& context, const RecentChanges& recent,
                         std::optional<Time> time, const json& changes,
                         const Responder& responder,
                         const SharedPlantVersion& version) {
  // With whether it makes an object faster than in the plant file.
  using Converted = std::pair<LiveChange, bool>;
  context.workers.run_task(
      [plant = version->share_definition(), time,
       changes]() -> absl::StatusOr<Converted> {
        TWINWARP_ASSIGN_OR_RETURN(std::vector<Reading> readings,
                                  plant::convert_changes(*plant, changes, -1));
        plant::ParameterOverrides overrides;
        const bool is_faster =
            plant::apply_rate_changes(*plant, readings, overrides);
        return Converted{{plant, time, std::move(readings)}, is_faster};
      },
      responder.on_result<Converted>(
          [&context, recent, responder](Converted converted) {
            auto& [change, is_faster] = converted;
            if (is_faster)
              return submit_if_sustainable(context, recent, change, responder);
            submit_changes(context, recent, std::move(change), responder);
          }));
}

absl::Status post_changes(ApiContext& context, const RecentChanges& recent,
                          HttpRequest& request, const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(json body, parse_json_object(request.body));
  TWINWARP_RETURN_IF_ERROR(check_known_fields(body, {"time", "changes"}));
  TWINWARP_ASSIGN_OR_RETURN(const std::optional<Time> time,
                            parse_change_time(context.service, body));
  TWINWARP_ASSIGN_OR_RETURN(const Time now, context.service.get_cluster_time());
  load_plant_version(context, time.value_or(now + kDefaultChangeDelay),
                     responder.on_result<SharedPlantVersion>(std::bind_front(
                         convert_live_change, std::ref(context), recent, time,
                         std::move(body["changes"]), responder)));
  return absl::OkStatus();
}

}  // namespace

void submit_orders(ApiContext& context, const SharedPlantVersion& version,
                   std::vector<Reading> orders, const Responder& responder) {
  submit_changes(context, std::make_shared<std::vector<Reading>>(),
                 {.plant = version->share_definition(),
                  .readings = std::move(orders),
                  .is_idempotent = true},
                 responder);
}

void add_change_routes(ApiContext& context) {
  register_snapshot_function(context, kOverridesFunction,
                             [](const PlantVersion& version,
                                const Snapshot& snapshot, std::string_view) {
                               return list_overrides(version.get_definition(),
                                                     snapshot);
                             });
  context.router.add_route(
      {.method = "POST",
       .pattern = "/v1/changes",
       .role = Role::kAdmin,
       .handler = std::bind_front(post_changes, std::ref(context),
                                  std::make_shared<std::vector<Reading>>())});
}

}  // namespace twinwarp
