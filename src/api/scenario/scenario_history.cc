#include "api/scenario/scenario_history.h"

#include <fmt/format.h>

#include <algorithm>

#include "api/orders/order_list.h"
#include "api/orders/started_body_query.h"
#include "api/query/part_exit.h"
#include "api/query/part_routes.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"
#include "plant/definition/clock_time.h"
#include "plant/tracking/directory.h"
#include "scenario/request.h"
#include "scenario/run/fork.h"

namespace twinwarp {
namespace {

// The argument is an array of PartId, and the result has one
// pb::WatchedPart::Status byte for each.
constexpr char kPartStatusFunction[] = "part_statuses";
constexpr char kScheduleOverrideFunction[] = "schedule_overrides";

pb::WatchedPart::Status find_part_status(const PlantVersion& version,
                                         const Snapshot& snapshot,
                                         const plant::PartId& id) {
  if (version.find_part(snapshot, id.format_text()))
    return pb::WatchedPart::IN_PLANT;
  if (is_release_pending(version, snapshot, id))
    return pb::WatchedPart::NOT_STARTED;
  const plant::PlantDefinition& plant = version.get_definition();
  auto status = pb::WatchedPart::UNKNOWN;
  for (const auto& [source, order, due_time] :
       list_body_orders(version, snapshot)) {
    if (order.id != id) continue;
    status = plant.has_body_id_sensors ||
                     (order.has_serial_number && !order.is_sighted)
                 ? pb::WatchedPart::STARTED
                 : pb::WatchedPart::LEFT;
    if (order.status != plant::OrderStatus::kStarted)
      status = pb::WatchedPart::NOT_STARTED;
  }
  if (status != pb::WatchedPart::UNKNOWN) return status;
  if (plant::has_departure_record(plant, id) ||
      !std::ranges::binary_search(snapshot.objects, id.get_origin(), {},
                                  &ObjectState::object)) {
    return pb::WatchedPart::UNKNOWN;
  }
  const plant::ObjectDefinition& origin = plant.objects[id.get_origin()];
  const bool has_entered = origin.type == plant::ObjectType::kSource ||
                           id.get_serial_number() < origin.initial_part_count;
  return has_entered ? pb::WatchedPart::LEFT : pb::WatchedPart::UNKNOWN;
}

std::string merge_part_statuses(std::span<const std::string> results) {
  std::string statuses = results.front();
  for (const std::string& result : results)
    std::ranges::transform(statuses, result, statuses.begin(),
                           std::ranges::max);
  return statuses;
}

struct ScenarioHistoryReader
    : std::enable_shared_from_this<ScenarioHistoryReader> {
  ScenarioHistoryReader(ApiContext& context, Responder responder)
      : context(context), responder(std::move(responder)) {}

  void send_query(Time time, PlantQuery query,
                  void (ScenarioHistoryReader::*next)(const PlantAnswer&)) {
    query_plant(context, responder.get_client(), {.time = time},
                std::move(query),
                responder.on_result<PlantAnswer>(
                    std::bind_front(next, shared_from_this())));
  }

  void read_window_start() {
    const Time time = get_window(request).begin;
    if (time >= request.fork_time()) return read_part_statuses();
    const auto current_plant = context.get_plant();
    const plant::Calendar& calendar = plant::get_main_calendar(*current_plant);
    // The counters of two versions are not comparable.
    if (!request.plant_delta().empty()) {
      return responder.send_error(absl::InvalidArgumentError(fmt::format(
          "window: from={} must not be before at={} if plant is given",
          plant::format_clock_time(calendar, time),
          plant::format_clock_time(calendar, request.fork_time()))));
    }
    const std::vector<Time> switch_times = list_switch_times(
        context.service.get_genesis(), time, request.fork_time());
    const Time min_time =
        std::max(get_history_start(context),
                 switch_times.empty() ? time : switch_times.back() + 1);
    if (time < min_time) {
      return responder.send_error(absl::InvalidArgumentError(fmt::format(
          "window: from={} must not be before {}, where the "
          "history of this version of the plant begins; "
          "request a window from that time, and read the part before it with "
          "GET /v1/kpis",
          plant::format_clock_time(calendar, time),
          plant::format_clock_time(
              calendar, (min_time + kSecond - 1) / kSecond * kSecond))));
    }
    send_query(time, {.function = kForkKpiFunction},
               &ScenarioHistoryReader::handle_totals);
  }

  void handle_totals(const PlantAnswer& answer) {
    plant::KpiTotals totals;
    for (const std::string& result : answer.results)
      totals.merge(plant::decode_kpi_totals(result).value());
    totals.stations.clear();
    request.set_window_start_totals(plant::encode_kpi_totals(totals));
    read_part_statuses();
  }

  void read_part_statuses() {
    for (const std::string& id : list_watched_parts(request))
      ids.push_back(plant::PartId::parse_text(id).value());
    if (ids.empty()) return on_success(std::move(request));
    send_query(request.fork_time(),
               {kPartStatusFunction, std::string(get_array_bytes(ids))},
               &ScenarioHistoryReader::handle_part_statuses);
  }

  void handle_part_statuses(const PlantAnswer& answer) {
    definition = answer.plant->share_definition();
    const std::string statuses = merge_part_statuses(answer.results);
    auto next_status = statuses.begin();
    for (const plant::PartId& id : std::exchange(ids, {})) {
      const auto status = static_cast<pb::WatchedPart::Status>(*next_status++);
      (*request.mutable_watched_parts())[id.format_text()].set_status(status);
      // Only an adopted body, or one from before an edit, can lack a record.
      if (status == pb::WatchedPart::UNKNOWN &&
          (id.is_generated() || definition->revision > 0))
        unknown_ids.push_back(id);
      else if (status < pb::WatchedPart::LEFT && answer.plant->has_gates() &&
               plant::has_departure_record(*definition, id))
        ids.push_back(id);
    }
    read_next_departure();
  }

  void read_next_departure() {
    if (ids.empty()) return search_next_part();
    query_departure(context, responder.get_client(), *definition, ids.back(),
                    request.fork_time(),
                    std::bind_front(&ScenarioHistoryReader::handle_departure,
                                    shared_from_this()));
  }

  void handle_departure(
      const absl::StatusOr<plant::DepartureLookup>& departure) {
    // A body that left before the retained history is unknown.
    if (!departure.ok() && !absl::IsOutOfRange(departure.status()))
      return responder.send_error(departure.status());
    if (departure.ok() && departure->time != kMinTime)
      set_departure(ids.back(), *departure);
    ids.pop_back();
    read_next_departure();
  }

  void set_departure(const plant::PartId& id,
                     const plant::DepartureLookup& departure) {
    pb::WatchedPart& part =
        request.mutable_watched_parts()->at(id.format_text());
    part.set_status(pb::WatchedPart::LEFT);
    if (departure.time == kMinTime) return;
    part.set_departure_time(departure.time);
    part.set_fate(std::string(plant::kDepartureReasonNames.at(
        static_cast<std::size_t>(departure.reason))));
  }

  void search_next_part() {
    if (unknown_ids.empty()) return read_started_bodies();
    search_departed_part(
        context, responder, unknown_ids.back(), request.fork_time(),
        std::bind_front(&ScenarioHistoryReader::handle_search_result,
                        shared_from_this()));
  }

  void handle_search_result(std::optional<plant::DepartureLookup> departure) {
    if (departure) set_departure(unknown_ids.back(), *departure);
    unknown_ids.pop_back();
    search_next_part();
  }

  void read_started_bodies() {
    for (const auto& [id, part] : request.watched_parts()) {
      if (part.status() == pb::WatchedPart::STARTED)
        ids.push_back(plant::PartId::parse_text(id).value());
    }
    if (ids.empty()) return on_success(std::move(request));
    query_started_bodies(
        context, responder, ids, request.fork_time(),
        std::bind_front(&ScenarioHistoryReader::handle_started_bodies,
                        shared_from_this()));
  }

  void handle_started_bodies(const std::vector<StartedBody>& bodies) {
    for (const plant::PartId& id : ids) {
      request.mutable_watched_parts()
          ->at(id.format_text())
          .set_is_untraceable(
              std::ranges::count(bodies, id, &StartedBody::id) == 0);
    }
    for (const StartedBody& body : bodies) {
      pb::WatchedPart& part =
          request.mutable_watched_parts()->at(body.id.format_text());
      if (body.is_present != 0) {
        part.set_provisional_id(body.provisional_id.format_text());
      } else {
        part.set_status(pb::WatchedPart::LEFT);
      }
    }
    on_success(std::move(request));
  }

  ApiContext& context;
  const Responder responder;
  pb::ScenarioRequest request;
  std::function<void(pb::ScenarioRequest)> on_success;
  std::shared_ptr<const plant::PlantDefinition> definition;
  // The watched bodies whose status is not final.
  std::vector<plant::PartId> ids;
  std::vector<plant::PartId> unknown_ids;
};

}  // namespace

void register_scenario_history_function(ApiContext& context) {
  register_snapshot_function(
      context, kPartStatusFunction,
      [](const PlantVersion& plant, const Snapshot& snapshot,
         std::string_view argument) {
        std::string statuses;
        for (const plant::PartId& id : decode_array<plant::PartId>(argument))
          statuses += static_cast<char>(find_part_status(plant, snapshot, id));
        return statuses;
      },
      {merge_part_statuses});
  register_snapshot_function(context, kScheduleOverrideFunction,
                             [](const PlantVersion& plant,
                                const Snapshot& snapshot, std::string_view) {
                               return std::string(get_array_bytes(
                                   list_schedule_overrides(plant, snapshot)));
                             });
}

void read_schedule_overrides(
    ApiContext& context, const Responder& responder,
    const plant::PlantDefinition& plant, Time time, bool has_window,
    const std::function<void(std::vector<ScheduleOverride>)>& done) {
  const bool has_one_time_zone = std::ranges::all_of(
      plant.calendars, [&](const plant::Calendar& calendar) {
        return calendar.utc_offsets == plant.calendars[0].utc_offsets;
      });
  if (plant.calendars.empty() || (!has_window && has_one_time_zone))
    return done({});
  query_plant(
      context, responder.get_client(), {.time = time},
      {.function = kScheduleOverrideFunction},
      responder.on_result<PlantAnswer>([done](const PlantAnswer& answer) {
        done(decode_records<ScheduleOverride>(answer.results));
      }));
}

void read_scenario_history(
    ApiContext& context, const Responder& responder,
    pb::ScenarioRequest request,
    std::function<void(pb::ScenarioRequest)> on_success) {
  const auto reader =
      std::make_shared<ScenarioHistoryReader>(context, responder);
  reader->request = std::move(request);
  reader->on_success = std::move(on_success);
  reader->read_window_start();
}

}  // namespace twinwarp
