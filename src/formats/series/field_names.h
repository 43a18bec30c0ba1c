#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/time.h"
#include "formats/quality.h"

// The roles of CSV columns, JSON keys and line protocol fields.
namespace twinwarp {

enum class FieldRole : std::uint8_t {
  kNone,
  kTime,
  kTag,
  // Distinguishes series that have the same tag.
  kDevice,
  // The same, but only for a bare name; see SeriesName::device_tag.
  kLocation,
  kValue,
  kQuality,
  kSequence,
  // The user has told the connector to ignore it.
  kIgnored,
};

// Results of canonicalize_name that have the role kDevice.
inline constexpr auto kRobotFieldNames =
    std::to_array<std::string_view>({"robot", "robotid", "robotname"});

// The user's names for fields. A name replaces the conventional names of its
// role.
struct FieldOptions {
  // Returns the role that the user gave to the field `name`, or kNone.
  FieldRole find_declared_role(std::string_view name) const;

  // Returns the declared role, or else the conventional one.
  FieldRole find_role(std::string_view name) const;

  // Returns `quality_codes`, or else the convention that `field_name` states.
  // An undeclared "status" has Convention::kNames in either case.
  QualityCodes get_quality_codes(std::string_view field_name) const;

  std::string time;
  // The values of several fields are joined with slashes.
  std::vector<std::string> tags;
  std::string value;
  std::string quality;
  std::vector<std::string> ignored;
  QualityCodes quality_codes;
};

// Returns `text` in lower case and without spaces, hyphens and underscores.
std::string canonicalize_name(std::string_view text);

// Whether `name` is like "gun", "tool" or "axis". Beside a value, such a field
// distinguishes series; see SeriesName::tools.
bool is_tool_field(std::string_view name);

// Whether `name` is like "availability", "performance" or "OEE".
bool is_oee_figure(std::string_view name);

bool contains_name(std::span<const std::string_view> names,
                   std::string_view name);

// Whether `fields` has two of the other figures of OEE, beside which a
// "quality" may be the rate of good parts.
template <typename Fields, typename Projection = std::identity>
bool has_oee_figures(const Fields& fields, Projection get_name = {}) {
  return std::ranges::count_if(fields, is_oee_figure, get_name) >= 2;
}

// Of several fields with one role, that with the lowest rank is preferred.
std::size_t get_role_rank(std::string_view name);

// The parts of a name such as "time_ms" or "TimestampUTC".
struct TimeFieldName {
  std::string base;
  // "s", "ms", "us", "ns", "utc", "local" or empty.
  std::string_view suffix;
};
TimeFieldName split_time_field_name(std::string_view name);

// Returns "weld.current" for "weld.current Quality" or "weld.current_status",
// and nothing if `name` does not end with the name of a quality.
std::optional<std::string_view> find_quality_subject(std::string_view name);

// Returns a key that is equal for the spellings of a quality's subject and of
// its value's field, such as "SPEED", "Speed (rpm)" and "Speed.Value".
std::string canonicalize_subject(std::string_view name);

// Finds the field that the subject of a quality names. The names must outlive
// this object.
class SubjectIndex {
 public:
  void add_name(std::string_view name);
  // Returns the equal name, or else those with the same result of
  // canonicalize_subject and no other unit. add_name invalidates the result.
  std::span<const std::string_view> list_names(std::string_view subject) const;
  // Returns the first of list_names.
  std::optional<std::string_view> find_name(std::string_view subject) const;
  bool is_empty() const { return names_.empty(); }

 private:
  absl::flat_hash_set<std::string_view> names_;
  // By the result of canonicalize_subject and the unit. Each name also has an
  // entry with std::nullopt as the unit.
  absl::flat_hash_map<std::pair<std::string, std::optional<std::string>>,
                      std::vector<std::string_view>>
      names_by_key_;
};

// Fails if the unused time field `other_name` contradicts the field `name`, and
// the names do not say which of them is the time of the value.
absl::Status check_unused_time(std::string_view name, Time time,
                               std::string_view other_name,
                               const absl::StatusOr<Time>& other_time);

}  // namespace twinwarp
