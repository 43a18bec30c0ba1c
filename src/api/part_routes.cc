#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "api/order_list.h"
#include "api/part_exit.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"
#include "http/request_parsing.h"
#include "plant/tracking/directory.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::uint64_t kDefaultLocationCount = 100;
constexpr std::uint64_t kMaxLocationCount = 2000;
// Model version 1 recorded no departures. In its history, a part whose ID does
// not encode its entry time is looked for at times this far back, doubling.
constexpr Duration kFirstLookback = 15 * kSecond;
constexpr Duration kMaxLookback = 36 * kHour;
// Then the last time at which it was present is narrowed down to this.
constexpr Duration kExitTimePrecision = kMillisecond;

// Precedes the JSON of a location.
struct LocationHeader {
  Time arrival_time = 0;
  std::uint64_t previous_object = plant::kNoObject;
};

// Returns nothing if the part is not in `snapshot`.
std::string locate_part(const PlantVersion& plant, const Snapshot& snapshot,
                        std::string_view id) {
  const auto location = plant.find_part(snapshot, id);
  if (!location) return "";
  return encode_record(LocationHeader{location->arrival_time,
                                      location->previous_object}) +
         serialize_json(plant.describe_part(*location));
}

// Returns the greatest ID in `snapshot` that equals `id` except for case.
std::string find_part_spelling(const PlantVersion& plant,
                               const Snapshot& snapshot, std::string_view id) {
  const std::string expected(id);
  std::string spelling;
  for (const plant::PartLocation& part : plant.list_parts(snapshot)) {
    if (absl::EqualsIgnoreCase(part.id, expected))
      spelling = std::max(spelling, part.id);
  }
  return spelling;
}

// Returns the number of parts that have left the object in `argument`.
std::string count_departures(const PlantVersion& plant,
                             const Snapshot& snapshot,
                             std::string_view argument) {
  const auto state =
      std::ranges::find(snapshot.objects, decode_record<ObjectIndex>(argument),
                        &ObjectState::object);
  if (state == snapshot.objects.end()) return encode_record(std::uint64_t{0});
  return encode_record(plant.count_parts({.objects = {*state}}).handoff_count);
}

// `argument` is a PartId.
std::string look_up_departure(const PlantVersion& plant,
                              const Snapshot& snapshot,
                              std::string_view argument) {
  return encode_record(
      plant::find_departure(plant.get_definition(), snapshot,
                            decode_record<plant::PartId>(argument)));
}

// `argument` is a PartId. Returns the start time of its order; else kMinTime if
// a source may have evicted that order, or nothing.
std::string find_order_start(const PlantVersion& plant,
                             const Snapshot& snapshot,
                             std::string_view argument) {
  const auto id = decode_record<plant::PartId>(argument);
  std::size_t started_count = 0;
  for (const auto& [source, order] : list_body_orders(plant, snapshot)) {
    if (order.status != plant::OrderStatus::kStarted) continue;
    if (order.id == id) return encode_record(order.end_time);
    ++started_count;
  }
  return started_count >= plant::kMaxEndedOrderCount ? encode_record(kMinTime)
                                                     : "";
}

// Finds a part in the whole plant, then follows its previous locations, each of
// which is on one known LP.
class PartTracer : public std::enable_shared_from_this<PartTracer> {
 public:
  PartTracer(ApiContext& context, Responder responder, std::string id,
             TimeSelection selection, std::uint64_t limit, bool ignores_case)
      : context_(context),
        responder_(std::move(responder)),
        id_(std::move(id)),
        selection_(selection),
        ignores_case_(ignores_case),
        limit_(limit) {}

  void start_trace() {
    query_location(selection_, {}, &PartTracer::handle_first_location);
  }

 private:
  // `location` is the result of locate_part.
  using Step = void (PartTracer::*)(const PlantAnswer& answer,
                                    std::string location);

  void query_location(const TimeSelection& selection, std::vector<LpIndex> lps,
                      Step next) {
    query_plant(context_, responder_.get_client(), selection,
                {"part", id_, std::move(lps)},
                [self = shared_from_this(),
                 next](const absl::StatusOr<PlantAnswer>& answer) {
                  if (!answer.ok()) return self->handle_error(answer.status());
                  // At most one result is not empty.
                  ((*self).*next)(*answer, std::ranges::max(answer->results));
                });
  }

  void handle_error(const absl::Status& error) {
    // The search or the trace ends where the retained history does.
    if (!absl::IsOutOfRange(error) || body_.is_null()) {
      return responder_.send_error(error);
    }
    if (locations_.empty() && !body_.contains("departure"))
      return send_not_found();
    send_locations(/*is_truncated=*/true);
  }

