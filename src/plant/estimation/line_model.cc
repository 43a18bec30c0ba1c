#include "plant/estimation/line_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "plant/resources/failure_times.h"

namespace twinwarp::plant {
namespace {

// The first kSurveyJobCount of these only fill the line.
constexpr std::size_t kSimulatedJobCount = 4 * kSurveyJobCount;
constexpr double kMaxCycleVariation = 0.25;
// Bounds the time of a survey.
constexpr std::size_t kMaxNeighborCount = 256;
// As in is_in_line.
constexpr double kMaxCoupledSlotCount = 3;

struct LineStage {
  // Returns when the stage has a free slot for `job`.
  double get_vacancy_time(std::size_t job) const {
    return job >= values.capacity ? departure_times[job - values.capacity] : 0;
  }

  const ObjectDefinition* object = nullptr;
  LineMemberRecord values;
  // Of the link to the stage.
  double delay = 0;
  double waiting_time = 0;
  // Including `waiting_time`.
  double occupied_time = 0;
  std::array<double, kSimulatedJobCount> departure_times{};
};

// Returns the mean time of the slowest variant after the longest changeover.
double compute_longest_job_time(const ObjectDefinition& object,
                                Duration cycle_time) {
  Duration setup_time = object.changeover.default_time;
  for (const Changeover::Entry& entry : object.changeover.times)
    setup_time = std::max(setup_time, entry.time);
  const double factor = object.has_variant_times
                            ? std::ranges::max(object.variant_time_factors)
                            : 1;
  return static_cast<double>(cycle_time) * factor +
         static_cast<double>(setup_time);
}

double draw_stage_time(const LineStage& stage, const LineRecord& line,
                       std::size_t job, std::uint64_t random_bits) {
  const ObjectDefinition& object = *stage.object;
  const Duration time = stage.values.process_time.draw_sample(random_bits);
  if (stage.values.is_removed != 0) return static_cast<double>(time);
  const std::size_t index = job % kSurveyJobCount;
  const auto& attributes =
      object.changeover.is_by_color ? line.colors : line.variants;
  return static_cast<double>(
      object.scale_by_variant(time, line.variants[index]) +
      object.changeover.get_time(
          attributes[(index + kSurveyJobCount - 1) % kSurveyJobCount],
          attributes[index]));
}

// Moves `job` through `stages`, of which the first is the counter's station.
void simulate_line_job(const std::vector<LineStage*>& stages,
                       const LineRecord& line, std::size_t job,
                       std::uint64_t random_bits) {
  double time = stages.back()->get_vacancy_time(job) + stages.back()->delay;
  for (std::size_t index = stages.size(); index-- > 0;) {
    LineStage& stage = *stages[index];
    const double end_time =
        time + stage.delay +
        draw_stage_time(stage, line, job,
                        derive_random_bits(random_bits, index));
    const double start_time = std::exchange(time, end_time);
    if (job > 0) {
      time = std::max(time, stage.departure_times[job - 1] +
                                static_cast<double>(stage.object->pitch));
    }
    for (std::size_t next = index; next-- > 0;) {
      time = std::max(
          time, stages[next]->get_vacancy_time(job) + stages[next]->delay);
      if (!stages[next]->object->reserves_exit) break;
    }
    stage.departure_times[job] = time;
    if (job < kSurveyJobCount) continue;
    stage.waiting_time += time - end_time;
    stage.occupied_time += time - start_time;
  }
}

struct LineNeighbor {
  ObjectIndex object = 0;
  // Its jobs for each job of the line, if branches have equal shares.
  double job_share = 1;
  // Of the stores between it and the line.
  double slot_count = 0;
  // Whether it is in or beyond the line of another counter.
  bool is_counted = false;
};

double count_main_links(const ObjectDefinitions& objects, const Links& links) {
  const auto count = std::ranges::count_if(links, [&](const Link& link) {
    return link.credit_mode != CreditMode::kComponent &&
           !objects[link.peer].is_in_side_branch;
  });
  return std::max(static_cast<double>(count), 1.0);
}

std::vector<LineNeighbor> list_line_neighbors(const ObjectDefinitions& objects,
                                              const LineModel& model,
                                              bool is_upstream) {
  const auto forward =
      is_upstream ? &ObjectDefinition::inputs : &ObjectDefinition::outputs;
  const auto backward =
      is_upstream ? &ObjectDefinition::outputs : &ObjectDefinition::inputs;
  std::vector<LineNeighbor> queue;
  absl::flat_hash_set<ObjectIndex> counted;
  for (const LineModel::Member& member : model.members) {
    queue.push_back({member.object});
    counted.insert(member.object);
  }
  absl::flat_hash_set<ObjectIndex> visited = counted;
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const LineNeighbor entry = queue[next];
    const ObjectDefinition& object = objects[entry.object];
    const double share =
        entry.job_share / count_main_links(objects, object.*forward);
    const double slot_count =
        entry.slot_count +
        (is_station(object.type) ? 0 : object.parameters.capacity);
    for (const Link& link : object.*forward) {
      const ObjectDefinition& peer = objects[link.peer];
      if ((peer.is_in_side_branch && !object.is_in_side_branch) ||
          queue.size() >= kMaxNeighborCount ||
          !visited.insert(link.peer).second)
        continue;
      if (peer.has_completion_sensor) {
        for (const GateDependent& dependent : peer.gate_dependents) {
          if (dependent.output == kNoIndex && !dependent.is_reader)
            counted.insert(dependent.object);
        }
      }
      queue.push_back(
          {link.peer,
           std::min(share * count_main_links(objects, peer.*backward), 1.0),
           slot_count, entry.is_counted || peer.has_completion_sensor});
    }
  }
  queue.erase(queue.begin(), queue.begin() + std::ssize(model.members));
  for (LineNeighbor& entry : queue)
    entry.is_counted |= counted.contains(entry.object);
  return queue;
}

double get_neighbor_down_share(const Step& step, ObjectIndex neighbor) {
  const ObjectDefinition& object = step.get_plant().objects[neighbor];
  const auto* const record =
      step.get_view().find_record<NeighborDownShareRecord>(neighbor);
  return record != nullptr
             ? record->share
             : compute_unreported_down_share(object, object.parameters);
}

bool samples_rejects(const PlantDefinition& plant,
                     const ObjectDefinition& object) {
  return object.parameters.rework_rate + object.parameters.scrap_rate > 0 &&
         std::ranges::none_of(object.sensors, [&](SensorIndex sensor) {
           return plant.sensors[sensor].kind == SensorKind::kVerdict;
         });
}

LineMemberRecord get_declared_values(const ObjectDefinition& object) {
  return {object.parameters.process_time, object.parameters.capacity};
}

// Returns the share of the line's jobs whose branches are out of service.
double compute_removed_share(const Step& step,
                             const std::vector<LineNeighbor>& entries) {
  double share = 0;
  for (const LineNeighbor& entry : entries) {
    if (step.get_plant().objects[entry.object].is_avoidable &&
        step.get_view()
                .copy_record<LineNeighborRecord>(entry.object)
                .slowest.is_removed != 0)
      share += entry.job_share;
  }
  return share;
}

// Stores between a neighbor and the line even out its variation.
double compute_neighbor_interval(const Step& step, const LineNeighbor& entry,
                                 bool uses_changes) {
  const ObjectDefinition& object = step.get_plant().objects[entry.object];
  const auto* const record =
      uses_changes
          ? step.get_view().find_record<LineNeighborRecord>(entry.object)
          : nullptr;
  const LineMemberRecord values =
      record != nullptr ? record->slowest : get_declared_values(object);
  const Distribution& time = values.process_time;
  const double mean = static_cast<double>(time.mean) *
                      compute_variant_factor(
                          object, *step.get_view().find_record<LineRecord>());
  const double variation =
      entry.is_counted ? 0
                       : compute_longest_job_time(object, time.mean) - mean +
                             2 * compute_standard_deviation(time);
  return entry.job_share *
         std::max((mean + variation / (1 + entry.slot_count)) /
                      std::max(values.capacity, 1U),
                  static_cast<double>(object.pitch));
}

}  // namespace

