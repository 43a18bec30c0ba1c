#pragma once

#include <cstdlib>

namespace twinwarp::experiment {

// Alternative designs, selected by environment variables for comparison.
inline double get_setting(const char* name, double default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::atof(text);
}

// 0: incremental. 1: copy. n > 1: a checkpoint every n events of an object.
inline const int kCheckpointInterval = get_setting("CHECKPOINT_INTERVAL", 0);
inline const bool kUsesOnlyHeap = get_setting("ONLY_HEAP", 0);
// 0: none. 1: events and states. 2: also the model's hints.
inline const int kPrefetchLevel = get_setting("PREFETCH", 2);
// 0: adaptive.
inline const double kFixedWindowSeconds = get_setting("WINDOW", 0);
inline const double kMaxWavesPerWindow = get_setting("WAVES", 6);
inline const int kEventsPerPoll = get_setting("POLL", 512);
inline const bool kCancelsAggressively = get_setting("AGGRESSIVE", 0);
inline const bool kKeepsLaterExecutions = get_setting("KEEP_LATER", 1);

}  // namespace twinwarp::experiment
