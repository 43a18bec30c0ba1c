#include "plant/estimation/section_model.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "plant/definition/flow_graph.h"
#include "plant/kpi/station_load.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// These two bound the time of a survey.
constexpr std::size_t kMaxMemberCount = 512;
constexpr int kMaxFlowRoundCount = 2048;
// A line with this share of the longest interval also sets the pace.
constexpr double kMinLimitShare = 0.98;

// Returns the share of the parts that leave `object` by `output`. The lanes of
// a `first_free` split have equal shares; see pool_lane_intervals.
double compute_output_share(const ObjectDefinition& object,
                            std::size_t output) {
  const Parameters& model = object.parameters;
  const std::size_t count = object.count_regular_outputs();
  if (output >= count) return model.rework_rate;
  const double pass_rate = 1 - model.rework_rate - model.scrap_rate;
  if (object.routing != Routing::kPercentage)
    return pass_rate / static_cast<double>(count);
  const std::vector<double>& weights = object.output_weights;
  return pass_rate * weights[output] /
         std::accumulate(weights.begin(), weights.end(), 0.0);
}

struct SectionLine {
  LineModel model;
  std::uint32_t distance = 0;
  // Its jobs, and the time that they take, for each sighting.
  double job_share = 1;
  double interval = 0;
};

// Divides the members into tightly coupled lines. A larger store is a line.
std::vector<SectionLine> simulate_section_lines(const Step& step,
                                                const ReaderSection& section,
                                                const LineRecord& record) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  FlowMap flows = compute_section_flows(objects, section);
  const double reader_flow = flows[step.get_index()];
  std::vector<SectionLine> lines;
  if (reader_flow <= 0) return lines;
  for (const auto& [end, distance] : section.members) {
    const auto flow = flows.extract(end);
    if (flow.empty() || objects[end].parameters.capacity == 0) continue;
    std::vector<LineModel::Member> members = {{end}};
    while (const Link* input =
               find_only_input(objects[members.back().object])) {
      const ObjectDefinition& peer = objects[input->peer];
      if (!is_in_line(peer, peer.parameters) || flows.erase(input->peer) == 0)
        break;
      members.push_back({input->peer});
    }
    SectionLine& line = lines.emplace_back(
        SectionLine{simulate_line_members(step, record, std::move(members)),
                    distance, flow.mapped() / reader_flow});
    line.interval = line.job_share * line.model.pace.mean_interval;
  }
  return lines;
}

// A faster lane of a `first_free` split takes more parts. Scales the lines of
// each lane so that its slowest has the interval of all lanes together.
void pool_lane_intervals(const PlantDefinition& plant,
                         std::vector<SectionLine>& lines) {
  std::vector<std::pair<SectionLine*, const LaneStation*>> lane_lines;
  std::map<ObjectIndex, std::map<std::uint16_t, double>> intervals;
  for (SectionLine& line : lines) {
    for (const LineModel::Member& member : line.model.members) {
      const LaneStation* const lane = find_lane_station(plant, member.object);
      if (lane == nullptr || line.interval <= 0) continue;
      lane_lines.emplace_back(&line, lane);
      double& interval = intervals[lane->split][lane->output];
      interval = std::max(interval, line.interval);
      break;
    }
  }
  for (const auto& [line, lane] : lane_lines) {
    const auto& lanes = intervals[lane->split];
    double rate = 0;
    for (const auto& [output, interval] : lanes) rate += 1 / interval;
    const double factor =
        static_cast<double>(lanes.size()) / rate / lanes.at(lane->output);
    line->job_share *= factor;
    line->interval *= factor;
  }
}

// Whether the plant file gives the time and the share of its jobs.
bool has_known_load(const ObjectDefinition& object) {
  return object.type != ObjectType::kAgv &&
         (object.count_regular_outputs() <= 1 ||
          object.routing <= Routing::kPercentage);
}

}  // namespace

bool surveys_section(const Step& step) {
  const ObjectDefinition& object = step.get_object();
  return object.has_body_id_sensor && !object.has_completion_sensor &&
         object.type != ObjectType::kSource && !object.is_in_side_branch &&
         !object.section.follows_counter &&
         !has_closed_dependency(step, kNoIndex);
}

