// Random plants follow a ground truth with another seed, through readings that
// are polled, sparse, repeated or lost.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "plant/generator/ground_truth.h"
#include "plant/model/simulation.h"
#include "plant/testing/invariants.h"
#include "plant/testing/random_plant.h"

namespace twinwarp::plant {
namespace {

constexpr Duration kDuration = 6 * kMinute;
constexpr Time kEndTime = kTestStartTime + kDuration;
constexpr ObjectIndex kSink = RandomPlant::kObjectCount - 1;

enum class Sampling { kEdges, kPolled, kSparse, kRepeated, kLost };

GroundTruth create_ground_truth(std::shared_ptr<const PlantDefinition> plant,
                                std::uint64_t twin_seed) {
  return {std::move(plant), twin_seed + 1000, kTestStartTime};
}

// Appends the value of a level every `period`.
void poll_level(const std::vector<Reading>& edges, Duration period,
                std::vector<Reading>& readings) {
  std::size_t next = 0;
  for (Time time = kTestStartTime + 2; time <= kEndTime; time += period) {
    while (next < edges.size() && edges[next].time <= time) ++next;
    if (next > 0)
      readings.push_back({time, edges[0].sensor, 0, edges[next - 1].value});
  }
}

void sample_edges(const std::vector<Reading>& edges, Sampling sampling,
                  RandomPlant& random, std::vector<Reading>& readings) {
  if (sampling == Sampling::kPolled || sampling == Sampling::kSparse) {
    return poll_level(edges, (sampling == Sampling::kPolled ? 1 : 45) * kSecond,
                      readings);
  }
  for (Reading edge : edges) {
    if (sampling == Sampling::kLost && edge.time > kTestStartTime + 2 &&
        random.draw_index(5) == 0) {
      continue;
    }
    edge.sequence *= 2;
    readings.push_back(edge);
    ++edge.sequence;
    if (sampling == Sampling::kRepeated) readings.push_back(edge);
  }
}

// Returns the readings of the gates in ReadingOrder. Odd seeds have tags that
// the model cannot generate.
std::vector<Reading> draw_gate_readings(
    const std::shared_ptr<const PlantDefinition>& plant, std::uint64_t seed,
    bool has_readers, bool is_faultless, RandomPlant& random) {
  std::map<SensorIndex, std::vector<Reading>> edges;
  for (SensorIndex sensor = 0; sensor < plant->sensors.size(); ++sensor) {
    if (plant->sensors[sensor].kind == SensorKind::kCounter) {
      edges[sensor].push_back({kTestStartTime + 2, sensor});
    }
  }
  for (Reading edge : create_ground_truth(plant, seed).run_until(kEndTime)) {
    const SensorKind kind = plant->sensors[edge.sensor].kind;
    if (!is_gate(kind) || (kind == SensorKind::kBodyId && !has_readers))
      continue;
    if (kind == SensorKind::kBodyId && seed % 2 == 1) {
      edge.value =
          Value::from_string(fmt::format("V{}", edge.value.get_string()));
    }
    edge.time += 2;
    edges[edge.sensor].push_back(edge);
  }
  std::vector<Reading> readings;
  for (const auto& [sensor, series] : edges) {
    auto sampling = static_cast<Sampling>(random.draw_index(5));
    // Completion events have no level to poll.
    if (is_faultless ||
        (plant->sensors[sensor].kind == SensorKind::kCycleComplete &&
         sampling != Sampling::kLost)) {
      sampling = Sampling::kEdges;
    }
    sample_edges(series, sampling, random, readings);
  }
  std::ranges::sort(readings, ReadingOrder());
  return readings;
}

// Has mutable data, so it is only for the sequential engine.
class ShipmentRecorder final : public PlantModel {
 public:
  using PlantModel::PlantModel;

  void handle_event(const Event& event, EventContext& context) const override {
    const auto message = event.payload.decode<Message>();
    if (!event.is_reading() && message.kind == MessageKind::kLocationUpdate &&
        message.number == kNoObject &&
        static_cast<DepartureReason>(message.link) ==
            DepartureReason::kShipped) {
      ++shipment_counts[message.part.id.format_text()];
    }
    // Only a reader that has sighted the ID revokes its shipment.
    if (!event.is_reading() && message.kind == MessageKind::kLookupReply &&
        static_cast<SightingStage>(message.link) == SightingStage::kRecalled) {
      EXPECT_EQ(shipment_counts.erase(message.part.id.format_text()), 1);
    }
    if (!event.is_reading() && message.kind == MessageKind::kRecall) {
      if (message.part.id == PartId{}) {
        unidentified_count += message.flag ? 1 : -1;
      } else if (!message.flag) {
        unidentified_count +=
            get_definition().objects[event.receiver].section.is_counted;
      }
    }
    PlantModel::handle_event(event, context);
  }

