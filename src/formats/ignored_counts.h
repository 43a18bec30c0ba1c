#pragma once

#include <simdjson.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "absl/strings/escaping.h"

namespace twinwarp {

// How much input was ignored, by the rule that ignored it.
class IgnoredCounts {
 public:
  using CountsByRule = std::map<std::string, std::uint64_t, std::less<>>;

  // Rules may contain names from the input, so further ones count as "other".
  static constexpr std::size_t kMaxRuleCount = 200;
  static constexpr std::size_t kMaxRuleBytes = 500;

  void add_count(std::string_view rule, std::uint64_t count = 1) {
    if (count == 0) return;
    rule = rule.substr(0, kMaxRuleBytes);
    // Metrics and JSON require UTF-8.
    if (!simdjson::validate_utf8(rule))
      return add_count(absl::CHexEscape({rule.data(), rule.size()}), count);
    total_count_ += count;
    auto entry = counts_.find(rule);
    if (entry == counts_.end()) {
      const bool is_full = counts_.size() >= kMaxRuleCount;
      entry = counts_.emplace(is_full ? "other" : rule, 0).first;
    }
    entry->second += count;
  }

  void add_counts(const IgnoredCounts& other) {
    for (const auto& [rule, count] : other.counts_) add_count(rule, count);
  }

  std::uint64_t get_total_count() const { return total_count_; }
  const CountsByRule& get_counts_by_rule() const { return counts_; }

 private:
  CountsByRule counts_;
  std::uint64_t total_count_ = 0;
};

}  // namespace twinwarp
