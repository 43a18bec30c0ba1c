#include "connectors/publisher_table.h"

#include <algorithm>
#include <cstdlib>

#include "formats/mqtt/sparkplug_decoder.h"

namespace twinwarp {
namespace {

// How far an interval of a regular publisher may deviate from its period.
constexpr Duration kMaxJitter = 250 * kMillisecond;
// A run is regular once it has both of these, times the length factor.
constexpr std::int64_t kMinIntervalCount = 4;
constexpr Duration kMinRunDuration = 1500 * kMillisecond;
// A run of this length also resets the factor.
constexpr std::int64_t kMaxLengthFactor = 256;
// The wait for a shorter pause keeps the commit lag under 2 s.
constexpr Duration kMinPauseDuration = kSecond;
// A pause after a run of this duration is an outage, and says nothing about
// other publishers.
constexpr Duration kSteadyRunDuration = 10 * kMinute;
// A hold lasts at most this much longer than the run before it, so that a brief
// publisher does not stall commit for a max_hold of many minutes.
constexpr Duration kInitialHoldDuration = 30 * kSecond;

std::size_t compute_publisher_hash(const std::string& topic) {
  return std::hash<std::string>()(
      is_sparkplug_topic(topic) ? widen_sparkplug_filter(topic).value_or(topic)
                                : topic);
}

}  // namespace

void PublisherTable::record_message(
    const std::string& topic, std::span<const ReadingBatch::Entry> entries,
    Time arrival_time, Time earliest_time) {
  if (entries.empty()) return;
  const std::size_t hash = compute_publisher_hash(topic);
  if (is_full() && !publishers_by_hash_.contains(hash)) return;
  Publisher& publisher = publishers_by_hash_[hash];
  Hold& hold = publisher.hold;
  if (!is_holding(hold)) hold = {};
  const Time previous_time = publisher.newest_time;
  Time first_new_time = kMaxTime;
  std::optional<SensorIndex> sampled_sensor;
  for (const auto& [reading, index] : entries) {
    if (reading.time > arrival_time + limits_.max_ahead) continue;
    if (reading.time > previous_time) {
      if (record_value(reading)) sampled_sensor = reading.sensor;
      first_new_time = std::min(first_new_time, reading.time);
      publisher.newest_time = std::max(publisher.newest_time, reading.time);
    } else if (reading.time > hold.limit && reading.time < hold.gap_end_time) {
      hold.last_arrival_time = arrival_time;
      publisher.paused_run_duration = 0;
    }
  }
  if (first_new_time == kMaxTime) return;
  RegularRun& run = publisher.run;
  // No hold helps a publisher whose readings are late already.
  if (previous_time < 0 || publisher.newest_time < earliest_time) {
    run = {.start_arrival_time = arrival_time};
    hold = {};
    return;
  }
  record_interval(publisher, first_new_time - previous_time, arrival_time);
  if (sampled_sensor) run.sampled_sensor = sampled_sensor;
  if (hold.gap_end_time != kMinTime) return;
  if (run.sampled_sensor && has_length(run, publisher.length_factor) &&
      arrival_time - run.start_arrival_time >=
          std::min(2 * max_paused_run_duration_, kSteadyRunDuration)) {
    // The other half of max_disorder_ is for the delay of a timely message.
    hold.limit = publisher.newest_time +
                 std::max<Duration>(run.min_interval - max_disorder_ / 2, 0);
    hold.max_duration =
        kInitialHoldDuration + arrival_time - run.start_arrival_time;
    hold.sensor = *run.sampled_sensor;
  } else if (hold.limit != kMaxTime) {
    // A publisher may send current readings before its backlog.
    hold.gap_end_time = first_new_time;
    hold.last_arrival_time = arrival_time;
  }
}

Time PublisherTable::limit_watermark(Time watermark) {
  unlimited_watermark_ = watermark;
  if (is_full()) {
    absl::erase_if(publishers_by_hash_, [this](const auto& entry) {
      return !is_holding(entry.second.hold);
    });
  }
  for (const auto& [hash, publisher] : publishers_by_hash_) {
    // A backlog would have followed the first message of the run by now.
    if (unlimited_watermark_ > publisher.run.start_arrival_time) {
      max_paused_run_duration_ =
          std::max(max_paused_run_duration_, publisher.paused_run_duration);
    }
    const Hold& hold = publisher.hold;
    if (hold.limit < watermark && is_holding(hold) && !is_dead_(hold.sensor))
      watermark = hold.limit;
  }
  return watermark;
}

// Returns whether `reading` can be a periodic sample. Events and changes of
// state are regular only while production is.
bool PublisherTable::record_value(const Reading& reading) {
  if (plant_.sensors[reading.sensor].kind == plant::SensorKind::kAnalog)
    return true;
  if (is_event_sensor(plant_, reading.sensor)) return false;
  const auto [entry, is_first] = last_values_.try_emplace(reading.sensor);
  return std::exchange(entry->second, reading.value) == reading.value &&
         !is_first;
}

void PublisherTable::record_interval(Publisher& publisher, Duration interval,
                                     Time arrival_time) const {
  RegularRun& run = publisher.run;
  if (std::abs(interval - run.period) > kMaxJitter) {
    // One poll can yield several messages.
    if (interval <= kMaxJitter &&
        publisher.newest_time - run.interval_end_time < run.period) {
      return;
    }
    const Duration duration = run.end_arrival_time - run.start_arrival_time;
    if (run.sampled_sensor && has_length(run, 1) &&
        interval - run.period > kMinPauseDuration &&
        duration < kSteadyRunDuration) {
      publisher.paused_run_duration = duration;
    }
    std::int64_t& factor = publisher.length_factor;
    if (has_length(run, factor))
      factor = has_length(run, kMaxLengthFactor) ? 1 : 2 * factor;
    run = {.start_arrival_time = arrival_time};
  }
  if (run.interval_count++ == 0) run.period = run.min_interval = interval;
  run.min_interval = std::min(run.min_interval, interval);
  run.interval_end_time = publisher.newest_time;
  run.end_arrival_time = arrival_time;
}

bool PublisherTable::has_length(const RegularRun& run,
                                std::int64_t length_factor) const {
  return run.interval_count >= kMinIntervalCount * length_factor &&
         unlimited_watermark_ + max_disorder_ - run.start_arrival_time >=
             kMinRunDuration * length_factor;
}

bool PublisherTable::is_holding(const Hold& hold) const {
  return hold.limit != kMaxTime &&
         unlimited_watermark_ - hold.limit <=
             std::min(limits_.max_hold, hold.max_duration) &&
         unlimited_watermark_ < hold.last_arrival_time;
}

// Only topics that contain a serial number or the like reach this limit.
bool PublisherTable::is_full() const {
  return publishers_by_hash_.size() >= 2 * plant_.sensors.size() + 1024;
}

}  // namespace twinwarp