  void handle_first_location(const PlantAnswer& answer, std::string location) {
    body_ = describe_consistency(answer);
    body_["id"] = id_;
    body_["present"] = !location.empty();
    time_ = absent_time_ = answer.time;
    if (answer.commit_point) limit_ = 1;
    if (!location.empty()) return append_location(answer, std::move(location));
    const auto id = plant::PartId::parse_text(id_);
    if (!id) return send_not_found();
    part_id_ = *id;
    plant_ = answer.plant->share_definition();
    has_departures_ = answer.plant->has_gates();
    if (!answer.commit_point || *answer.commit_point >= time_) {
      return find_absent_part();
    }
    // A forecast keeps no directory.
    const Time commit_point = std::max(
        *answer.commit_point, context_.service.get_statistics().commit_point);
    query_plant(context_, responder_.get_client(),
                {.time = std::min(time_, commit_point)},
                {kExitPendingFunction, id_},
                responder_.on_result<PlantAnswer>(std::bind_front(
                    &PartTracer::handle_committed_state, shared_from_this(),
                    Interval{*answer.commit_point, time_})));
  }

  // The part is absent at the end of the interval `forecast`.
  void handle_committed_state(Interval forecast, const PlantAnswer& answer) {
    time_ = absent_time_ = answer.time;
    if (!is_exit_pending(answer)) return find_absent_part();
    predict_exit(context_, id_, forecast,
                 responder_.on_result<std::optional<Time>>(
                     std::bind_front(&PartTracer::handle_predicted_exit,
                                     shared_from_this(), forecast.from)));
  }

  void handle_predicted_exit(Time fork_time, std::optional<Time> time) {
    if (!time) return send_not_found();
    body_["last_seen"] = format_time(*time);
    body_["exit_predicted"] = true;
    context_.query_forecast(
        *time, {"part", id_},
        responder_.on_result<PlantAnswer>(
            [self = shared_from_this(), fork_time](const PlantAnswer& answer) {
              if (answer.commit_point != fork_time) {
                return self->handle_error(create_forecast_replaced_error());
              }
              self->append_location(answer, std::ranges::max(answer.results));
            }));
  }

  void find_absent_part() {
    const plant::PartId& id = part_id_;
    if (has_departures_ && plant::has_departure_record(*plant_, id)) {
      return query_departure(
          context_, responder_.get_client(), *plant_, id, time_,
          std::bind_front(&PartTracer::handle_departure, shared_from_this()));
    }
    if (!id.is_generated() || id.get_origin() >= plant_->objects.size()) {
      return continue_search();
    }
    const Time start_time = context_.service.get_genesis().start_time();
    const bool is_initial_part =
        plant_->objects[id.get_origin()].type != plant::ObjectType::kSource;
    find_entry(id, start_time - 1, is_initial_part ? start_time : time_);
  }

  void handle_departure(const absl::StatusOr<plant::DepartureLookup>& lookup) {
    if (!lookup.ok()) return handle_error(lookup.status());
    const plant::DepartureLookup& departure = *lookup;
    if (departure.time == kMinTime) {
      return plant_->has_body_id_sensors ? search_first_version()
                                         : search_orders();
    }
    body_["departure"] = {
        {"time", format_time(departure.time)},
        {"object", context_.get_plant()->get_object_name(
                       departure.object,
                       context_.get_plant()->find_revision(departure.time))},
        {"fate", plant::kDepartureReasonNames.at(
                     static_cast<std::size_t>(departure.reason))}};
    body_["last_seen"] = format_time(departure.time - 1);
    query_location({.time = departure.time - 1}, {},
                   &PartTracer::append_location);
  }

  // Without readers, orders give parts their IDs, and no directory exists.
  void search_orders() {
    query_plant(context_, responder_.get_client(), {.time = time_},
                {"order_start", encode_record(part_id_)},
                responder_.on_result<PlantAnswer>(
                    [self = shared_from_this()](const PlantAnswer& answer) {
                      const auto times = decode_records<Time>(answer.results);
                      if (times.empty()) return self->search_first_version();
                      const Time start_time = std::ranges::max(times);
                      if (start_time == kMinTime)
                        return self->continue_search();
                      self->query_location({.time = start_time}, {},
                                           &PartTracer::handle_entry);
                    }));
  }

  void search_first_version() {
    const pb::Genesis& genesis = context_.service.get_genesis();
    const std::vector<Time> times = list_switch_times(genesis, kMinTime, time_);
    if (genesis.model_version() > 1 || times.empty()) {
      return handle_unknown_id(absl::NotFoundError(
          fmt::format("part={} has not been in the plant through time={}",
                      quote_text(id_), format_time(time_))));
    }
    time_ = absent_time_ = times.front() + 1;
    continue_search();
  }

  // Bisects (`before`, `after`] for the time at which a source, which numbers
  // its parts consecutively, released the part. Reads only that source's LP.
  void find_entry(const plant::PartId& id, Time before, Time after) {
    if (after - before == 1) {
      return query_location({.time = after}, {}, &PartTracer::handle_entry);
    }
    const Time middle = std::midpoint(before, after);
    query_plant(context_, responder_.get_client(), {.time = middle},
                create_object_query(context_, "departures", id.get_origin()),
                [=, self = shared_from_this()](
                    const absl::StatusOr<PlantAnswer>& answer) {
                  if (!answer.ok() && !absl::IsOutOfRange(answer.status())) {
                    return self->handle_error(answer.status());
                  }
                  const bool has_entered =
                      answer.ok() &&
                      decode_record<std::uint64_t>(answer->results.at(0)) >
                          id.get_serial_number();
                  self->find_entry(id, has_entered ? before : middle,
                                   has_entered ? middle : after);
                });
  }

