#pragma once

// Keeps the statistics of plant/estimation/records.h in a live plant. One
// object fails too rarely for an estimate, and a counter sees only the pace of
// its whole line. So the counter surveys the line's objects, and gives them
// common factors. See journal/parameter-estimation.md.

#include "plant/model/step.h"

namespace twinwarp::plant {

// Called when a counter or a completion bit reports jobs, before they end.
// `is_single` is whether it reports one, and has reported the previous one.
void observe_count(Step& step, bool is_single);
// Called after a fault sensor has changed.
void observe_fault(Step& step, bool is_active);
// Called when an inspection of a tracked object ends.
void observe_inspection(Step& step);

// Handles kSupplyQuery, kSurvey and kSurveyReply.
void handle_estimation_message(Step& step, const Event& event);

}  // namespace twinwarp::plant
