#include "connectors/publisher_table.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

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
// A run of this duration confirms its hold.
constexpr Duration kEstablishedRunDuration = 30 * kSecond;
// The wait of an unconfirmed hold. It keeps the commit lag under 2 s.
constexpr Duration kBriefWaitDuration = 600 * kMillisecond;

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
  if (hold.limit != kMaxTime) changed_hashes_.insert(hash);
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
    // A shared silence stays confirmed until its backlog has arrived.
    hold.is_confirmed =
        arrival_time - run.start_arrival_time >= kEstablishedRunDuration ||
        (hold.is_confirmed && hold.limit < unlimited_watermark_);
    changed_hashes_.insert(hash);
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
  decide_unconfirmed_holds();
  for (const auto& [hash, publisher] : publishers_by_hash_) {
    // A backlog would have followed the first message of the run by now.
    if (unlimited_watermark_ > publisher.run.start_arrival_time) {
      max_paused_run_duration_ =
          std::max(max_paused_run_duration_, publisher.paused_run_duration);
    }
    if (is_overdue(publisher.hold))
      watermark = std::min(watermark, publisher.hold.limit);
  }
  return watermark;
}

void PublisherTable::decide_unconfirmed_holds() {
  const Time decided_time = unlimited_watermark_ - kBriefWaitDuration;
  std::vector<Publisher*> overdue;
  Time silence_time = kMaxTime;
  for (auto& [hash, publisher] : publishers_by_hash_) {
    if (!is_overdue(publisher.hold)) continue;
    overdue.push_back(&publisher);
    if (!publisher.hold.is_confirmed)
      silence_time = std::min(silence_time, publisher.hold.limit);
  }
  if (silence_time >= decided_time) return;
  const auto active_count = std::count_if(
      publishers_by_hash_.begin(), publishers_by_hash_.end(),
      [&](const auto& entry) {
        const Publisher& publisher = entry.second;
        return publisher.run.sampled_sensor && !is_overdue(publisher.hold) &&
               publisher.run.end_arrival_time > silence_time;
      });
  // A third of the publishers have not entered their deadbands together.
  const bool is_shared = 2 * std::ssize(overdue) >= active_count;
  for (Publisher* const publisher : overdue) {
    Hold& hold = publisher->hold;
    hold.is_confirmed |= is_shared;
    if (hold.is_confirmed || hold.limit >= decided_time) continue;
    hold = {};
    publisher->paused_run_duration =
        publisher->run.end_arrival_time - publisher->run.start_arrival_time;
  }
}

void PublisherTable::export_state(bool exports_all, pb::MqttState& state) {
  if (exports_all) {
    for (const auto& [hash, publisher] : publishers_by_hash_) {
      if (is_holding(publisher.hold)) changed_hashes_.insert(hash);
    }
  }
  for (const std::size_t hash : std::exchange(changed_hashes_, {})) {
    const Publisher& publisher = publishers_by_hash_[hash];
    const Hold& hold = publisher.hold;
    pb::MqttPublisher& stored = *state.add_publishers();
    stored.set_hash(hash);
    stored.set_newest_time(publisher.newest_time);
    stored.set_limit(hold.gap_end_time == kMinTime ? hold.limit : kMaxTime);
    stored.set_max_duration(hold.max_duration);
    stored.set_sensor(hold.sensor);
    stored.set_is_confirmed(hold.is_confirmed);
  }
}

void PublisherTable::import_state(const pb::MqttState& state) {
  for (const pb::MqttPublisher& stored : state.publishers()) {
    publishers_by_hash_[stored.hash()] = {
        .newest_time = stored.newest_time(),
        .hold = {stored.limit(), stored.max_duration(), stored.sensor(),
                 stored.is_confirmed()}};
  }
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

bool PublisherTable::is_overdue(const Hold& hold) const {
  return hold.limit < unlimited_watermark_ && is_holding(hold) &&
         !is_dead_(hold.sensor);
}

// Only topics that contain a serial number or the like reach this limit.
bool PublisherTable::is_full() const {
  return publishers_by_hash_.size() >= 2 * plant_.sensors.size() + 1024;
}

}  // namespace twinwarp