  mutable std::map<std::string, int> shipment_counts;
  // Shipments that a gate has counted, and whose ID was revoked, plus the
  // corrections for parts without an ID in a final repair loop.
  mutable std::int64_t unidentified_count = 0;
};

// The jobs that have ended, from the hand-offs instead of the gate's account.
std::int64_t count_jobs(const PlantDefinition& plant, const Snapshot& snapshot,
                        ObjectIndex object) {
  const StateView state(snapshot.objects[object].bytes);
  std::int64_t count = count_object_kpis(plant, snapshot, object).scrap_count;
  for (const OutputState& output : state.get_outputs())
    count += static_cast<std::int64_t>(output.sent_count);
  return count + (state.get_core().part_count > 0 &&
                  state.get_slot(0).stage == Stage::kFinished);
}

struct EvidenceTotals {
  // The parts that sensors have reported, and those that have not passed.
  std::int64_t sensor_count = 0;
  std::int64_t missing_count = 0;
  // Of the counters alone.
  std::int64_t counter_count = 0;
  std::int64_t written_off_count = 0;
};

class PropertyRun {
 public:
  explicit PropertyRun(std::uint64_t seed, bool is_faultless = false)
      : random_(seed),
        model_(random_.draw_definition(), seed, Mode::kLive),
        plant_(model_.get_definition()),
        has_readers_(seed % 3 != 0),
        readings_(draw_gate_readings(model_.share_definition(), seed,
                                     has_readers_, is_faultless, random_)),
        engine_(model_, create_initial_snapshot(model_, kTestStartTime)) {
    for (const Reading& reading : readings_) engine_.add_reading(reading);
    engine_.run_until(kTestStartTime + 2);
    baseline_ = engine_.take_snapshot();
  }

  void check_invariants(Time time) {
    engine_.run_until(time);
    const Snapshot snapshot = engine_.take_snapshot();
    check_parts(plant_, snapshot);
    check_capacities(plant_, snapshot);
    check_loans(plant_, snapshot);
    check_credits(plant_, snapshot);
    for (const PartLocation& part : list_parts(plant_, snapshot)) {
      ASSERT_FALSE(model_.shipment_counts.contains(part.id)) << part.id;
    }
    for (const auto& [id, count] : model_.shipment_counts)
      ASSERT_EQ(count, 1) << id;
    std::uint64_t job_count = 0;
    for (const ObjectState& state : snapshot.objects) {
      const StateView view(state.bytes);
      job_count += view.copy_record<TotalsRecord>().shipped_count -
                   view.copy_record<RecallRecord>().count -
                   view.copy_record<SinkOutputRecord>().correction_count;
      view.visit_records<SightingRecord>(
          [&](auto, const SightingRecord& sighting) {
            job_count -= sighting.stage == SightingStage::kRecalled;
          });
      ASSERT_FALSE(view.get_core().has_tracking_flag(kIsLocked));
      view.visit_records<GateRecord>(
          [&](std::uint32_t, const GateRecord& gate) {
            check_gate(snapshot, state.object, gate);
          });
    }
    // Each body counts as one job, however often it has returned.
    if (plant_.has_body_id_sensors) {
      ASSERT_EQ(job_count,
                model_.shipment_counts.size() + model_.unidentified_count);
    }
  }

  bool has_sink_reader() const {
    return has_readers_ && plant_.objects[kSink].has_body_id_sensor;
  }

  // Returns the sink's jobs after all readings, minus the ground truth's.
  std::int64_t compute_output_error() {
    engine_.run_until(kEndTime + 2);
    GroundTruth truth =
        create_ground_truth(model_.share_definition(), model_.get_seed());
    truth.run_until(kEndTime);
    const std::int64_t actual =
        count_object_kpis(plant_, engine_.take_snapshot(), kSink).job_count;
    const std::int64_t expected =
        count_object_kpis(plant_, truth.take_snapshot(), kSink).job_count;
    return actual - expected;
  }

  void check_time_warp() const {
    const PlantModel model(model_.share_definition(), model_.get_seed(),
                           Mode::kLive);
    EXPECT_EQ(compute_digest(
                  simulate_plant(model,
                                 create_initial_snapshot(model, kTestStartTime),
                                 readings_, engine_.get_time(), 2)
                      .snapshot),
              compute_digest(engine_.take_snapshot()));
  }

  void add_evidence(EvidenceTotals& totals) const {
    for (const ObjectState& state : engine_.take_snapshot().objects) {
      StateView(state.bytes)
          .visit_records<GateRecord>([&](auto, const GateRecord& gate) {
            totals.sensor_count += gate.sensor_count;
            if (plant_.sensors[gate.sensor].kind == SensorKind::kCounter) {
              totals.counter_count += gate.sensor_count;
              totals.written_off_count += std::abs(gate.written_off_count);
            }
            totals.missing_count += std::max<std::int64_t>(
                gate.sensor_count - gate.passed_count, 0);
          });
    }
  }