ReaderSection collect_reader_section(const Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const bool is_lane = !objects[step.get_index()].is_main_flow_reader;
  ReaderSection section = {.members = {{step.get_index()}}};
  ObjectIndexSet visited = {step.get_index()};
  for (std::size_t next = 0; next < section.members.size(); ++next) {
    const auto [index, distance] = section.members[next];
    for (const Link& link : objects[index].inputs) {
      const ObjectDefinition& peer = objects[link.peer];
      if (!is_body_link(objects[index], link) || peer.is_in_side_branch ||
          !visited.insert(link.peer).second)
        continue;
      if (peer.has_body_id_sensor || peer.type == ObjectType::kSource ||
          (is_lane && peer.count_regular_outputs() > 1) ||
          section.members.size() == kMaxMemberCount) {
        section.suppliers.push_back(link.peer);
      } else {
        section.members.push_back({link.peer, distance + 1});
      }
    }
  }
  return section;
}

FlowMap compute_section_flows(const ObjectDefinitions& objects,
                              const ReaderSection& section) {
  FlowMap flows;
  for (const ReaderSection::Member& member : section.members)
    flows[member.object] = 0;
  FlowMap departures;
  for (const ObjectIndex supplier : section.suppliers) departures[supplier] = 1;
  for (int round = 0; round < kMaxFlowRoundCount && !departures.empty();
       ++round) {
    FlowMap arrivals;
    for (const auto& [index, flow] : departures) {
      const Links& outputs = objects[index].outputs;
      for (std::size_t output = 0; output < outputs.size(); ++output) {
        const ObjectIndex peer = outputs[output].peer;
        if (flows.contains(peer) || objects[peer].is_in_side_branch)
          arrivals[peer] += flow * compute_output_share(objects[index], output);
      }
    }
    for (const auto& [index, flow] : arrivals) {
      if (flows.contains(index)) flows[index] += flow;
    }
    arrivals.erase(section.members[0].object);
    std::erase_if(arrivals, [](const auto& x) { return x.second < 1e-4; });
    departures = std::move(arrivals);
  }
  return flows;
}

SectionModel simulate_section(const Step& step, const LineRecord& record) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ReaderSection section = collect_reader_section(step);
  std::vector<SectionLine> lines =
      simulate_section_lines(step, section, record);
  pool_lane_intervals(step.get_plant(), lines);
  SectionModel model = {.limit_distance = kMaxMemberCount};
  LinePace& pace = model.line.pace;
  for (const SectionLine& line : lines)
    pace.mean_interval = std::max(pace.mean_interval, line.interval);
  bool is_known = true;
  for (const SectionLine& line : lines) {
    const LinePace& own = line.model.pace;
    pace.max_interval = std::max(pace.max_interval, own.max_interval);
    pace.has_variable_cycle |= own.has_variable_cycle;
    pace.station_count += own.station_count;
    // Pooled lanes differ by rounding errors.
    if (line.interval >= (1 - 1e-6) * pace.mean_interval) {
      model.limit_distance = std::min(model.limit_distance, line.distance);
      // Only the times of stations are estimated.
      is_known &= own.station_count > 0;
    }
  }
  for (const SectionLine& line : lines) {
    const bool is_limit = line.interval >= kMinLimitShare * pace.mean_interval;
    // Behind the slowest line, no queue hides a failure from the reader.
    const bool follows_limit = !is_limit &&
                               line.distance < model.limit_distance &&
                               line.job_share > kMinLimitShare;
    for (LineModel::Member member : line.model.members) {
      const ObjectDefinition& object = objects[member.object];
      is_known &= has_known_load(object);
      // Each reject is a gap between sightings.
      if (object.parameters.rework_rate + object.parameters.scrap_rate > 0)
        pace.max_interval = std::max(pace.max_interval, 2 * pace.mean_interval);
      member.recovers_delays = follows_limit;
      member.flow_share =
          is_limit || follows_limit ? std::min(line.job_share, 1.0) : 0;
      // No failure of a lane is left out as a stop, so only its cost matters.
      if (member.flow_share < 1) member.slack_time += member.idle_time;
      model.line.members.push_back(member);
    }
  }
  return is_known ? model : SectionModel{};
}

}  // namespace twinwarp::plant
