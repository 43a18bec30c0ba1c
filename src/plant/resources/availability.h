#pragma once

// When an object runs: failures, stops, alarms and shifts, and the timer.

#include "plant/state/step.h"

namespace twinwarp::plant {

struct ActivityPrediction {
  Activity activity = Activity::kStarved;
  // The time until the activity changes by itself.
  Duration delay = kMaxTime;
};

// Returns how far Core::work_clock advances in `elapsed`.
Duration compute_work_progress(const Core& core, Duration elapsed);

// Accounts for the time since the last event. Begins every event.
void advance_clocks(AnyStep auto& step);

// Sets the activity, and sends a timer event if none is due early enough.
void update_activity_and_timer(AnyStep auto& step);

// Tells the robots of this station its activity.
void notify_devices(Step& step);

// Besides a stop, these conditions of a device apply to its station.
inline constexpr unsigned kAlarmConditions = kSlowed | kMarksRework;

// Sends them to the station if they differ from `former_conditions`.
void report_device_alarms(Step& step, unsigned former_conditions);

// Derives Core::conditions from the records and the time.
void update_conditions(Step& step);

// Reads the calendar, and sends a shift timer for its next change.
void update_shift(Step& step);

// Draws the working time until the next failure, unless sensors report it.
void schedule_failure(Step& step);
void begin_failure(Step& step);
// Evidence has shown that the object works.
void end_sampled_failure(Step& step);

// Starts or ends the fault or the alarm of `sensor`.
void set_sensor_active(Step& step, SensorIndex sensor, bool is_active);

// Ends all faults and alarms after a sampled repair time, or now.
void schedule_sensors_clear(Step& step);
void clear_sensors(Step& step);

}  // namespace twinwarp::plant
