#include "api/query/part_routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "api/orders/order_list.h"
#include "api/orders/started_body_query.h"
#include "api/query/part_exit.h"
#include "api/query/part_renaming.h"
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
// The answers of earlier model versions have the time at which a bisection of
// the whole plant ends.
constexpr ModelVersion kFirstFollowingModelVersion = 5;
// Only from this model version on, an answer has `renamed_to`.
constexpr ModelVersion kFirstRenamingModelVersion = 6;
// A part is followed from this long after its entry, with this first step.
constexpr Duration kFirstFollowingStep = 30 * kSecond;
constexpr std::size_t kMaxNearLpCount = 6;

// Precedes the JSON of a location.
struct LocationHeader {
  Time arrival_time = 0;
  std::uint64_t previous_object = plant::kNoObject;
  std::uint64_t object = plant::kNoObject;
};

// Returns nothing if the part is not in `snapshot`.
std::string locate_part(const PlantVersion& plant, const Snapshot& snapshot,
                        std::string_view id) {
  const auto location = plant.find_part(snapshot, id);
  if (!location) return "";
  return encode_record(LocationHeader{location->arrival_time,
                                      location->previous_object,
                                      location->object}) +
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

// `argument` is a generated PartId. Returns nothing while its entry is pending.
std::string check_part_entry(const PlantVersion& plant,
                             const Snapshot& snapshot,
                             std::string_view argument) {
  const auto id = decode_record<plant::PartId>(argument);
  const auto state = std::ranges::find(snapshot.objects, id.get_origin(),
                                       &ObjectState::object);
  return state == snapshot.objects.end() || is_entry_pending(plant, *state, id)
             ? ""
             : "entered";
}

// `argument` is a PartId.
std::string look_up_departure(const PlantVersion& plant,
                              const Snapshot& snapshot,
                              std::string_view argument) {
  return encode_record(
      plant::find_departure(plant.get_definition(), snapshot,
                            decode_record<plant::PartId>(argument)));
}

struct OrderStartLookup {
  // kMinTime if no source has the started order.
  Time start_time = kMinTime;
  // A source may have evicted the orders that ended through this time.
  Time eviction_time = kMinTime;
};

// `argument` is a PartId. Returns an OrderStartLookup.
std::string find_order_start(const PlantVersion& plant,
                             const Snapshot& snapshot,
                             std::string_view argument) {
  const auto id = decode_record<plant::PartId>(argument);
  OrderStartLookup lookup;
  std::map<std::uint64_t, std::vector<Time>> end_times;
  for (const auto& [source, order, due_time] :
       list_body_orders(plant, snapshot)) {
    if (order.status == plant::OrderStatus::kPlanned) continue;
    end_times[source].push_back(order.end_time);
    if (order.id == id && order.status == plant::OrderStatus::kStarted)
      lookup.start_time = std::max(lookup.start_time, order.end_time);
  }
  for (const auto& [source, times] : end_times) {
    if (times.size() < plant::kMaxEndedOrderCount) continue;
    lookup.eviction_time =
        std::max(lookup.eviction_time, std::ranges::min(times));
  }
  return encode_record(lookup);
}

// Returns the sorted LPs that a part in `start` can reach by the fewest links.
std::vector<LpIndex> list_near_lps(const plant::PlantDefinition& plant,
                                   ObjectIndex start) {
  std::set<LpIndex> lps;
  std::vector<ObjectIndex> queue = {start};
  absl::flat_hash_set<ObjectIndex> queued = {start};
  for (std::size_t index = 0;
       index < queue.size() && lps.size() < kMaxNearLpCount; ++index) {
    const plant::ObjectDefinition& object = plant.objects[queue[index]];
    lps.insert(object.lp);
    for (const plant::Link& output : object.outputs) {
      if (queued.insert(output.peer).second) queue.push_back(output.peer);
    }
  }
  return {lps.begin(), lps.end()};
}

// Whether the directory records a departure of `id` during `version`.
bool is_departure_recorded(const PlantVersion& version,
                           const plant::PartId& id) {
  return version.has_gates() && version.get_definition().has_body_id_sensors &&
         plant::has_departure_record(version.get_definition(), id);
}

// Finds a part in the whole plant, then follows its previous locations, each of
// which is on one known LP. A part that has left either has a departure record,
// or left during versions that record none for it. Then it was present at their
// start, or entered with a serial number or an order, and is followed from that
// time to its exit.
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

  // Ends with `on_result` instead of a response, unless it fails.
  void start_search(PartSearchHandler on_result) {
    on_result_ = std::move(on_result);
    start_trace();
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
      return departure_ ? trace_departure(*departure_) : send_not_found();
    send_locations(/*is_truncated=*/true);
  }

  void handle_first_location(const PlantAnswer& answer, std::string location) {
    body_ = describe_consistency(answer);
    body_["id"] = order_id_.value_or(id_);
    body_["present"] = !location.empty();
    time_ = absent_time_ = answer.time;
    if (answer.commit_point) limit_ = 1;
    if (!location.empty() && on_result_) return on_result_(std::nullopt);
    if (!location.empty()) return append_location(answer, std::move(location));
    const auto id = plant::PartId::parse_text(id_);
    if (!id) return send_not_found();
    part_id_ = *id;
    plant_ = answer.plant;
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
    if (!time) return handle_unreleased_part(fork_time);
    context_.query_forecast(
        *time, {.function = "part", .argument = id_, .fork_time = fork_time},
        responder_.on_result<PlantAnswer>(
            [self = shared_from_this(), fork_time](const PlantAnswer& answer) {
              if (answer.commit_point != fork_time) {
                return self->handle_error(create_forecast_replaced_error());
              }
              std::string location = std::ranges::max(answer.results);
              // The source has skipped the serial number.
              if (location.empty())
                return self->handle_unreleased_part(fork_time);
              self->body_["last_seen"] = format_time(answer.time);
              self->body_["exit_predicted"] = true;
              self->append_location(answer, std::move(location));
            }));
  }

  // The forecast has not released the part, but the live twin may have.
  void handle_unreleased_part(Time fork_time) {
    query_plant(
        context_, responder_.get_client(), {.time = time_}, {"part", id_},
        responder_.on_result<PlantAnswer>(
            [self = shared_from_this(), fork_time](const PlantAnswer& answer) {
              if (std::ranges::max(answer.results).empty())
                return self->find_absent_part();
              self->handle_error(absl::UnavailableError(
                  fmt::format("part={} entered after the forecast's "
                              "commit_point={}; the next forecast will have it",
                              quote_text(self->id_), format_time(fork_time))));
            }));
  }

  bool has_origin() const {
    return part_id_.is_generated() &&
           part_id_.get_origin() < plant_->get_definition().objects.size();
  }

  void find_absent_part() {
    search_start_time_ = std::min(get_history_start(context_), time_);
    if (!plant_->has_gates()) return search_entry();
    query_departure(
        context_, responder_.get_client(), plant_->get_definition(), part_id_,
        time_,
        std::bind_front(&PartTracer::handle_departure, shared_from_this()));
  }

  void handle_departure(const absl::StatusOr<plant::DepartureLookup>& lookup) {
    if (!lookup.ok() && !absl::IsOutOfRange(lookup.status()))
      return handle_error(lookup.status());
    if (lookup.ok() && lookup->reason == plant::DepartureReason::kAdopted) {
      return probe_presence(std::max(search_start_time_, lookup->time),
                            [this] { search_entry(); });
    }
    if (lookup.ok() && lookup->time != kMinTime) {
      departure_ = *lookup;
      if (is_departure_recorded(*plant_, part_id_))
        return trace_departure(*lookup);
      // An order may have used the ID again.
      search_start_time_ = std::max(search_start_time_, lookup->time);
    }
    if (part_id_.is_generated() || departure_) return search_entry();
    query_started_bodies(
        context_, responder_, {part_id_}, time_,
        std::bind_front(&PartTracer::trace_started_body, shared_from_this()));
  }

  void trace_started_body(const std::vector<StartedBody>& bodies) {
    if (bodies.empty()) return search_entry();
    const auto tracer = std::make_shared<PartTracer>(
        context_, responder_, bodies[0].provisional_id.format_text(),
        selection_, limit_, /*ignores_case=*/false);
    tracer->order_id_ = id_;
    tracer->start_search(on_result_);
  }

  void trace_departure(const plant::DepartureLookup& departure) {
    if (on_result_) return on_result_(departure);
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

  // Searches the exit if the part is in `lps`, or by default in the plant, at
  // `time`.
  void probe_presence(Time time, std::function<void()> on_absence,
                      std::vector<LpIndex> lps = {}) {
    query_plant(context_, responder_.get_client(), {.time = time},
                {"part", id_, std::move(lps)},
                [self = shared_from_this(), on_absence = std::move(on_absence)](
                    const absl::StatusOr<PlantAnswer>& answer) {
                  if (!answer.ok()) return self->handle_error(answer.status());
                  std::string location = std::ranges::max(answer->results);
                  if (location.empty()) return on_absence();
                  self->handle_probe(*answer, std::move(location));
                });
  }

  void search_entry() {
    if (!has_origin()) return search_version(time_);
    find_entry(search_start_time_ - 1, time_);
  }

  // Bisects (`before`, `after`] for the time at which the entry of the part
  // stopped being pending. Reads only the LP of its origin.
  void find_entry(Time before, Time after) {
    if (follows_part() && after - before <= kFirstFollowingStep &&
        near_lps_.empty()) {
      near_lps_ =
          list_near_lps(plant_->get_definition(), part_id_.get_origin());
      return probe_presence(
          after, [=, this] { find_entry(before, after); }, near_lps_);
    }
    if (after - before == 1) {
      return probe_presence(after, [this, before] {
        if (before < search_start_time_) return search_version(time_);
        // The part may have left the plant from its source.
        probe_presence(before, [this] { search_version(time_); });
      });
    }
    const Time middle = std::midpoint(before, after);
    PlantQuery query =
        create_object_query(context_, "part_entry", part_id_.get_origin());
    query.argument = encode_record(part_id_);
    query_plant(
        context_, responder_.get_client(), {.time = middle}, std::move(query),
        [=,
         self = shared_from_this()](const absl::StatusOr<PlantAnswer>& answer) {
          if (!answer.ok() && !absl::IsOutOfRange(answer.status())) {
            return self->handle_error(answer.status());
          }
          const bool has_entered =
              answer.ok() && !answer->results.at(0).empty();
          self->find_entry(has_entered ? before : middle,
                           has_entered ? middle : after);
        });
  }

  // Searches the version of `time` through that time, and then the earlier
  // ones.
  void search_version(Time time) {
    if (time < search_start_time_) {
      if (has_later_records_) return finish_search();
      return probe_presence(search_start_time_, [this] { finish_search(); });
    }
    load_plant_version(
        context_, time,
        responder_.on_result<SharedPlantVersion>(std::bind_front(
            &PartTracer::handle_version, shared_from_this(), time)));
  }

  void handle_version(Time time, const SharedPlantVersion& version) {
    if (!version->has_gates() &&
        plant::has_departure_record(plant_->get_definition(), part_id_)) {
      time_ = std::min(time_, time + 1);
      return probe_presence(time_, [this] {
        absent_time_ = time_;
        continue_search();
      });
    }
    const std::vector<Time> switch_times =
        list_switch_times(context_.service.get_genesis(), kMinTime, time);
    const Time previous_time =
        switch_times.empty() ? kMinTime : switch_times.back();
    const bool has_records = is_departure_recorded(*version, part_id_);
    if (!std::exchange(has_later_records_, has_records) && has_records) {
      return probe_presence(
          time, [this, previous_time] { search_version(previous_time); });
    }
    if (has_records || has_origin()) return search_version(previous_time);
    query_plant(context_, responder_.get_client(), {.time = time},
                {"order_start", encode_record(part_id_)},
                std::bind_front(&PartTracer::handle_orders, shared_from_this(),
                                previous_time));
  }

  // `previous_time` is the end of the version before that of `answer`.
  void handle_orders(Time previous_time,
                     const absl::StatusOr<PlantAnswer>& answer) {
    if (!answer.ok()) return handle_error(answer.status());
    Time start_time = kMinTime;
    Time next_time = previous_time;
    for (const auto& lookup :
         decode_records<OrderStartLookup>(answer->results)) {
      start_time = std::max(start_time, lookup.start_time);
      next_time = std::clamp(lookup.eviction_time, next_time, answer->time - 1);
    }
    if (start_time < search_start_time_) return search_version(next_time);
    probe_presence(start_time,
                   [this, next_time] { search_version(next_time); });
  }

  void finish_search() {
    if (departure_) return trace_departure(*departure_);
    // A reader may adopt a body some time after it has chosen the serial
    // number.
    if (!plant::has_departure_record(plant_->get_definition(), part_id_))
      return continue_search();
    const bool has_all_history =
        search_start_time_ == context_.service.get_genesis().start_time();
    handle_unknown_id(absl::NotFoundError(fmt::format(
        "part={} has not been in the plant {}through time={}", quote_text(id_),
        has_all_history ? ""
                        : fmt::format("from history_start={} ",
                                      format_time(search_start_time_)),
        format_time(time_))));
  }

  void continue_search() {
    if (present_time_ && on_result_)
      return on_result_(plant::DepartureLookup{});
    Time time = 0;
    if (present_time_) {
      if (absent_time_ - *present_time_ <= kExitTimePrecision)
        return trace_exit();
      if (follows_part()) return follow_part();
      time = *present_time_ + (absent_time_ - *present_time_) / 2;
    } else {
      const Duration lookback =
          std::max(kFirstLookback, 2 * (time_ - absent_time_));
      if (absent_time_ == search_start_time_ || lookback > kMaxLookback) {
        return send_not_found();
      }
      time = std::max(search_start_time_, time_ - lookback);
    }
    query_location({.time = time}, {}, &PartTracer::handle_probe);
  }

  ModelVersion find_model_version() const {
    const pb::Genesis& genesis = context_.service.get_genesis();
    return get_model_version(genesis, find_version(genesis, time_));
  }

  bool follows_part() const {
    return find_model_version() >= kFirstFollowingModelVersion;
  }

  // Advances in doubling steps, and reads only the LPs near the last location.
  // Once it has left those, the whole plant shows whether it has only moved.
  void follow_part() {
    const Time end_time = std::min(missed_time_, absent_time_);
    const Duration length = end_time - *present_time_;
    if (length <= kExitTimePrecision)
      return query_location({.time = end_time}, {}, &PartTracer::handle_probe);
    const Time time = *present_time_ + std::min(following_step_, length / 2);
    following_step_ = 2 * (time - *present_time_);
    probe_presence(
        time,
        [this, time] {
          missed_time_ = time;
          follow_part();
        },
        near_lps_);
  }

  void trace_exit() {
    body_["last_seen"] = format_time(*present_time_);
    if (!has_origin() || order_id_ ||
        find_model_version() < kFirstRenamingModelVersion ||
        !plant_->get_definition().has_body_id_sensors)
      return append_location({}, last_location_);
    find_new_id(context_, responder_.get_client(),
                {part_id_, {*present_time_, absent_time_}, near_lps_},
                responder_.on_result<std::optional<std::string>>(
                    [self = shared_from_this()](const auto& id) {
                      if (id) self->body_["renamed_to"] = *id;
                      self->append_location({}, self->last_location_);
                    }));
  }

  void handle_probe(const PlantAnswer& answer, std::string location) {
    if (location.empty()) {
      absent_time_ = answer.time;
    } else {
      present_time_ = answer.time;
      std::vector<LpIndex> lps =
          list_near_lps(answer.plant->get_definition(),
                        decode_record<LocationHeader>(location).object);
      if (answer.time >= missed_time_ ||
          !std::ranges::includes(near_lps_, lps)) {
        missed_time_ = kMaxTime;
        following_step_ = std::max(following_step_, kFirstFollowingStep);
      }
      near_lps_ = std::move(lps);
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
    if (on_result_) return on_result_(std::nullopt);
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
  // The requested ID, if `id_` is the provisional one of that order's body.
  std::optional<std::string> order_id_;
  PartSearchHandler on_result_;
  SharedPlantVersion plant_;
  plant::PartId part_id_;
  std::optional<plant::DepartureLookup> departure_;
  // No earlier time is searched.
  Time search_start_time_ = 0;
  // is_departure_recorded of the version that was searched last.
  bool has_later_records_ = true;
  std::uint64_t limit_;
  json body_;
  // Newest first.
  json locations_ = json::array();
  Time time_ = 0;
  // The part left after present_time_ and at or before absent_time_.
  std::optional<Time> present_time_;
  Time absent_time_ = 0;
  std::string last_location_;
  // Of last_location_. The part is in none of them at missed_time_.
  std::vector<LpIndex> near_lps_;
  Time missed_time_ = kMaxTime;
  Duration following_step_ = kFirstFollowingStep;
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

void search_departed_part(ApiContext& context, const Responder& responder,
                          const plant::PartId& id, Time time,
                          PartSearchHandler on_result) {
  std::make_shared<PartTracer>(context, responder, id.format_text(),
                               TimeSelection{.time = time}, /*limit=*/1,
                               /*ignores_case=*/false)
      ->start_search(std::move(on_result));
}

void add_part_routes(ApiContext& context) {
  register_snapshot_function(context, "part", locate_part,
                             {select_greatest_result});
  register_snapshot_function(context, "part_entry", check_part_entry);
  register_snapshot_function(context, "departure", look_up_departure);
  register_snapshot_function(context, "part_spelling", find_part_spelling,
                             {select_greatest_result});
  register_snapshot_function(context, "order_start", find_order_start);
  register_exit_function(context);
  register_renaming_function(context);
  register_started_body_functions(context);
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/parts/{id}",
       .role = Role::kRead,
       .query_parameters = {"at", "consistency", "limit", "ignore_case"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_part)});
}

}  // namespace twinwarp
