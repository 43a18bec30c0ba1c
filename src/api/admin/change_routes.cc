#include "api/admin/change_routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "api/access/area_effects.h"
#include "api/access/area_limit.h"
#include "api/admin/sustainability.h"
#include "api/routes.h"
#include "flow/overload_error.h"
#include "http/request_parsing.h"
#include "plant/changes/changes.h"
#include "scenario/change_memory.h"

namespace twinwarp {
namespace {

using nlohmann::json;

struct LiveChange {
  // The revision at the time of the change.
  std::shared_ptr<const plant::PlantDefinition> plant;
  // Empty for kDefaultChangeDelay after the checks.
  std::optional<Time> time;
  // Their times are relative to `time`.
  std::vector<Reading> readings;
  // For each reading, the index of its change or order in the request.
  std::vector<std::uint32_t> indexes;
  // Whether a repetition at a later time has no further effect.
  bool is_idempotent = false;
  // Set during the check.
  PendingChanges::Announcement announcement;
  // For the readings and their copies.
  Quota::Reservation reservation;
};

using RecentChanges = std::shared_ptr<PendingChanges>;

// The primaries would refuse only the last changes, and store the others.
absl::Status check_last_change_time(const TwinService& service,
                                    const LiveChange& change, Time time) {
  if (change.readings.empty()) return absl::OkStatus();
  TWINWARP_ASSIGN_OR_RETURN(const Time now, service.get_cluster_time());
  const Duration delay = change.readings.back().time;
  const Duration max_ahead = service.get_genesis().settings().max_ahead();
  if (delay == 0 || time + delay <= now + max_ahead) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("changes[{}].after={}: its time {} is more than max_ahead={} "
                  "after wall-clock",
                  change.indexes.back(), format_duration(delay),
                  format_time(time + delay), format_duration(max_ahead)));
}

// Names `time` in every 503, also in that of a request that a restart drops.
Responder add_retry_time(const Responder& responder, Time time) {
  return Responder([responder, time](HttpResponse response) {
    if (response.status != 503)
      return responder.send_response(std::move(response));
    const std::string cause = json::parse(response.body)["error"]["message"];
    responder.send_error(absl::UnavailableError(fmt::format(
        "{}; repeat the request with time={}", cause, format_time(time))));
  });
}

// `time` is fixed before the check, so however long this node pauses after it,
// the change precedes those that the client sends later.
void submit_changes_at(ApiContext& context, const RecentChanges& recent,
                       LiveChange change, const Responder& responder,
                       Time time) {
  absl::Status status = responder.get_client()->check_awaited();
  status.Update(check_last_change_time(context.service, change, time));
  if (!status.ok()) return responder.send_error(status);
  IngestRequest changes{.plant = context.get_plant(),
                        .check_awaited = responder.get_client()->check_awaited,
                        .readings = std::move(change.readings),
                        .indexes = std::move(change.indexes)};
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
  }
  const Time commit_point = context.service.get_statistics().commit_point;
  status = context.pending_changes->get_census_limit().admit_changes(
      changes.readings, changes.plant->objects.size(), commit_point);
  if (!status.ok()) return responder.send_error(status);
  recent->record_changes(changes.readings, commit_point);
  if (change.announcement) change.announcement->clear();
  context.admission.submit_request(
      std::move(changes),
      [time, is_idempotent = change.is_idempotent, held = change.reservation,
       responder =
           change.is_idempotent ? responder : add_retry_time(responder, time)](
          const absl::StatusOr<IngestOutcome>& outcome) {
        if (!outcome.ok()) {
          if (is_idempotent) return responder.send_error(outcome.status());
          return responder.send_error(
              absl::UnavailableError(outcome.status().message()));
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

// For the requests that an ingest token may send.
void submit_within_areas(ApiContext& context, LiveChange change,
                         const Responder& responder) {
  const SharedToken& token = responder.get_client()->token;
  const auto recent = std::make_shared<PendingChanges>();
  if (!has_area_limit(token))
    return submit_changes(context, recent, std::move(change), responder);
  if (const absl::Status status =
          check_area_limit(token, *change.plant, change.readings);
      !status.ok())
    return responder.send_error(status);
  check_area_effects(context, token, change.plant, change.readings,
                     [=, &context](const absl::Status& status) {
                       if (!status.ok()) return responder.send_error(status);
                       submit_changes(context, recent, change, responder);
                     });
}

// Submits `change` if the twin sustains it on top of the current parameters.
void submit_if_sustainable(ApiContext& context, const RecentChanges& recent,
                           const LiveChange& change,
                           const Responder& responder) {
  const auto check_rates = [=, &context](LiveParameters live) {
    context.workers.run_task(
        [live = std::move(live), plant = change.plant,
         changes = change.announcement] {
          return check_sustainability(live, *plant, *changes);
        },
        [=, &context](const absl::Status& status) {
          if (status.ok())
            return submit_changes(context, recent, change, responder);
          change.announcement->clear();
          responder.send_error(status);
        });
  };
  query_live_parameters(context,
                        responder.on_result<LiveParameters>(check_rates));
}

void convert_live_change(ApiContext& context, const RecentChanges& recent,
                         std::optional<Time> time, Time expected_time,
                         const json& changes, const Responder& responder,
                         const SharedPlantVersion& version,
                         const Quota::Reservation& reservation) {
  context.workers.run_task(
      [plant = version->share_definition(), time,
       changes]() -> absl::StatusOr<LiveChange> {
        LiveChange change{plant, time};
        TWINWARP_ASSIGN_OR_RETURN(
            change.readings,
            plant::convert_changes(*plant, changes, -1, &change.indexes,
                                   plant::Mode::kLive));
        return change;
      },
      responder.on_result<LiveChange>([=, &context](LiveChange change) {
        change.reservation = reservation;
        change.announcement =
            recent->announce_changes(change.readings, expected_time);
        if (!change.announcement->empty())
          return submit_if_sustainable(context, recent, change, responder);
        submit_changes(context, recent, std::move(change), responder);
      }));
}

absl::StatusOr<Quota::Reservation> reserve_change_memory(
    Quota& quota, std::size_t value_count) {
  // The stop of a few objects does not wait for a large request.
  constexpr std::size_t kMaxUnreservedValueCount = 256;
  if (value_count <= kMaxUnreservedValueCount) return nullptr;
  TWINWARP_RETURN_IF_ERROR(
      check_change_value_count(value_count, quota.get_limit()));
  if (auto reservation =
          quota.reserve_amount(value_count * kBytesPerChangeValue))
    return reservation;
  return create_overload_error("this node is applying other large changes");
}

absl::Status post_changes(ApiContext& context, const RecentChanges& recent,
                          const std::shared_ptr<Quota>& quota,
                          HttpRequest& request, const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(json body, parse_json_object(request.body));
  TWINWARP_RETURN_IF_ERROR(check_known_fields(body, {"time", "changes"}));
  TWINWARP_ASSIGN_OR_RETURN(const std::optional<Time> time,
                            parse_change_time(context.service, body));
  TWINWARP_ASSIGN_OR_RETURN(const Time now, context.service.get_cluster_time());
  const Time expected_time = time.value_or(now + kDefaultChangeDelay);
  const auto changes = std::make_shared<const json>(std::move(body["changes"]));
  const auto count_values = [=, &context](const SharedPlantVersion& version) {
    context.workers.run_task(
        [=] {
          return plant::count_change_values(version->get_definition(), *changes,
                                            plant::Mode::kLive);
        },
        [=, &context](std::size_t value_count) {
          const auto reservation = reserve_change_memory(*quota, value_count);
          if (!reservation.ok())
            return responder.send_error(reservation.status());
          convert_live_change(context, recent, time, expected_time, *changes,
                              responder, version, *reservation);
        });
  };
  load_plant_version(context, expected_time,
                     responder.on_result<SharedPlantVersion>(count_values));
  return absl::OkStatus();
}

}  // namespace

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

void submit_inventory(ApiContext& context, const SharedPlantVersion& version,
                      std::optional<Time> time, std::vector<Reading> readings,
                      std::vector<std::uint32_t> indexes,
                      const Responder& responder) {
  submit_within_areas(context,
                      {version->share_definition(), time, std::move(readings),
                       std::move(indexes)},
                      responder);
}

void submit_orders(ApiContext& context, const SharedPlantVersion& version,
                   std::vector<Reading> orders,
                   std::vector<std::uint32_t> indexes,
                   const Responder& responder) {
  submit_within_areas(context,
                      {.plant = version->share_definition(),
                       .readings = std::move(orders),
                       .indexes = std::move(indexes),
                       .is_idempotent = true},
                      responder);
}

void add_change_routes(ApiContext& context) {
  const auto recent = std::make_shared<PendingChanges>();
  context.pending_changes = recent;
  register_parameter_functions(context, recent);
  register_area_function(context);
  context.router.add_route(
      {.method = "POST",
       .pattern = "/v1/changes",
       .role = Role::kAdmin,
       .handler = std::bind_front(
           post_changes, std::ref(context), recent,
           std::make_shared<Quota>(get_change_memory_bytes(
               context.service.get_memory_account().get_budget_bytes())))});
}

}  // namespace twinwarp
