#include "api/query/part_exit.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "api/orders/order_list.h"
#include "base/record_codec.h"
#include "http/request_parsing.h"
#include "plant/inventory/inventory_records.h"
#include "plant/tracking/directory.h"

namespace twinwarp {
namespace {

// Each halving costs one simulation from a checkpoint of the forecast.
constexpr Duration kPredictedExitPrecision = 100 * kMillisecond;

void query_home_object(ApiContext& context,
                       const std::shared_ptr<RequestControl>& client,
                       const PlantQuery& query, Time time,
                       Callback<plant::DepartureLookup> done) {
  query_plant(context, client, {.time = time}, query,
              [&context, client, query, done = std::move(done)](
                  const absl::StatusOr<PlantAnswer>& answer) {
                if (!answer.ok()) return done(answer.status());
                const auto departure = decode_record<plant::DepartureLookup>(
                    answer->results.at(0));
                if (departure.eviction_time == kMinTime) return done(departure);
                query_home_object(context, client, query,
                                  departure.eviction_time, done);
              });
}

// Bisects the interval for the time at which the exit stops being pending.
class ExitSearch : public std::enable_shared_from_this<ExitSearch> {
 public:
  ExitSearch(ApiContext& context, std::string id, Interval interval,
             Callback<std::optional<Time>> done)
      : context_(context),
        id_(std::move(id)),
        fork_time_(interval.from),
        interval_(interval),
        done_(std::move(done)) {}

  void probe_forecast(Time time) {
    context_.query_forecast(
        time,
        {.function = kExitPendingFunction,
         .argument = id_,
         .fork_time = fork_time_},
        [self = shared_from_this()](const absl::StatusOr<PlantAnswer>& answer) {
          if (!answer.ok()) return self->done_(answer.status());
          self->handle_probe(*answer);
        });
  }

 private:
  // The first two probes are at the ends of the interval.
  void handle_probe(const PlantAnswer& answer) {
    if (answer.commit_point != fork_time_) {
      return done_(create_forecast_replaced_error());
    }
    const bool is_pending = is_exit_pending(answer);
    if (answer.time == fork_time_) {
      if (is_pending) return probe_forecast(interval_.to);
      return done_(absl::UnavailableError(
          fmt::format("part={} was identified after the forecast's "
                      "commit_point={}; the next forecast will have it",
                      quote_text(id_), format_time(fork_time_))));
    }
    if (answer.time == interval_.to && is_pending) return done_(std::nullopt);
    (is_pending ? interval_.from : interval_.to) = answer.time;
    if (interval_.to - interval_.from <= kPredictedExitPrecision) {
      return done_(interval_.from);
    }
    probe_forecast(std::midpoint(interval_.from, interval_.to));
  }

  ApiContext& context_;
  const std::string id_;
  const Time fork_time_;
  Interval interval_;
  const Callback<std::optional<Time>> done_;
};

bool has_planned_order(const PlantVersion& version, const Snapshot& snapshot,
                       const plant::PartId& id) {
  return std::ranges::any_of(
      list_body_orders(version, snapshot), [&](const SourceOrder& entry) {
        return entry.order.id == id &&
               entry.order.status == plant::OrderStatus::kPlanned;
      });
}

}  // namespace

bool is_entry_pending(const PlantVersion& version, const ObjectState& state,
                      const plant::PartId& id) {
  const plant::ObjectDefinition& origin =
      version.get_definition().objects[state.object];
  const plant::StateView view(state.bytes);
  const std::uint64_t serial_number = id.get_serial_number();
  std::uint64_t next_serial_number =
      view.get_core().admitted_count +
      view.copy_record<plant::SerialOffsetRecord>().offset;
  // A later edit may restore a removed source, which continues its numbers.
  if (origin.type != plant::ObjectType::kSource)
    return serial_number >= next_serial_number;
  if (!version.has_gates())
    return serial_number >=
           version.count_parts({.objects = {state}}).handoff_count;
  if (origin.has_body_id_sensor)
    next_serial_number += plant::kUnreadSerialOffset;
  // The part in the source may have an order's ID until that is cancelled.
  return serial_number >= next_serial_number - std::min<std::uint64_t>(
                                                   view.get_core().part_count,
                                                   next_serial_number) ||
         plant::holds_part(view, id);
}

bool is_release_pending(const PlantVersion& version, const Snapshot& snapshot,
                        const plant::PartId& id) {
  const plant::PlantDefinition& plant = version.get_definition();
  if (plant::is_real_id(plant, id)) return false;
  const auto origin = std::ranges::find(snapshot.objects, id.get_origin(),
                                        &ObjectState::object);
  return origin != snapshot.objects.end() &&
         plant.objects[origin->object].type == plant::ObjectType::kSource &&
         is_entry_pending(version, *origin, id);
}

void query_departure(ApiContext& context,
                     const std::shared_ptr<RequestControl>& client,
                     const plant::PlantDefinition& plant,
                     const plant::PartId& id, Time time,
                     Callback<plant::DepartureLookup> done) {
  PlantQuery query = create_object_query(context, "departure",
                                         plant::get_home_object(plant, id));
  query.argument = encode_record(id);
  query_home_object(context, client, query, time, std::move(done));
}

void register_exit_function(ApiContext& context) {
  register_snapshot_function(
      context, kExitPendingFunction,
      [](const PlantVersion& plant, const Snapshot& snapshot,
         std::string_view id) {
        const plant::PartId part_id = plant::PartId::parse_text(id).value();
        const bool is_pending = plant.find_part(snapshot, id) ||
                                is_release_pending(plant, snapshot, part_id) ||
                                has_planned_order(plant, snapshot, part_id);
        return std::string(is_pending ? "pending" : "");
      },
      {select_greatest_result});
}

bool is_exit_pending(const PlantAnswer& answer) {
  return !std::ranges::all_of(answer.results, &std::string::empty);
}

void predict_exit(ApiContext& context, std::string id, Interval interval,
                  Callback<std::optional<Time>> done) {
  TWINWARP_CHECK(interval.from < interval.to);
  std::make_shared<ExitSearch>(context, std::move(id), interval,
                               std::move(done))
      ->probe_forecast(interval.from);
}

absl::Status create_forecast_replaced_error() {
  return absl::UnavailableError("the forecast was replaced during the request");
}

}  // namespace twinwarp
