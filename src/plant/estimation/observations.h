#pragma once

// Keeps the statistics of plant/estimation/records.h in a live plant. One
// object fails too rarely for an estimate, and a counter sees only the pace of
// its whole line. So the counter surveys the line's objects, and gives them
// common factors. See journal/parameter-estimation.md.

#include "plant/estimation/records.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// The model weighs as much as this many failures of a line.
inline constexpr double kLinePriorCount = 2;

// Sets `time` to `now`, and returns the weight that earlier observations keep.
double advance_memory(Time now, Time& time);
// Brings the sums of both records to the time of the last event in `core`.
void advance_observations(const ObjectDefinition& object, const Core& core,
                          ObservationRecord& record,
                          FaultObservationRecord& faults);
// Does so for this object, whose records it creates, and discards the
// observations of each modeled value that has changed.
ObservationRecord& update_observations(Step& step);

// Called after a `fault` or `running` sensor has changed its value or quality.
void observe_fault(Step& step, const Reading& reading);
// Handles kPlannedStop.
void handle_planned_stop_message(Step& step, const Event& event);
// Handles kFlowGateQuery and kFlowGateReply.
void handle_flow_gate_message(Step& step, const Message& message);
// Called for each verdict that is not a repeated sample.
void observe_verdict(Step& step, Verdict verdict, Verdict previous_verdict);
// Called when an inspection of a tracked object ends.
void observe_inspection(Step& step);
// Ends the reports to the counter of this object's line.
void leave_line(Step& step);

// Defined in plant/estimation/line_survey.cc.

// Called when a counter or a completion bit reports `increase` jobs, before
// they end. `is_continuous` is whether it has reported the job before them.
void observe_count(Step& step, std::int64_t increase, bool is_continuous);
// Likewise for a reader that reports a part.
void observe_sighting(Step& step, bool is_continuous);
// Handles kSupplyQuery, kSurvey, kSurveyReply, kLineStatus, kNeighborStatus,
// kNeighborDownShare, kTransitSurvey and kCommonFactors.
void handle_estimation_message(Step& step, const Event& event);

}  // namespace twinwarp::plant
