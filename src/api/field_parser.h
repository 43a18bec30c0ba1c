#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "http/request_parsing.h"

namespace twinwarp {

// Reads the optional fields of one JSON object, and keeps the first error. A
// null counts as absent.
class FieldParser {
 public:
  FieldParser(const nlohmann::json& object, std::string prefix,
              std::initializer_list<std::string_view> known_fields)
      : object_(object),
        prefix_(std::move(prefix)),
        status_(check_known_fields(object, known_fields)) {}

  const nlohmann::json* find_field(const char* name,
                                   bool (nlohmann::json::*has_type)()
                                       const noexcept,
                                   std::string_view expected) {
    const auto field = object_.find(name);
    if (field == object_.end() || field->is_null()) return nullptr;
    if (((*field).*has_type)()) return &*field;
    refuse_field(name, expected);
    return nullptr;
  }

  std::optional<std::string> parse_string(const char* name) {
    const nlohmann::json* field =
        find_field(name, &nlohmann::json::is_string, "a string");
    return field == nullptr ? std::nullopt
                            : std::optional(field->get<std::string>());
  }

  std::optional<double> parse_number(const char* name) {
    const nlohmann::json* field =
        find_field(name, &nlohmann::json::is_number, "a number");
    return field == nullptr ? std::nullopt
                            : std::optional(field->get<double>());
  }

  std::optional<std::uint64_t> parse_integer(const char* name,
                                             std::uint64_t minimum,
                                             std::uint64_t maximum) {
    const std::string expected =
        fmt::format("an integer from {} to {}", minimum, maximum);
    const nlohmann::json* field =
        find_field(name, &nlohmann::json::is_number_unsigned, expected);
    if (field == nullptr) return std::nullopt;
    const auto value = field->get<std::uint64_t>();
    if (value < minimum || value > maximum) refuse_field(name, expected);
    return value;
  }

  std::optional<Duration> parse_duration_field(const char* name) {
    constexpr std::string_view kExpected =
        "a non-negative duration such as \"8h\"";
    const nlohmann::json* field =
        find_field(name, &nlohmann::json::is_string, kExpected);
    if (field == nullptr) return std::nullopt;
    const auto duration = parse_duration(field->get<std::string>());
    if (!duration.ok()) refuse_field(name, kExpected);
    return duration.value_or(0);
  }

  void refuse_field(const char* name, std::string_view expected) {
    status_.Update(absl::InvalidArgumentError(
        object_.contains(name)
            ? fmt::format("{}{}={:.80} must be {}", prefix_, name,
                          serialize_json(object_.at(name)), expected)
            : fmt::format("{}{} is missing; it must be {}", prefix_, name,
                          expected)));
  }

  const absl::Status& get_status() const { return status_; }

 private:
  const nlohmann::json& object_;
  std::string prefix_;
  absl::Status status_;
};

}  // namespace twinwarp
