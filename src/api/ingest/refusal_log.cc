#include "api/ingest/refusal_log.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace twinwarp {
namespace {

constexpr std::array<std::string_view, 6> kRefusalNames = {
    "too_late", "too_far_ahead",  "conflict",
    "expired",  "unknown_sensor", "invalid"};

}  // namespace

std::string_view get_refusal_name(RefusalCode code) {
  return kRefusalNames.at(static_cast<std::size_t>(code));
}

void RefusalLog::record_refusals(Time now, std::string_view source,
                                 std::span<const Refusal> refusals) {
  if (refusals.empty()) return;
  const std::string name(source.empty() ? "(anonymous)" : source);
  const bool has_own_counts =
      source_counts_.size() < kMaxSourceCount || source_counts_.contains(name);
  Counts& counts = source_counts_[has_own_counts ? name : "(other)"];
  for (const Refusal& refusal : refusals) ++counts[refusal.code];

  for (const Refusal& refusal :
       refusals.first(std::min(refusals.size(), kMaxEntriesPerRequest))) {
    entries_.push_front({now, name, refusal});
  }
  if (entries_.size() > kMaxEntryCount) entries_.resize(kMaxEntryCount);
}

nlohmann::json RefusalLog::export_log(std::string_view source,
                                      std::size_t limit) const {
  auto counts_json = nlohmann::json::object();
  for (const auto& [name, counts] : source_counts_) {
    if (!source.empty() && name != source) continue;
    for (const auto& [code, count] : counts) {
      counts_json[name][std::string(get_refusal_name(code))] = count;
    }
  }
  auto refusals = nlohmann::json::array();
  for (const Entry& entry : entries_) {
    if (refusals.size() == limit) break;
    if (!source.empty() && entry.source != source) continue;
    refusals.push_back({{"refused_at", format_time(entry.time)},
                        {"source", entry.source},
                        {"index", entry.refusal.index},
                        {"code", get_refusal_name(entry.refusal.code)},
                        {"message", entry.refusal.message}});
  }
  return {{"counts", std::move(counts_json)},
          {"refusals", std::move(refusals)}};
}

void RefusalLog::write_metrics(MetricWriter& writer) const {
  std::array<std::uint64_t, kRefusalNames.size()> totals{};
  for (const auto& [source, counts] : source_counts_) {
    for (const auto& [code, count] : counts) {
      totals.at(static_cast<std::size_t>(code)) += count;
      writer.add_counter(
          "source_refused_readings_total",
          "Readings that this node refused, by source.", count,
          {{"source", source}, {"code", std::string(get_refusal_name(code))}});
    }
  }
  for (std::size_t index = 0; index < totals.size(); ++index) {
    writer.add_counter("refused_readings_total",
                       "Readings that this node refused.", totals.at(index),
                       {{"code", std::string(kRefusalNames.at(index))}});
  }
}

}  // namespace twinwarp