std::vector<LineModel::Member> list_line_members(const Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  ObjectIndex first_station = step.get_index();
  for (const GateDependent& dependent : step.get_object().gate_dependents) {
    const ObjectDefinition& object = objects[dependent.object];
    if (dependent.output == kNoIndex && !dependent.is_reader &&
        is_station(object.type) && !object.is_device())
      first_station = dependent.object;
  }
  std::vector<LineModel::Member> members = {{step.get_index()}};
  while (members.back().object != first_station)
    members.push_back({find_only_input(objects[members.back().object])->peer});
  return members;
}

LineModel simulate_line(const Step& step, const LineRecord& line) {
  return simulate_line_members(step, line, list_line_members(step));
}

LineModel simulate_line_members(const Step& step, const LineRecord& line,
                                std::vector<LineModel::Member> members) {
  LineModel model = {std::move(members)};
  LinePace& pace = model.pace;
  std::vector<LineStage> stages(model.members.size());
  std::vector<LineStage*> stages_with_slots;
  for (std::size_t index = 0; index < stages.size(); ++index) {
    const ObjectIndex member = model.members[index].object;
    const ObjectDefinition& object = step.get_plant().objects[member];
    const auto* const record =
        step.get_view().find_record<LineMemberRecord>(member);
    LineStage& stage = stages[index];
    stage.object = &object;
    stage.values = record != nullptr ? *record : get_declared_values(object);
    if (const Link* const input = find_only_input(object))
      stage.delay = static_cast<double>(input->delay);
    // A transfer reports its travel time in place of its process time of 0.
    if (Duration& mean = stage.values.process_time.mean;
        object.type == ObjectType::kTransfer && mean > 0)
      stage.delay = static_cast<double>(std::exchange(mean, 0));
    if (stage.values.capacity > 0) stages_with_slots.push_back(&stage);
    if (!is_station(object.type)) continue;
    const Distribution& time = stage.values.process_time;
    ++pace.station_count;
    pace.has_variable_cycle |=
        compute_standard_deviation(time) >
        kMaxCycleVariation * static_cast<double>(time.mean);
    pace.max_interval = std::max(pace.max_interval,
                                 compute_longest_job_time(object, time.mean));
  }
  const std::uint64_t bits = step.draw_bits(Purpose::kMoment, step.get_time());
  constexpr double kJobCount = kSimulatedJobCount - kSurveyJobCount;
  const auto& count_times = stages[0].departure_times;
  for (std::size_t job = 0; job < kSimulatedJobCount; ++job) {
    simulate_line_job(stages_with_slots, line, job,
                      derive_random_bits(bits, job));
    if (job < kSurveyJobCount) continue;
    const double interval = count_times[job] - count_times[job - 1];
    pace.mean_interval += interval;
    pace.max_interval = std::max(pace.max_interval, interval);
  }
  pace.mean_interval /= kJobCount;
  double slack_time = 0;
  for (std::size_t index = 0; index < stages.size(); ++index) {
    slack_time += stages[index].waiting_time / kJobCount;
    model.members[index].slack_time = slack_time;
  }
  double idle_time = 0;
  for (std::size_t index = stages.size(); index-- > 0;) {
    const LineStage& stage = stages[index];
    idle_time += std::max(stage.values.capacity * pace.mean_interval -
                              stage.occupied_time / kJobCount,
                          0.0);
    model.members[index].idle_time = idle_time;
  }
  return model;
}