 private:
  void check_gate(const Snapshot& snapshot, ObjectIndex object,
                  const GateRecord& gate) const {
    SCOPED_TRACE(plant_.sensors[gate.sensor].name);
    const StateView state(snapshot.objects[object].bytes);
    const SensorKind kind = plant_.sensors[gate.sensor].kind;
    if (kind == SensorKind::kBodyId) {
      ASSERT_EQ(
          gate.get_count_difference(),
          static_cast<std::int64_t>(state.count_records<PassageRecord>() -
                                    state.count_records<SightingRecord>()));
    }
    if (kind != SensorKind::kCounter) return;
    double value = 0;
    for (const Reading& reading : readings_) {
      if (reading.sensor == gate.sensor && reading.time <= snapshot.time) {
        value = reading.value.get_number();
      }
    }
    ASSERT_LE(std::abs(gate.written_off_count), 6);
    ASSERT_EQ(gate.sensor_count, value);
    const std::int64_t expected = gate.passed_count;
    const std::int64_t job_count = count_jobs(plant_, snapshot, object) -
                                   count_jobs(plant_, baseline_, object);
    // An unaccounted part may not have been finished, and a reader may have
    // taken a finished part to another branch.
    ASSERT_LE(job_count - static_cast<std::int64_t>(
                              state.copy_record<UnaccountedRecord>().count),
              expected);
    if (!has_readers_) {
      // Finished parts that the next counter had adopted leave by no output.
      const std::int64_t duplicate_count =
          -std::min(state.copy_record<WithdrawnJobsRecord>().count, 0L);
      ASSERT_GE(job_count + duplicate_count, expected);
    }
  }

  RandomPlant random_;
  ShipmentRecorder model_;
  const PlantDefinition& plant_;
  const bool has_readers_;
  const std::vector<Reading> readings_;
  SequentialEngine engine_;
  Snapshot baseline_;
};

TEST(TrackingPropertyTest, GatesCapacitiesAndIdsStayConsistent) {
  EvidenceTotals totals;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    PropertyRun run(seed);
    for (Time time = kTestStartTime + kMillisecond;
         time <= kEndTime + 10 * kSecond; time += 5 * kSecond) {
      ASSERT_NO_FATAL_FAILURE(run.check_invariants(time)) << format_time(time);
    }
    if (seed % 10 == 0) run.check_time_warp();
    run.add_evidence(totals);
  }
  EXPECT_GT(totals.sensor_count, 10000);
  EXPECT_LT(totals.missing_count, totals.sensor_count / 200);
  EXPECT_LT(totals.written_off_count, totals.counter_count / 100);
}

TEST(TrackingPropertyTest, FaultlessReaderOfTheSinkGivesTheTrueOutput) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    PropertyRun run(seed, /*is_faultless=*/true);
    if (!run.has_sink_reader()) continue;
    EXPECT_LE(std::abs(run.compute_output_error()), 3) << "seed=" << seed;
  }
}

// The twin has a body that the sink has sighted, or sights later. In the last
// three plants, a gate reports a part in the instant of its sighting.
TEST(TrackingPropertyTest, SurplusBodiesAreNotLostReadsOfTheSink) {
  for (const std::uint64_t seed : {3083, 2627, 6499, 1429, 1463, 3031}) {
    PropertyRun run(seed, /*is_faultless=*/true);
    EXPECT_LE(std::abs(run.compute_output_error()), 3) << "seed=" << seed;
  }
}

// At the end, several sightings wait for parts that no search can bring.
TEST(TrackingPropertyTest, SinkCountsSightingsWhosePartsCannotArrive) {
  for (const std::uint64_t seed : {18523, 15575, 13202}) {
    PropertyRun run(seed, /*is_faultless=*/true);
    EXPECT_LE(std::abs(run.compute_output_error()), 3) << "seed=" << seed;
  }
}

// Known issue: A sink's faultless reader can disagree with its jobs.
TEST(TrackingPropertyTest, SinkWithAReaderIgnoresScrapAndMissingParts) {
  for (const std::uint64_t seed : {7001, 19961}) {
    PropertyRun run(seed, /*is_faultless=*/true);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(std::abs(run.compute_output_error()), 3),
                            "");
  }
}

// In these plants, the sink often has to repeat a lookup, a claim or a search.
TEST(TrackingPropertyTest, SinkShipsOnePartForASightingThatItRetries) {
  for (const std::uint64_t seed : {71, 151, 269}) {
    PropertyRun run(seed, /*is_faultless=*/true);
    EXPECT_LE(std::abs(run.compute_output_error()), 3) << seed;
  }
}

// In one instant, a body enters a transfer, is claimed back, and enters again.
TEST(TrackingPropertyTest, BodyThatEntersATransferTwiceIsListedOnce) {
  PropertyRun(3025).check_invariants(kTestStartTime + 4 * kMinute);
}

}  // namespace
}  // namespace twinwarp::plant
