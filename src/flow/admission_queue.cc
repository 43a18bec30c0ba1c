#include "flow/admission_queue.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace twinwarp {
namespace {

// A request that only the load delays for this long shows overload.
constexpr Duration kOverloadDelay = 200 * kMillisecond;
// One admission in this many prefers a writer without a hold, such as a live
// change, whose readings are newer than any backlog.
constexpr std::uint64_t kNonHolderInterval = 4;
// How long such a writer has for its next request after a delayed one.
constexpr Duration kContinuationDuration = kSecond;
// Requests count as at least this many readings, which bounds their number.
constexpr std::size_t kMinRequestWeight = 64;

std::size_t get_weight(const AdmissionQueue::Request& request) {
  return std::max(request.reading_count, kMinRequestWeight);
}

}  // namespace

void AdmissionQueue::add_request(Request request, Time now) {
  request.arrival_time = now;
  if (requests_.empty() && undurable_count_ < kMaxUndurableReadingCount &&
      request.release_time <= now &&
      find_restriction(request) == pb::FlowLimit::NONE) {
    return admit_request(request, now);
  }
  set_queued_count(queued_count_ + get_weight(request));
  const Time key =
      request.oldest_time == kMaxTime ? kMinTime : request.oldest_time;
  requests_.emplace(key, std::move(request));
  while (requests_.size() > 1 && queued_count_ * kBytesPerWaitingReading >
                                     memory_.get_budget_bytes() / 8) {
    // The refusal of any other request would stop the commit point until its
    // retry. See journal/bugs/refused_reading_holds_commit.md.
    const auto delayed = std::find_if(
        requests_.rbegin(), requests_.rend(), [this](const auto& entry) {
          return entry.second.is_holding &&
                 find_restriction(entry.second) != pb::FlowLimit::NONE;
        });
    const auto next =
        delayed == requests_.rend() ? requests_.end() : delayed.base();
    refuse_request(take_request(std::prev(next)), now);
  }
}

void AdmissionQueue::release_readings(std::size_t reading_count) {
  TWINWARP_CHECK(reading_count <= undurable_count_);
  undurable_count_ -= reading_count;
}

bool AdmissionQueue::admit_next_request(Time now) {
  if (undurable_count_ >= kMaxUndurableReadingCount) return false;
  const auto find_request = [this, now](bool accepts_holder) {
    return std::ranges::find_if(requests_, [&](const auto& entry) {
      return (accepts_holder || !entry.second.is_holding) &&
             entry.second.release_time <= now &&
             find_restriction(entry.second) == pb::FlowLimit::NONE;
    });
  };
  auto next = find_request(admission_count_ % kNonHolderInterval != 0);
  if (next == requests_.end()) next = find_request(true);
  if (next == requests_.end()) return false;
  admit_request(take_request(next), now);
  return true;
}

void AdmissionQueue::close_time(
    Time time, const std::optional<pb::FlowDirective>& directive,
    std::string limiting_source, Time now) {
  for (auto entry = requests_.upper_bound(kMinTime);
       entry != requests_.end() && entry->first <= time;) {
    admit_request(take_request(entry++), now);
  }
  closed_time_ = std::max(closed_time_, time);
  directive_ = directive;
  limiting_source_ = std::move(limiting_source);
  std::erase_if(reserved_times_, [&](const auto& entry) {
    return entry.first <= closed_time_ || entry.second.deadline < now;
  });
}

void AdmissionQueue::refuse_requests(Time arrival_time, Time now) {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const auto current = entry++;
    if (current->second.arrival_time < arrival_time) {
      refuse_request(take_request(current), now);
    }
  }
}

pb::FlowReport AdmissionQueue::create_report(Time now) const {
  pb::FlowReport report;
  Time delayed_time =
      reserved_times_.empty() ? kMaxTime : reserved_times_.begin()->first;
  for (const auto& [key, request] : requests_) {
    if (!request.is_holding) {
      delayed_time = std::min(delayed_time, request.oldest_time);
    }
    if (undurable_count_ >= kMaxUndurableReadingCount / 2 &&
        now - request.arrival_time > kOverloadDelay &&
        find_restriction(request) == pb::FlowLimit::NONE) {
      report.mutable_limit()->set_reason(pb::FlowLimit::INGEST_RATE);
    }
  }
  if (!memory_.has_room()) {
    report.mutable_limit()->set_reason(pb::FlowLimit::MEMORY);
    report.set_is_engine_full(memory_.get_usage(MemoryConsumer::kEngine) >
                              memory_.get_budget_bytes() / 4);
  }
  if (delayed_time != kMaxTime) report.set_delayed_time(delayed_time);
  return report;
}

pb::FlowLimit::Reason AdmissionQueue::find_restriction(
    const Request& request) const {
  // Memory is freed only as the commit point advances, so the readings for
  // which it waits are admitted at any cost, also if their watermark follows in
  // another request.
  if (request.oldest_time == kMaxTime ||
      request.oldest_time <= closed_time_ + 1 ||
      (!request.source.empty() && request.source == limiting_source_)) {
    return pb::FlowLimit::NONE;
  }
  const Time oldest_time =
      std::min(request.oldest_time, request.request_oldest_time);
  if (request.is_holding && directive_ &&
      oldest_time > directive_->admission_horizon()) {
    return directive_->limit().reason();
  }
  const bool is_urgent = oldest_time <= closed_time_ + kUrgentWindow &&
                         (request.is_holding || !memory_.is_exhausted());
  return is_urgent || memory_.has_room() ? pb::FlowLimit::NONE
                                         : pb::FlowLimit::MEMORY;
}

AdmissionQueue::Request AdmissionQueue::take_request(Requests::iterator entry) {
  Request request = std::move(requests_.extract(entry).mapped());
  set_queued_count(queued_count_ - get_weight(request));
  return request;
}

void AdmissionQueue::admit_request(const Request& request, Time now) {
  ++admission_count_;
  undurable_count_ += request.reading_count;
  if (!request.is_holding && request.oldest_time != kMaxTime) {
    // A continuation that was not delayed reserves no further one. A writer
    // whose times advance slowly would otherwise limit the commit point for
    // good.
    const auto reserved = reserved_times_.extract(request.oldest_time);
    const bool is_retry = reserved && reserved.mapped().is_for_retry;
    if (is_retry || now - request.arrival_time > kOverloadDelay) {
      reserved_times_[request.newest_time + 1] = {now + kContinuationDuration};
    }
  }
  request.decide(pb::FlowLimit::NONE);
}

void AdmissionQueue::refuse_request(const Request& request, Time now) {
  if (!request.is_holding && request.oldest_time != kMaxTime) {
    reserved_times_[request.oldest_time] = {now + retry_duration_, true};
  }
  const pb::FlowLimit::Reason reason = find_restriction(request);
  request.decide(reason == pb::FlowLimit::NONE ? pb::FlowLimit::INGEST_RATE
                                               : reason);
}

void AdmissionQueue::set_queued_count(std::size_t reading_count) {
  queued_count_ = reading_count;
  memory_.set_usage(MemoryConsumer::kAdmissionQueue,
                    reading_count * kBytesPerWaitingReading);
}

}  // namespace twinwarp
