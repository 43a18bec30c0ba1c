#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/status/statusor.h"

namespace twinwarp {

// Translates the tags of a historian, broker or agent to sensor names.
class TagMap {
 public:
  struct Rule {
    std::string tag;
    // Empty if the tag is to be ignored.
    std::string sensor;
    // The line may be a comment or a row, so a series with `tag` is refused,
    // unless the plant lacks `sensor`.
    bool is_in_quoted_cell = false;
  };

  // Parses CSV with the columns "tag" and "sensor".
  static absl::StatusOr<TagMap> parse_csv(std::string_view text);

  // Returns the rule for exactly `tag`, or null.
  const Rule* find_rule(const std::string& tag) const;

  // Like find_rule, but falls back to the only rule that differs in case.
  const Rule* find_rule_ignoring_case(const std::string& tag) const;

  // Returns the first rule such as "PLC7.*" or "*" that ignores `tag`, or null.
  const Rule* find_prefix_rule(std::string_view tag, bool ignores_case) const;

  bool contains_sensor(const std::string& sensor) const {
    return sensors_.contains(sensor);
  }
  bool is_empty() const { return rules_.empty(); }
  // Of the rules in any order; the same in every process.
  std::uint64_t get_hash() const { return hash_; }

 private:
  absl::flat_hash_map<std::string, Rule> rules_;
  // The keys of `rules_` by their lower case; empty if that is ambiguous.
  absl::flat_hash_map<std::string, std::string> tags_by_lower_case_;
  std::vector<Rule> prefix_rules_;
  absl::flat_hash_set<std::string> sensors_;
  std::uint64_t hash_ = 0;
};

absl::StatusOr<TagMap> load_tag_map(const std::filesystem::path& path);

}  // namespace twinwarp
