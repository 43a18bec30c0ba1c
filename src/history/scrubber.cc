#include "history/scrubber.h"

#include <algorithm>
#include <limits>

#include "storage/storage_key.h"

// journal/disk-damage.md has the measurements behind the rates.
namespace twinwarp {
namespace {

constexpr const char* kScrubStateKey = "c";
// Precedes every file in the order of SegmentStore::find_next_file.
constexpr SegmentId kStartPosition = {
    0, std::numeric_limits<SegmentIndex>::max() / 2 + 1};
// In bytes for each second. The first applies while copies do not count.
constexpr std::uint64_t kUrgentRate = 128 << 20;
constexpr std::uint64_t kMinRate = 2 << 20;
constexpr Duration kMinFileInterval = 50 * kMillisecond;
// Time lost between ticks is made up for, up to this much.
constexpr Duration kMaxCredit = 20 * kMillisecond;
// A restart repeats at most this much of a pass.
constexpr Duration kStoreInterval = 10 * kSecond;

Duration get_read_duration(std::uint64_t bytes, std::uint64_t rate) {
  return static_cast<Duration>(static_cast<double>(bytes) /
                               static_cast<double>(rate) * kSecond);
}

}  // namespace

Scrubber::Scrubber(Storage& storage, SegmentStore& segments, TaskQueue& tasks,
                   ScrubberOptions options)
    : storage_(storage), segments_(segments), tasks_(tasks), options_(options) {
  if (!state_.ParseFromString(storage.read(kScrubStateKey).value_or(""))) {
    state_.Clear();
  }
  if (segments.find_next_file(kStartPosition)) {
    restart_position_ = kStartPosition;
  }
}

void Scrubber::tick(Time commit_time) {
  commit_time_ = commit_time;
  if (first_commit_time_ == kMinTime) first_commit_time_ = commit_time;
  if (damaged_count_ != segments_.get_damaged_count()) {
    damaged_count_ = segments_.get_damaged_count();
    damage_expiry_time_ = commit_time + 24 * kHour;
  }
  if (!state_.has_verified_time()) {
    state_.set_verified_time(commit_time);
    store_state();
  }
  verify_next_file();
}

std::uint64_t Scrubber::count_unverified_segments() const {
  if (is_overdue()) return segments_.count_segments_from(kStartPosition);
  return restart_position_ ? segments_.count_segments_from(*restart_position_)
                           : 0;
}

Duration Scrubber::get_age() const {
  return state_.has_verified_time() && commit_time_ > state_.verified_time()
             ? commit_time_ - state_.verified_time()
             : 0;
}

SegmentId Scrubber::get_position() const {
  if (restart_position_) return *restart_position_;
  if (!state_.has_pass()) return kStartPosition;
  return {state_.pass().lp(), state_.pass().index()};
}

void Scrubber::verify_next_file() {
  const Time now = tasks_.get_running_time();
  if (is_reading_ || now < next_read_time_) return;
  if (!restart_position_ && !state_.has_pass()) {
    if (now < next_pass_time_ && !is_overdue()) return;
    next_pass_time_ = now + options_.min_pass_interval;
    state_.mutable_pass()->set_start_time(commit_time_);
    state_.mutable_pass()->set_index(kStartPosition.index);
  }
  const std::optional<SegmentId> file =
      segments_.find_next_file(get_position());
  if (!file) {
    return restart_position_ ? finish_restart_check()
                             : finish_pass(state_.pass().start_time());
  }
  const bool reads_contents =
      !restart_position_ || read_bytes_ < options_.restart_content_bytes;
  has_skipped_contents_ |= !reads_contents;
  is_reading_ = true;
  segments_.verify_file(
      *file, reads_contents,
      lifetime_.guard_callback([this, file, now](const VerifyResult& result) {
        finish_file(*file, result, now);
      }));
}

void Scrubber::finish_file(SegmentId file, const VerifyResult& result,
                           Time start_time) {
  is_reading_ = false;
  read_bytes_ += result.read_bytes;
  next_read_time_ = std::max(next_read_time_, start_time - kMaxCredit) +
                    get_file_interval(result.read_bytes);
  if (restart_position_) {
    restart_position_ = {file.lp + 1, file.index};
  } else {
    state_.mutable_pass()->set_lp(file.lp + 1);
    state_.mutable_pass()->set_index(file.index);
    if (start_time >= next_store_time_) store_state();
  }
  tasks_.post_task(WorkClass::kRepair,
                   lifetime_.guard_callback([this] { verify_next_file(); }));
}

Duration Scrubber::get_file_interval(std::uint64_t read_bytes) const {
  if (restart_position_ || is_overdue()) {
    return get_read_duration(read_bytes, kUrgentRate);
  }
  const auto file_count = static_cast<Duration>(
      segments_.count_segments_from(kStartPosition) / kSegmentsPerFile +
      2 * segments_.list_lps().size() + 1);
  return std::min(
      options_.pass_duration / file_count,
      std::max(kMinFileInterval, get_read_duration(read_bytes, kMinRate)));
}

void Scrubber::finish_restart_check() {
  restart_position_.reset();
  if (has_skipped_contents_) return;
  next_pass_time_ = tasks_.get_running_time() + options_.min_pass_interval;
  finish_pass(first_commit_time_);
}

void Scrubber::finish_pass(Time start_commit_time) {
  state_.set_verified_time(start_commit_time);
  state_.clear_pass();
  store_state();
}

void Scrubber::store_state() {
  next_store_time_ = tasks_.get_running_time() + kStoreInterval;
  WriteBatch batch;
  batch.put(kScrubStateKey, state_.SerializeAsString());
  storage_.write(std::move(batch), {});
}

}  // namespace twinwarp
