#include "api/orders/repetition_query.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/record_codec.h"
#include "plant/definition/parameters.h"
#include "plant/definition/sensors.h"
#include "plant/orders/orders.h"
#include "plant/orders/repetition_check.h"

namespace twinwarp {
namespace {

// From the index and the sized array of OrderChange of each source, to one
// RepetitionVerdict for each.
constexpr char kRepetitionFunction[] = "order_repetitions";

std::string collect_repetition_verdicts(const PlantVersion& version,
                                        const Snapshot& snapshot,
                                        std::string_view argument) {
  std::string verdicts;
  if (!version.has_gates()) return verdicts;
  const plant::PlantDefinition& definition = version.get_definition();
  while (!argument.empty()) {
    const auto source = consume_record<ObjectIndex>(argument);
    auto changes =
        decode_array<plant::OrderChange>(consume_sized_bytes(argument));
    const auto state =
        std::ranges::find(snapshot.objects, source, &ObjectState::object);
    // A failed object may have no state.
    if (state == snapshot.objects.end() ||
        definition.objects[source].type != plant::ObjectType::kSource ||
        get_model_bytes(state->bytes).size() < sizeof(plant::Core) ||
        !plant::has_orders(plant::StateView(state->bytes))) {
      continue;
    }
    // An edit that is not committed yet may have added these.
    for (plant::OrderChange& change : changes) {
      if (change.variant >= definition.variants.size())
        change.variant = plant::kNoAttribute;
      if (change.color >= definition.colors.size())
        change.color = plant::kNoAttribute;
    }
    const plant::PlantModel model(version.share_definition(), /*seed=*/0,
                                  plant::Mode::kLive);
    append_record(verdicts,
                  plant::check_repetitions(model, source, state->bytes,
                                           snapshot.time, changes));
  }
  return verdicts;
}

absl::StatusOr<std::uint32_t> count_repeated_orders(const PlantAnswer& answer) {
  using Verdict = plant::RepetitionVerdict;
  std::uint32_t count = 0;
  for (const Verdict& verdict : decode_records<Verdict>(answer.results)) {
    count += verdict.repeated_count;
    if (verdict.doubt == Verdict::kNone) continue;
    return absl::AlreadyExistsError(fmt::format(
        "sequence_cycle: is required, because {} orders from id=\"{}\" on have "
        "the id and sequence of orders that have started, and {}; send "
        "sequence_cycle={} to repeat or correct those, or {} for new bodies",
        verdict.doubtful_count, verdict.first_id.format_text(),
        verdict.doubt == Verdict::kLooksRepeated
            ? "their attributes do not show that the sequence has wrapped"
            : "the sequence may have wrapped",
        verdict.cycle_index, verdict.cycle_index + 1));
  }
  return count;
}

}  // namespace

void register_repetition_function(ApiContext& context) {
  register_snapshot_function(context, kRepetitionFunction,
                             collect_repetition_verdicts);
}

PlantQuery create_repetition_query(const plant::PlantDefinition& plant,
                                   std::span<const Reading> readings) {
  std::map<ObjectIndex, std::vector<plant::OrderChange>> changes;
  for (const Reading& reading : readings) {
    if (plant::get_parameter(reading.sensor) != plant::Parameter::kOrder)
      continue;
    plant::OrderChange change =
        plant::parse_order_value(plant, reading.value.get_string()).value();
    change.sequence = reading.sequence;
    if (plant::may_be_repetition(change))
      changes[plant::get_sensor_object(plant, reading.sensor)].push_back(
          change);
  }
  PlantQuery query = {kRepetitionFunction};
  for (const auto& [source, source_changes] : changes) {
    append_record(query.argument, source);
    append_sized_bytes(query.argument, get_array_bytes(source_changes));
    query.lps.push_back(plant.objects[source].lp);
  }
  std::ranges::sort(query.lps);
  query.lps.erase(std::unique(query.lps.begin(), query.lps.end()),
                  query.lps.end());
  return query;
}

void query_repetitions(ApiContext& context, const Responder& responder,
                       PlantQuery query, Callback<std::uint32_t> done) {
  if (query.lps.empty()) return done(0);
  query_plant(
      context, responder.get_client(), {}, std::move(query),
      [done = std::move(done)](const absl::StatusOr<PlantAnswer>& answer) {
        done(answer.ok() ? count_repeated_orders(*answer) : answer.status());
      });
}

}  // namespace twinwarp
