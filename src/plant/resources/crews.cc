#include "plant/resources/crews.h"

#include <algorithm>
#include <vector>

#include "plant/resources/availability.h"
#include "plant/resources/failure_times.h"

namespace twinwarp::plant {
namespace {

// Message::link of MessageKind::kRepair.
enum RepairMessageStep : std::uint16_t {
  // To the crew, which answers it. `number` is the priority.
  kRepairRequested,
  kRepairEnded,
  // From the crew. `flag` is whether the object has a member.
  kRepairAnswered,
};

void send_to_crew(Step& step, RepairMessageStep message_step) {
  step.send_message(
      step.get_plant().objects[step.get_index()].repair_crew, 0,
      {.kind = MessageKind::kRepair,
       .link = message_step,
       .number = static_cast<std::uint32_t>(
           step.get_view().copy_record<RepairPriorityRecord>().priority)});
}

Time get_repair_end_time(const Step& step) {
  return step.get_view().copy_record<StoppageRecord>().repair_time;
}

void resume_repair(Step& step) {
  if (get_repair_end_time(step) != kMaxTime) return;
  const Time end_time =
      step.get_time() +
      step.get_view().copy_record<RepairRequestRecord>().remaining_time;
  step.upsert_record<StoppageRecord>().repair_time = end_time;
}

// Returns for how long a member has worked on the request. Without a record, as
// in a state of model version 5, a member has worked since `start_time`.
Duration get_repair_work_time(const Step& step, Time start_time) {
  const auto* const record = step.get_view().find_record<RepairWorkRecord>();
  const RepairWorkRecord work =
      record != nullptr ? *record : RepairWorkRecord{.time = start_time};
  const bool has_member =
      step.get_view().copy_record<RepairRequestRecord>().has_member;
  return work.work_time + (has_member ? step.get_time() - work.time : 0);
}

void erase_repair_request(Step& step) {
  step.erase_all_records<RepairRequestRecord>();
  step.erase_all_records<RepairWorkRecord>();
}

}  // namespace

void update_repair(Step& step) {
  const Time end_time = get_repair_end_time(step);
  const auto* const request =
      step.get_view().find_record<RepairRequestRecord>();
  if (end_time <= step.get_time() && !find_reported_failure(step)) {
    if (request == nullptr) return;
    erase_repair_request(step);
    return send_to_crew(step, kRepairEnded);
  }
  if (request == nullptr) {
    step.append_record(RepairRequestRecord{});
    send_to_crew(step, kRepairRequested);
  } else if (request->has_member) {
    return resume_repair(step);
  }
  if (end_time <= step.get_time() || end_time == kMaxTime) return;
  step.upsert_record<RepairRequestRecord>().remaining_time =
      end_time - step.get_time();
  step.upsert_record<StoppageRecord>().repair_time = kMaxTime;
}

void set_repair_priority(Step& step, std::uint32_t priority) {
  step.upsert_record<RepairPriorityRecord>().priority = priority;
  if (step.get_view().find_record<RepairRequestRecord>() != nullptr)
    send_to_crew(step, kRepairRequested);
}

void set_remaining_repair_time(Step& step, Duration duration) {
  step.upsert_record<StoppageRecord>().repair_time = step.get_time() + duration;
  update_conditions(step);
  if (!step.is_live() &&
      step.get_view().find_record<RepairRequestRecord>() != nullptr)
    step.upsert_record<RepairWorkRecord>();
}

void sample_reported_repair(Step& step, Time start_time) {
  if (get_repair_end_time(step) <= step.get_time()) {
    const Time work_start_time = std::max(
        start_time, step.get_time() - get_repair_work_time(step, start_time));
    set_remaining_repair_time(step, draw_repair_time(step, work_start_time));
  }
  clear_sensors(step);
}

void handle_repair_message(Step& step, ObjectIndex sender,
                           const Message& message) {
  if (message.link == kRepairRequested) {
    auto& job = step.upsert_record<RepairJobRecord>(sender);
    job.priority = message.number;
    job.is_answered = 0;
  } else if (message.link == kRepairEnded) {
    step.erase_records<RepairJobRecord>(
        [&](ObjectIndex object, const auto&) { return object == sender; });
  } else if (step.get_view().find_record<RepairRequestRecord>() != nullptr) {
    if (step.is_live()) {
      const RepairWorkRecord work = {
          get_repair_work_time(
              step, find_reported_failure(step).value_or(step.get_time())),
          step.get_time()};
      step.upsert_record<RepairWorkRecord>() = work;
    }
    step.upsert_record<RepairRequestRecord>().has_member = message.flag;
    update_conditions(step);
  }
}

void assign_crew_members(Step& step) {
  std::vector<std::pair<ObjectIndex, const RepairJobRecord*>> jobs;
  step.get_view().visit_records<RepairJobRecord>(
      [&](ObjectIndex object, const RepairJobRecord& job) {
        jobs.emplace_back(object, &job);
      });
  // Only a higher priority takes a member away.
  std::ranges::stable_sort(jobs, std::greater(), [](const auto& entry) {
    return std::pair(entry.second->priority, entry.second->has_member);
  });
  const std::size_t busy_count = std::min<std::size_t>(
      jobs.size(), step.is_running() ? step.get_capacity() : 0);
  for (std::size_t rank = 0; const auto& [object, job] : jobs) {
    const bool has_member = rank++ < busy_count;
    if (job->is_answered && job->has_member == has_member) continue;
    step.modify_record(job) = {job->priority, has_member, 1};
    step.send_message(object, 0,
                      {.kind = MessageKind::kRepair,
                       .flag = has_member,
                       .link = kRepairAnswered});
  }
  step.upsert_record<LoanRecord>().count = busy_count;
}

void revise_repairs(Step& step, ObjectIndex former_crew) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  step.erase_records<RepairJobRecord>([&](ObjectIndex object, const auto&) {
    return objects[object].repair_crew != step.get_index();
  });
  if (objects[step.get_index()].repair_crew == former_crew) return;
  resume_repair(step);
  erase_repair_request(step);
  if (has_repair_crew(step)) update_repair(step);
}

}  // namespace twinwarp::plant
