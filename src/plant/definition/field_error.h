#pragma once

// Helpers for the JSON of changes and orders.

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace twinwarp::plant {

inline absl::Status create_field_error(std::string_view field,
                                       const nlohmann::json& value,
                                       std::string_view reason) {
  return absl::InvalidArgumentError(fmt::format(
      "{}={:.80}: {}", field,
      value.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace),
      reason));
}

inline absl::Status create_unknown_field_error(
    std::string_view field, const nlohmann::json& value,
    std::span<const std::string_view> known_fields) {
  return create_field_error(field, value,
                            fmt::format("is unknown; expected one of {}",
                                        fmt::join(known_fields, ", ")));
}

// Returns "" unless `json` is a string or a boolean.
inline std::string get_text(const nlohmann::json& json) {
  if (json.is_boolean()) return json.dump();
  return json.is_string() ? json.get<std::string>() : "";
}

}  // namespace twinwarp::plant
