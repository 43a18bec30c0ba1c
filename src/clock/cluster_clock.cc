#include "clock/cluster_clock.h"

#include <algorithm>
#include <cstdlib>
#include <utility>
#include <vector>

#include "cluster/timeouts.h"

namespace twinwarp {
namespace {

constexpr Duration kMaxStep = 5 * kSecond;
constexpr Duration kMaxRoundTripTime = kSecond;
// Two samples of one clock that differ by more show that it stepped.
constexpr Duration kDriftTolerance = 10 * kMillisecond;
constexpr Duration kAgreementTolerance = kSecond;
// A wall-clock that differs by more from a steady time has stepped.
constexpr Duration kSteadyTolerance = kMaxStep / 2;
// Exceeds the default interval of the samples, but not the 100 ms by which the
// commit point may be ahead.
constexpr Duration kMaxExtrapolation = 75 * kMillisecond;
// Exceeds the age of a time that is recent.
constexpr Duration kMaxUnconfirmedLead = 1500 * kMillisecond;

// Returns the lowest of the `quorum_size` highest offsets that agree. One of
// those clocks is right, so the result is not ahead of the true time.
std::optional<Duration> find_agreed_offset(const std::vector<Duration>& sorted,
                                           std::size_t quorum_size) {
  for (std::size_t end = sorted.size(); end >= quorum_size; --end) {
    const Duration lowest = sorted[end - quorum_size];
    if (sorted[end - 1] - lowest <= kAgreementTolerance) return lowest;
  }
  return std::nullopt;
}

// Returns the highest value that `quorum_size` of `values` reach.
Time find_quorum_value(std::vector<Time> values, std::size_t quorum_size) {
  std::ranges::sort(values);
  return values[values.size() - quorum_size];
}

}  // namespace

bool ClusterClock::is_confirmed() const {
  return is_synchronized_ && get_unconfirmed_lead() <= kMaxUnconfirmedLead;
}

Duration ClusterClock::get_unconfirmed_lead() const {
  if (!is_synchronized_) return 0;
  const Duration elapsed = tasks_.get_running_time() - bound_update_time_;
  return std::max<Duration>(get_time() - get_bounded_time() - elapsed, 0);
}

Time ClusterClock::get_time() const {
  return offset_ ? clock_.get_monotonic_time() + *offset_
                 : clock_.get_wall_time();
}

std::optional<Time> ClusterClock::get_steady_time() const {
  if (steady_offset_) return clock_.get_monotonic_time() + *steady_offset_;
  return offset_ ? std::optional(get_time()) : std::nullopt;
}

void ClusterClock::update_steady_offset() {
  const Time wall_time = clock_.get_wall_time();
  if (std::abs(wall_time - get_time()) <= kSteadyTolerance) {
    steady_offset_ = wall_time - clock_.get_monotonic_time();
  }
}

Time ClusterClock::get_bounded_time() const {
  return std::min(get_time(), bound_ + kMaxExtrapolation);
}

void ClusterClock::record_update(Time time) {
  updated_time_ = time - kMaxExtrapolation;
}

Time ClusterClock::get_earliest_time() const {
  return std::min(get_time(), std::max(bound_, updated_time_));
}

bool ClusterClock::is_bound_behind() const {
  return get_time() - kMaxRoundTripTime > bound_;
}

void ClusterClock::raise_bound() {
  if (quorum_size_ == 0 || shown_times_.size() < quorum_size_) return;
  std::vector<Time> times;
  times.reserve(shown_times_.size());
  for (const auto& [voter, time] : shown_times_) times.push_back(time);
  raise_bound(find_quorum_value(std::move(times), quorum_size_));
}

// One clock of a quorum is right at the instant, and so in one of its samples.
void ClusterClock::confirm_shown_times(const std::vector<Time>& instants) {
  std::optional<Duration> highest_offset;
  for (const Time instant : instants) {
    std::vector<Time> times;
    std::vector<Duration> offsets;
    for (const auto& [before, after] : list_samples_around(instant)) {
      offsets.push_back(std::min(before.shown_offset, after.shown_offset));
      times.push_back(after.observed_time + offsets.back());
    }
    if (times.size() < quorum_size_) continue;
    raise_bound(find_quorum_value(std::move(times), quorum_size_));
    const Duration offset = find_quorum_value(std::move(offsets), quorum_size_);
    highest_offset = std::max(offset, highest_offset.value_or(offset));
  }
  if (highest_offset) confirmed_offset_ = highest_offset;
}

void ClusterClock::raise_bound(Time time) {
  if (time <= bound_) return;
  bound_ = time;
  bound_update_time_ = tasks_.get_running_time();
}

void ClusterClock::set_time(Time time, std::optional<Duration> max_age) {
  // A delayed message carries an old time, which must not look like a step if
  // this node becomes the coordinator, so the offset falls only gradually.
  constexpr Duration kMaxDecrease = 10 * kMillisecond;
  const Duration offset = time - clock_.get_monotonic_time();
  offset_ = std::max(offset, offset_.value_or(offset) - kMaxDecrease);
  // Only a wrong monotonic clock explains a larger difference.
  if (max_age && *offset_ > offset + *max_age) offset_ = offset;
  is_synchronized_ |= max_age.has_value();
  if (max_age) end_cold_start();
  raise_bound(time - kMaxExtrapolation);
  confirmed_offset_ = time - kMaxExtrapolation - tasks_.get_observed_time();
  update_steady_offset();
}

void ClusterClock::record_sample(NodeIndex voter, Time wall_time,
                                 Time request_time,
                                 std::optional<Time> steady_time) {
  const bool is_steady =
      steady_time && std::abs(wall_time - *steady_time) <= kSteadyTolerance;
  // A step that the cluster does not follow must neither stop its commits nor
  // raise bound_, which never falls.
  // A steady_time far from get_time() may include a monotonic clock's jump.
  const bool is_wall_clock_step =
      steady_time && !is_steady &&
      std::abs(*steady_time - get_time()) <= kSteadyTolerance;
  const Time shown_time = is_wall_clock_step ? *steady_time : wall_time;
  const Time observed_time = tasks_.get_observed_time();
  if (confirmed_offset_) {
    shown_times_[voter] =
        std::min(shown_time, observed_time + *confirmed_offset_);
    raise_bound();
  }
  const Time now = clock_.get_monotonic_time();
  // A reply that waited while this node was paused would look like a step back,
  // which the equally old watermarks would then confirm.
  if (now - request_time > kMaxRoundTripTime) return;
  samples_[voter].push_back({request_time,
                             now,
                             {wall_time - now, wall_time - request_time},
                             is_steady,
                             observed_time,
                             shown_time - observed_time});
}

void ClusterClock::follow_median(std::size_t quorum_size) {
  const Time oldest_time = clock_.get_monotonic_time() - kClockSampleLifetime;
  quorum_size_ = quorum_size;
  raise_bound();
  std::size_t steady_count = 0;
  std::vector<Time> instants;
  for (auto& [voter, samples] : samples_) {
    while (!samples.empty() && samples.front().reply_time < oldest_time) {
      samples.pop_front();
    }
    if (samples.empty()) continue;
    instants.push_back(samples.back().request_time);
    steady_count += std::ranges::all_of(samples, &Sample::is_steady) ? 1 : 0;
  }
  confirm_shown_times(instants);
  // The latest instant for which the most clocks are known.
  std::ranges::sort(instants);
  std::vector<OffsetRange> ranges;
  for (const Time instant : instants) {
    std::vector<OffsetRange> candidate = list_offsets_at(instant);
    if (candidate.size() >= ranges.size()) ranges = std::move(candidate);
  }
  if (ranges.size() < quorum_size) return;
  std::vector<Duration> lower;
  std::vector<Duration> upper;
  for (const OffsetRange& range : ranges) {
    lower.push_back(range.lower);
    upper.push_back(range.upper);
  }
  std::ranges::sort(lower);
  std::ranges::sort(upper);
  std::optional<Duration> offset = is_synchronized_ ? offset_ : std::nullopt;
  if (const auto agreed = find_agreed_offset(lower, quorum_size);
      agreed && is_cold_start_ &&
      (!offset || std::abs(*agreed - *offset) > kMaxStep)) {
    offset = agreed;
  }
  if (!offset) return;
  is_synchronized_ = true;
  // The median of all clocks is in this range, whatever the unknown ones show.
  const Duration median = std::clamp(*offset, lower[lower.size() - quorum_size],
                                     upper[quorum_size - 1]);
  // If a quorum of clocks has not stepped, this node's monotonic clock has.
  if (std::abs(median - *offset) > kMaxStep && steady_count < quorum_size) {
    offset_ = offset;
    stepped_offset_ = median;
    return;
  }
  stepped_offset_.reset();
  offset_ = median;
  update_steady_offset();
}

std::vector<ClusterClock::SamplePair> ClusterClock::list_samples_around(
    Time instant) const {
  std::vector<SamplePair> pairs;
  for (const auto& [voter, samples] : samples_) {
    const auto after =
        std::ranges::find_if(samples, [instant](const Sample& sample) {
          return sample.request_time >= instant;
        });
    const auto before =
        std::find_if(std::make_reverse_iterator(after), samples.rend(),
                     [instant](const Sample& sample) {
                       return sample.reply_time <= instant;
                     });
    if (after != samples.end() && before != samples.rend())
      pairs.push_back({*before, *after});
  }
  return pairs;
}

std::vector<ClusterClock::OffsetRange> ClusterClock::list_offsets_at(
    Time instant) const {
  std::vector<OffsetRange> ranges;
  for (const auto& [before, after] : list_samples_around(instant)) {
    const OffsetRange& first = before.offset;
    const OffsetRange& second = after.offset;
    if (std::max(first.lower, second.lower) <=
        std::min(first.upper, second.upper) + kDriftTolerance) {
      ranges.push_back({std::min(first.lower, second.lower),
                        std::max(first.upper, second.upper)});
    }
  }
  return ranges;
}

std::optional<Time> ClusterClock::get_stepped_time() const {
  if (!stepped_offset_) return std::nullopt;
  return clock_.get_monotonic_time() + *stepped_offset_;
}

std::optional<NodeIndex> ClusterClock::find_wrong_clock() const {
  for (const auto& [voter, samples] : samples_) {
    if (!offset_ || samples.empty()) continue;
    const OffsetRange range = samples.back().offset;
    if (std::abs(*offset_ - std::clamp(*offset_, range.lower, range.upper)) >
        kAgreementTolerance) {
      return voter;
    }
  }
  return std::nullopt;
}

void ClusterClock::accept_step() {
  if (stepped_offset_) offset_ = std::exchange(stepped_offset_, std::nullopt);
}

}  // namespace twinwarp