  void handle_entry(const PlantAnswer& answer, std::string location) {
    if (location.empty()) return continue_search();
    handle_probe(answer, std::move(location));
  }

  void continue_search() {
    const Time start_time = context_.service.get_genesis().start_time();
    Time time = 0;
    if (present_time_) {
      if (absent_time_ - *present_time_ <= kExitTimePrecision) {
        body_["last_seen"] = format_time(*present_time_);
        return append_location({}, last_location_);
      }
      time = *present_time_ + (absent_time_ - *present_time_) / 2;
    } else {
      const Duration lookback =
          std::max(kFirstLookback, 2 * (time_ - absent_time_));
      if (absent_time_ == start_time || lookback > kMaxLookback) {
        return send_not_found();
      }
      time = std::max(start_time, time_ - lookback);
    }
    query_location({.time = time}, {}, &PartTracer::handle_probe);
  }

  void handle_probe(const PlantAnswer& answer, std::string location) {
    if (location.empty()) {
      absent_time_ = answer.time;
    } else {
      present_time_ = answer.time;
      last_location_ = std::move(location);
    }
    continue_search();
  }

  void append_location(const PlantAnswer& /*answer*/, std::string location) {
    if (location.empty()) return send_locations(/*is_truncated=*/true);
    std::string_view bytes = location;
    const auto header = consume_record<LocationHeader>(bytes);
    locations_.push_back(json::parse(bytes));
    const bool has_previous = header.previous_object != plant::kNoObject;
    if (!has_previous || locations_.size() == limit_) {
      return send_locations(has_previous);
    }
    query_location(
        {.time = header.arrival_time - 1},
        {context_.service.get_model().object_lps.at(header.previous_object)},
        &PartTracer::append_location);
  }

  void send_locations(bool is_truncated) {
    body_["locations"] = std::move(locations_);
    body_["truncated"] = is_truncated;
    responder_.send_json(body_);
  }

  void send_not_found() {
    handle_unknown_id(absl::NotFoundError(fmt::format(
        "part={} is not in the plant at time={}, and was not found at sampled "
        "times back to {}; set at to a time when it was present",
        quote_text(id_), format_time(time_), format_time(absent_time_))));
  }

  // Traces another spelling of the ID, or else sends `error`. Departures are
  // found only by the exact ID, so upper case is tried for a part that has
  // left.
  void handle_unknown_id(const absl::Status& error) {
    if (!ignores_case_) return responder_.send_error(error);
    const Time commit_point = context_.service.get_statistics().commit_point;
    query_plant(
        context_, responder_.get_client(),
        {.time = std::min(selection_.time.value_or(kMaxTime), commit_point)},
        {"part_spelling", id_},
        responder_.on_result<PlantAnswer>(
            [self = shared_from_this(), error](const PlantAnswer& answer) {
              std::string id = std::ranges::max(answer.results);
              if (id.empty()) id = absl::AsciiStrToUpper(self->id_);
              if (id == self->id_) return self->responder_.send_error(error);
              std::make_shared<PartTracer>(self->context_, self->responder_,
                                           std::move(id), self->selection_,
                                           self->limit_, /*ignores_case=*/false)
                  ->start_trace();
            }));
  }

  ApiContext& context_;
  const Responder responder_;
  const std::string id_;
  const TimeSelection selection_;
  const bool ignores_case_;
  std::shared_ptr<const plant::PlantDefinition> plant_;
  plant::PartId part_id_;
  bool has_departures_ = false;
  std::uint64_t limit_;
  json body_;
  // Newest first.
  json locations_ = json::array();
  Time time_ = 0;
  // The part left after present_time_ and at or before absent_time_.
  std::optional<Time> present_time_;
  Time absent_time_ = 0;
  std::string last_location_;
};

absl::Status get_part(ApiContext& context, HttpRequest& request,
                      const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const TimeSelection selection,
                            parse_time_selection(request));
  TWINWARP_ASSIGN_OR_RETURN(
      const auto limit,
      parse_integer_parameter(request, "limit", 1, kMaxLocationCount));
  TWINWARP_ASSIGN_OR_RETURN(const bool ignores_case,
                            parse_boolean_parameter(request, "ignore_case"));
  std::make_shared<PartTracer>(context, responder, request.path_parameter,
                               selection, limit.value_or(kDefaultLocationCount),
                               ignores_case)
      ->start_trace();
  return absl::OkStatus();
}

}  // namespace

void add_part_routes(ApiContext& context) {
  register_snapshot_function(context, "part", locate_part,
                             {select_greatest_result});
  register_snapshot_function(context, "departures", count_departures);
  register_snapshot_function(context, "departure", look_up_departure);
  register_snapshot_function(context, "part_spelling", find_part_spelling,
                             {select_greatest_result});
  register_snapshot_function(context, "order_start", find_order_start);
  register_exit_function(context);
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/parts/{id}",
       .role = Role::kRead,
       .query_parameters = {"at", "consistency", "limit", "ignore_case"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_part)});
}

}  // namespace twinwarp
