#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <initializer_list>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "http/http.h"

// Each function fails with kInvalidArgument and names the field and value.
namespace twinwarp {

// Returns `text` in quotes, shortened and escaped for an error message.
std::string quote_text(std::string_view text);

// Prefixes the message of an error with `field`.
template <typename Result>
absl::StatusOr<Result> add_field_name(absl::StatusOr<Result> result,
                                      std::string_view field) {
  if (result.ok()) return result;
  return absl::InvalidArgumentError(fmt::format(
      "{}: {:.300}", field, std::string(result.status().message())));
}

// Sets request.path and request.query from the target of the request line.
absl::Status parse_target(std::string_view target, HttpRequest& request);

absl::Status create_depth_error();

// Above that of the largest inventory.
inline constexpr std::size_t kMaxJsonValueCount = 500'000;

// Parses a JSON object nested at most kMaxJsonDepth deep, with at most
// kMaxJsonValueCount values.
absl::StatusOr<nlohmann::json> parse_json_object(std::string_view body);

// Fails if `object` has a field that is not in `known_fields`.
absl::Status check_known_fields(
    const nlohmann::json& object,
    std::initializer_list<std::string_view> known_fields);

// Accepts an RFC 3339 string or integer nanoseconds.
absl::StatusOr<Time> parse_json_time(const nlohmann::json& value,
                                     std::string_view field);

// These return nothing if the query parameter `name` is absent.
absl::StatusOr<std::optional<Time>> parse_time_parameter(
    const HttpRequest& request, std::string_view name);
absl::StatusOr<std::optional<Duration>> parse_duration_parameter(
    const HttpRequest& request, std::string_view name);
absl::StatusOr<std::optional<std::uint64_t>> parse_integer_parameter(
    const HttpRequest& request, std::string_view name, std::uint64_t minimum,
    std::uint64_t maximum);

// Accepts "true" and "false".
absl::StatusOr<bool> parse_boolean_parameter(const HttpRequest& request,
                                             std::string_view name,
                                             bool default_value = false);

bool accepts_zstd(const HttpRequest& request);

}  // namespace twinwarp