double compute_variant_factor(const ObjectDefinition& object,
                              const LineRecord& line) {
  if (!object.has_variant_times) return 1;
  double sum = 0;
  for (const std::uint8_t variant : line.variants)
    sum += object.variant_time_factors[variant];
  return sum / kSurveyJobCount;
}

double compute_unreported_down_share(const ObjectDefinition& object,
                                     const Parameters& model) {
  if (model.mtbf.mean == 0 || object.has_fault_sensor) return 0;
  return static_cast<double>(get_repair_distribution(model).mean) /
         static_cast<double>(model.mtbf.mean);
}

LineNeighbors describe_line_neighbors(const Step& step, const LineModel& model,
                                      bool uses_changes) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  LineNeighbors neighbors;
  for (const bool is_upstream : {true, false}) {
    const auto entries = list_line_neighbors(objects, model, is_upstream);
    const double removed_share =
        uses_changes ? compute_removed_share(step, entries) : 0;
    for (LineNeighbor entry : entries) {
      entry.job_share /= std::max(1 - removed_share, entry.job_share);
      const ObjectDefinition& object = objects[entry.object];
      double& interval = entry.is_counted ? neighbors.counted_interval
                                          : neighbors.max_interval;
      const double own_interval =
          compute_neighbor_interval(step, entry, uses_changes);
      interval = std::max(interval, own_interval);
      if (entry.is_counted) neighbors.counted_intervals.push_back(own_interval);
      neighbors.has_sampled_rejects |=
          is_upstream && entry.slot_count <= kMaxCoupledSlotCount &&
          samples_rejects(step.get_plant(), object);
      if (entry.is_counted) continue;
      neighbors.down_share += get_neighbor_down_share(step, entry.object);
      for (const ObjectIndex device : object.devices)
        neighbors.down_share += get_neighbor_down_share(step, device);
    }
  }
  return neighbors;
}

std::array<double, 64> draw_moment_samples(const Distribution& distribution) {
  std::array<double, 64> samples{};
  for (std::size_t index = 0; index < samples.size(); ++index) {
    samples[index] =
        static_cast<double>(distribution.draw_sample((2 * index + 1) << 57));
  }
  if (distribution.kind == Distribution::Kind::kConstant) return samples;
  const double factor = static_cast<double>(distribution.mean) *
                        samples.size() /
                        std::accumulate(samples.begin(), samples.end(), 0.0);
  for (double& sample : samples) sample *= factor;
  return samples;
}

double compute_standard_deviation(const Distribution& distribution) {
  const auto samples = draw_moment_samples(distribution);
  const auto mean = static_cast<double>(distribution.mean);
  double sum = 0;
  for (const double sample : samples) sum += (sample - mean) * (sample - mean);
  return std::sqrt(sum / samples.size());
}

}  // namespace twinwarp::plant
