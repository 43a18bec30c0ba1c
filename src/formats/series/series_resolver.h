#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "formats/series/tag_map.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

// Finds the sensor of a series, so that no two series share one by accident.
namespace twinwarp {

// Where a format carries the name of a series.
enum class SeriesForm : std::uint8_t { kTopic, kField, kMetric, kMeasurement };

struct PathSegment {
  enum class Kind : std::uint8_t {
    // A level of a topic, a tag or a key.
    kName,
    kDevice,
    // May change while the series stays the same, like a message ID.
    kContext,
  };

  std::string text;
  Kind kind = Kind::kName;
  // Whether `text` is the value of one of kRobotFieldNames.
  bool is_robot = false;
  // Whether its field satisfies is_tool_field. Requires: `kind` is not kName.
  bool is_tool = false;
};

struct SeriesName {
  // Joins `path` with slashes. The short names are its last two segments,
  // joined with a slash or a dot, and its last segment; and the same for the
  // path without context, and without devices too. The names of the path
  // without robots precede them. Requires: a kName segment that is no robot.
  static SeriesName from_path(std::span<const PathSegment> path,
                              SeriesForm form);

  // Identifies the series.
  std::string tag;
  // Other names under which the tag map or the plant may know the series, most
  // specific first. Other series may have them too.
  std::vector<std::string> short_names;
  // How many of the first short names no other series has.
  std::size_t unique_name_count = 0;
  // The tag without context; empty if it has none. It identifies the series,
  // unless a bare name such as "Temperature" is all that leads to the sensor.
  std::string device_tag;
  SeriesForm form = SeriesForm::kField;
  // The robots in the path. If it has any, the first short name is the tag
  // without them.
  std::vector<std::string> robots;
  // The tools in the path. If it has any, `name_without_tools` is set. A series
  // that is found by that name has a second binding, for its tools.
  std::vector<std::string> tools;
  std::shared_ptr<const SeriesName> name_without_tools;
};

// Follows the values of SeriesForm, which are scopes too.
inline constexpr std::uint64_t kToolBindingScope = 4;

struct SeriesBinding {
  std::string sensor;
  // A sensor has one binding in each scope.
  std::uint64_t scope = 0;
  std::string tag;
};

// Remembers the first series that reached each sensor by a short name.
// Thread-safe.
class SeriesBindings {
 public:
  SeriesBindings() = default;
  // The bindings of `parent` apply too. It must outlive this object.
  explicit SeriesBindings(const SeriesBindings* parent) : parent_(parent) {}
  // Appends each new binding to `additions`, which must outlive this object.
  explicit SeriesBindings(std::vector<SeriesBinding>& additions)
      : additions_(&additions) {}

  // Adds `binding` unless its sensor has one, and returns the sensor's tag.
  std::string bind_series(const SeriesBinding& binding);

  // Sets the tag of a binding, or erases the binding if that is empty.
  void replace_binding(const SeriesBinding& binding);

  // Returns those that are not the parent's.
  std::vector<SeriesBinding> list_own_bindings() const;

 private:
  const SeriesBindings* parent_ = nullptr;
  std::vector<SeriesBinding>* additions_ = nullptr;
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::pair<std::string, std::uint64_t>, std::string> tags_;
};

struct SeriesResolution {
  enum class Outcome : std::uint8_t {
    kSensor,
    kIgnored,
    // Also if the sensor belongs to another series.
    kUnknownSensor,
  };

  Outcome outcome = Outcome::kUnknownSensor;
  // For kSensor.
  SensorIndex sensor = 0;
  // The rule for kIgnored, and otherwise the message of the refusal.
  std::string reason;
};

// Refuses `name` because `sensor` belongs to `other_tag`, or, if that is empty,
// to a row of the tag map.
SeriesResolution create_conflict_resolution(const SeriesName& name,
                                            std::string_view sensor,
                                            std::string_view other_tag);

// Whether the name of `sensor` has the form OBJECT.NAME.
bool has_qualified_name(const plant::PlantDefinition& plant,
                        SensorIndex sensor);

class SeriesResolver {
 public:
  struct Options {
    // Historians do not distinguish case in tags.
    bool ignores_case = false;
    // Bindings apply only among resolvers with the same scope.
    std::uint64_t binding_scope = 0;
    // Appended to the tag of each binding.
    std::string binding_suffix;
    // If set, tells whether two different tags of bindings are one series.
    bool (*is_same_series)(std::string_view, std::string_view) = nullptr;
  };

  // The first three arguments must outlive this object.
  SeriesResolver(const plant::PlantDefinition& plant, const TagMap& tag_map,
                 SeriesBindings& bindings, Options options);

  // From now on, uses the names that the sensors have at `time`.
  void select_time(Time time) {
    time_ = time;
    revision_ = plant_.find_revision(time);
  }

  // Tries the tag map for each name of the series, and then the plant. A series
  // that is found by a short name is bound to its sensor.
  SeriesResolution resolve_series(const SeriesName& name) const;

  // Whether the tag map or the plant has one of the names. A rule such as "*"
  // does not count. Binds nothing.
  bool is_known_series(const SeriesName& name) const;

  // The same for the tag map alone.
  bool is_mapped_series(const SeriesName& name) const;

  const plant::PlantDefinition& get_plant() const { return plant_; }
  bool has_tag_map() const { return !tag_map_.is_empty(); }

 private:
  const TagMap::Rule* find_rule(const std::string& name) const;
  std::optional<SensorIndex> find_sensor(const std::string& name) const;
  SeriesResolution bind_series(const SeriesName& name,
                               const std::string& short_name,
                               SensorIndex sensor) const;
  // For a series that is found by its full tag without name.robots: only other
  // robots conflict with it.
  SeriesResolution bind_robots(const SeriesName& name,
                               SensorIndex sensor) const;
  // `tag` identifies the series in its binding.
  SeriesResolution bind_tag(const SeriesName& name, const std::string& tag,
                            SensorIndex sensor) const;
  SeriesResolution bind_in_scope(const SeriesName& name, const std::string& tag,
                                 SensorIndex sensor, std::uint64_t scope) const;
  bool is_found_without_tools(const SeriesName& name) const;

  const plant::PlantDefinition& plant_;
  const TagMap& tag_map_;
  SeriesBindings& bindings_;
  Options options_;
  Time time_ = kMaxTime;
  std::uint32_t revision_ = plant_.revision;
  // Filled if options_.ignores_case. A name that is ambiguous has no sensor.
  absl::flat_hash_map<std::string, std::optional<SensorIndex>>
      sensors_by_lower_case_;
};

}  // namespace twinwarp
