#pragma once

#include <nlohmann/json.hpp>

#include "base/time.h"
#include "cluster/cluster.pb.h"

namespace twinwarp {

inline nlohmann::json describe_settings(const pb::Settings& settings) {
  return {{"lateness", format_duration(settings.lateness())},
          {"max_hold", format_duration(settings.max_hold())},
          {"max_ahead", format_duration(settings.max_ahead())},
          {"failure_timeout", format_duration(settings.failure_timeout())},
          {"retention", format_duration(settings.retention())}};
}

inline nlohmann::json describe_source_max_holds(const pb::Settings& settings) {
  nlohmann::json max_holds = nlohmann::json::object();
  for (const auto& [source, max_hold] : settings.source_max_holds()) {
    max_holds[source] = format_duration(max_hold);
  }
  return max_holds;
}

}  // namespace twinwarp
