#include "plant/estimation/gap_leaders.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "plant/definition/flow_graph.h"
#include "plant/estimation/estimates.h"
#include "plant/estimation/section_model.h"
#include "plant/tracking/directory.h"

namespace twinwarp::plant {
namespace {

// Of the median interval between sightings.
constexpr double kMinGapRatio = 1.7;
// Bounds the rate of searches and surveys.
constexpr double kMinGapTime = kSecond;
constexpr std::size_t kMaxGapLeaderCount = 16;
constexpr std::size_t kMaxSearchedLinkCount = 512;
constexpr std::uint32_t kMinTransitCount = 8;
// Beyond this factor or its inverse, a standing queue is the likelier cause.
constexpr double kMaxTravelFactor = 1.25;
// Of the transit time. Otherwise it depends on the lane.
constexpr double kMaxLaneDifference = 0.05;
// Of a store's capacity. Its estimate must not limit the observed flow.
constexpr double kMaxTravelLoad = 0.95;

enum class TransitSubject : std::uint8_t { kGapLeader, kSurvey, kReply };

struct GapLeaderMessage {
  MessageKind kind = MessageKind::kTransitSurvey;
  TransitSubject subject = TransitSubject::kGapLeader;
  std::array<std::uint8_t, 6> reserved{};
  PartId id;
};

struct TransitSurvey {
  MessageKind kind = MessageKind::kTransitSurvey;
  TransitSubject subject = TransitSubject::kSurvey;
  // Whether the receiver is on the path that gives TransitRecord's sums.
  std::uint16_t needs_reply = 0;
  std::uint32_t sample_count = 0;
  double factor = 1;
  double max_travel_time = 0;
};

struct TransitReply {
  MessageKind kind = MessageKind::kTransitSurvey;
  TransitSubject subject = TransitSubject::kReply;
  std::array<std::uint8_t, 6> reserved{};
  Duration travel_time = 0;
  Duration work_time = 0;
};

bool has_travel_time(const ObjectDefinition& object) {
  return (object.type == ObjectType::kConveyor ||
          object.type == ObjectType::kOven) &&
         !is_in_line(object, object.parameters);
}

void announce_gap_leader(Step& step, const PartId& id) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  ObjectIndexSet readers;
  std::size_t link_count = 0;
  collect_reachable_objects(
      objects, {step.get_index()}, &ObjectDefinition::outputs,
      [&](const ObjectDefinition& object, const Link& link) {
        const ObjectDefinition& peer = objects[link.peer];
        if (!is_regular_body_link(object, link) || peer.is_in_side_branch ||
            ++link_count > kMaxSearchedLinkCount)
          return false;
        if (peer.is_main_flow_reader && readers.insert(link.peer).second)
          step.send_message(link.peer, 0, GapLeaderMessage{.id = id});
        return !peer.has_body_id_sensor;
      });
}

// Returns the objects that a body passes from one sighting to the next, or none
// if they do not determine its time, or if it spends most of that in stations.
ObjectIndexSet find_transit_path(const ObjectDefinitions& objects,
                                 const ReaderSection& section) {
  if (section.suppliers.size() != 1 ||
      !objects[section.suppliers[0]].has_body_id_sensor)
    return {};
  struct Route {
    ObjectIndex next = kNoObject;
    Duration time = 0;
  };
  std::map<ObjectIndex, Route> routes = {{section.members[0].object, {}}};
  Duration lane_difference = 0;
  for (const ReaderSection::Member& member : section.members) {
    const ObjectDefinition& object = objects[member.object];
    if (object.type == ObjectType::kAgv || object.parameters.batch_size > 1)
      return {};
    for (const Link& link : object.inputs) {
      const ObjectDefinition& peer = objects[link.peer];
      if (!is_body_link(object, link) || peer.is_in_side_branch) continue;
      const Route route = {member.object,
                           routes[member.object].time + link.delay +
                               peer.parameters.process_time.mean};
      const Route& first = routes.emplace(link.peer, route).first->second;
      lane_difference =
          std::max(lane_difference, std::abs(route.time - first.time));
    }
  }
  ObjectIndexSet path;
  Duration travel_time = 0;
  for (ObjectIndex index = section.suppliers[0];
       routes[index].next != kNoObject; index = routes[index].next) {
    path.insert(index);
    if (has_travel_time(objects[index]))
      travel_time += objects[index].parameters.process_time.mean;
  }
  const Duration time = routes[section.suppliers[0]].time;
  const bool is_determined = static_cast<double>(lane_difference) <=
                             kMaxLaneDifference * static_cast<double>(time);
  return is_determined && 2 * travel_time > time ? path : ObjectIndexSet{};
}

// Adds a transit time, and returns the factor of the section's travel times.
TransitSurvey estimate_travel_factor(Duration transit_time,
                                     TransitRecord& record) {
  // The earlier samples may precede a change in the plant.
  if (std::exchange(record.sampled_travel_time, record.travel_time) !=
      record.travel_time)
    record.sample_count = 0;
  auto& times = record.transit_times;
  times[record.sample_count++ % times.size()] = transit_time;
  const auto count =
      static_cast<std::uint32_t>(std::min(record.sample_count, times.size()));
  if (count < kMinTransitCount || record.travel_time == 0) return {};
  // A break or a failure on its way delays even a gap leader.
  auto sorted = times;
  std::sort(sorted.begin(), sorted.begin() + count);
  const double factor =
      static_cast<double>(sorted[count / 4] - record.work_time) /
      static_cast<double>(record.travel_time);
  if (factor > kMaxTravelFactor || factor < 1 / kMaxTravelFactor) return {};
  return {.sample_count = count, .factor = factor};
}

void survey_transit(Step& step, Duration transit_time, double interval) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ReaderSection section = collect_reader_section(step);
  const ObjectIndexSet path = find_transit_path(objects, section);
  if (path.empty()) return;
  auto& record = step.upsert_record<TransitRecord>();
  TransitSurvey survey = estimate_travel_factor(transit_time, record);
  record.travel_time = record.work_time = 0;
  FlowMap flows = compute_section_flows(objects, section);
  const double reader_flow = flows[step.get_index()];
  flows[section.suppliers[0]] = 1;
  flows.erase(step.get_index());
  for (const auto& [index, flow] : flows) {
    survey.needs_reply = path.contains(index);
    if (survey.needs_reply == 0 && !has_travel_time(objects[index])) continue;
    survey.max_travel_time = kMaxTravelLoad *
                             objects[index].parameters.capacity * interval *
                             reader_flow / std::max(flow, 1e-3);
    step.send_message(index, 0, survey);
  }
}

