#pragma once

#include <cstddef>
#include <optional>
#include <shared_mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/node_hash_map.h"
#include "kernel/event.h"

// A sender repeats its lines with other values and times. What a line meant the
// first time so saves resolving its series again.
namespace twinwarp {

// A line without escapes in its fields, and with single spaces.
struct SplitLine {
  struct Field {
    // Without quotes.
    std::string_view text;
    bool is_string = false;
  };

  // Returns false if the first line of `text` is not of that form. Validates
  // nothing else. The result points into `text`.
  bool split_line(std::string_view text, std::string_view key_prefix);

  // The prefix, and the line without its values and its timestamp.
  std::string key;
  std::vector<Field> fields;
  // May be empty.
  std::string_view timestamp;
  // With the line break.
  std::size_t size = 0;
};

struct KnownField {
  // Absent for a field such as the quality, which must then have `text`.
  std::optional<SensorIndex> sensor;
  // With a sensor, SeriesName::tag.
  std::string text;
};
using KnownFields = std::vector<KnownField>;

// Maps SplitLine::key to its fields, for one revision of a plant, one tag map,
// and bindings that are never replaced. Thread-safe.
class KnownLines {
 public:
  using Lines = std::vector<std::pair<std::string, KnownFields>>;

  // The result is null or stays valid.
  const KnownFields* find_fields(const std::string& key) const;
  // Omits the lines that exceed the memory limit.
  void add_lines(Lines lines);
  // Whether so many were omitted that an empty object should replace this one.
  bool is_outdated() const;

 private:
  mutable std::shared_mutex mutex_;
  absl::node_hash_map<std::string, KnownFields> lines_;
  std::size_t byte_count_ = 0;
  std::size_t omitted_count_ = 0;
};

}  // namespace twinwarp
