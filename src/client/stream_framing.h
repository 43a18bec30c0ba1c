#pragma once

#include <string_view>

namespace twinwarp {

// A proxy can turn an aborted response into a complete one. So a client puts
// this parameter into Accept. A node repeats it in Content-Type, and ends the
// complete body with kEndMarker. An export then also has heartbeats: empty
// lines or messages.
inline constexpr std::string_view kEndMarkerParameter = "; end-marker=true";
inline constexpr std::string_view kEndMarker = "{\"end\":true}\n";

inline bool has_end_marker_parameter(std::string_view media_type) {
  return media_type.find(kEndMarkerParameter.substr(2)) !=
         std::string_view::npos;
}

}  // namespace twinwarp