void answer_transit_survey(Step& step, ObjectIndex reader,
                           const TransitSurvey& survey) {
  const ObjectDefinition& object = step.get_object();
  TransitReply reply;
  if (has_travel_time(object)) {
    reply.travel_time = step.get_process_time().mean;
    const auto modeled = static_cast<double>(reply.travel_time);
    double limit = survey.max_travel_time;
    // Nor must it mark each part for rework.
    if (object.max_dwell_time > 0) {
      limit = std::min(
          limit, (modeled + static_cast<double>(object.max_dwell_time)) / 2);
    }
    // The factor is for the times that the previous survey has collected. One
    // of another lane stands for this one's time in the plant file.
    const Duration surveyed_time =
        step.get_view().copy_record<TravelTimeRecord>().modeled_time;
    const bool has_factor =
        surveyed_time == reply.travel_time &&
        (survey.needs_reply != 0 ||
         reply.travel_time == step.get_plant()
                                  .objects[step.get_index()]
                                  .parameters.process_time.mean);
    // For create_fork_readings.
    step.set_tracking_flag(kIsTracked, true);
    step.upsert_record<TravelTimeRecord>() = {
        reply.travel_time,
        std::min(survey.factor * modeled, std::max(limit, modeled)),
        has_factor ? survey.sample_count : 0};
  } else if (object.type == ObjectType::kTransfer) {
    reply.work_time = step.get_input_links()[0].delay;
  } else if (object.type != ObjectType::kSource) {
    reply.work_time = estimate_parameters(object, step.get_view())
                          .parameters.process_time.mean;
  }
  if (survey.needs_reply != 0) step.send_message(reader, 0, reply);
}

}  // namespace

void observe_gap(Step& step, const PartId& id) {
  if (step.get_object().is_in_side_branch) return;
  const StateView state = step.get_view();
  const Time clock =
      step.get_time() -
      state.get_core()
          .activity_times[static_cast<std::size_t>(Activity::kOffShift)];
  auto& pace = step.upsert_record<SightingPaceRecord>();
  const Time previous = std::exchange(pace.clock, clock);
  if (previous == kMinTime) return;
  const auto interval = static_cast<double>(clock - previous);
  const double typical_interval =
      pace.typical_interval > 0 ? pace.typical_interval : interval;
  pace.typical_interval =
      typical_interval * (interval > typical_interval ? 1.02 : 1 / 1.02);
  const bool is_gap =
      interval > std::max(kMinGapRatio * typical_interval, kMinGapTime);
  if (!is_real_id(step.get_plant(), id)) return;
  if (is_gap) announce_gap_leader(step, id);
  const auto* const leader =
      step.get_view().find_record_by_id<GapLeaderRecord>(id);
  if (leader == nullptr) return;
  const Duration transit_time = step.get_time() - leader->time;
  step.erase_record(leader);
  if (is_gap) survey_transit(step, transit_time, typical_interval);
}

void handle_transit_message(Step& step, const Event& event) {
  const StateView state = step.get_view();
  const auto message = event.payload.decode<GapLeaderMessage>();
  if (message.subject == TransitSubject::kSurvey) {
    answer_transit_survey(step, event.sender,
                          event.payload.decode<TransitSurvey>());
  } else if (message.subject == TransitSubject::kReply) {
    const auto reply = event.payload.decode<TransitReply>();
    auto& record = step.upsert_record<TransitRecord>();
    record.travel_time += reply.travel_time;
    record.work_time += reply.work_time;
  } else {
    if (state.count_records<GapLeaderRecord>() == kMaxGapLeaderCount)
      step.erase_record(state.find_record<GapLeaderRecord>());
    step.append_record(GapLeaderRecord{message.id, step.get_time()});
  }
}

}  // namespace twinwarp::plant
