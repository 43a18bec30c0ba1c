#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "flow/flow.pb.h"
#include "flow/memory_account.h"

namespace twinwarp {

// The readings that a primary may have admitted and not yet made durable. This
// bounds what liveness and commit messages wait behind on it and its replicas.
inline constexpr std::size_t kMaxUndurableReadingCount = 16384;
inline constexpr Duration kMaxQueueDuration = 2 * kSecond;
// While memory is short, only readings this close to the closed time get any.
inline constexpr Duration kUrgentWindow = 5 * kSecond;
// The copies of a reading in the request's handler, its router and this queue.
inline constexpr std::size_t kBytesPerWaitingReading = 160;

// Orders the requests that a primary cannot admit at once, oldest readings
// first. Performs no I/O; `now` is a running time.
class AdmissionQueue {
 public:
  struct Request {
    // Of the readings after the closed time; kMaxTime and kMinTime without any.
    Time oldest_time = kMaxTime;
    Time newest_time = kMinTime;
    std::size_t reading_count = 0;
    // Empty for an anonymous writer.
    std::string source;
    // The request shows that `source` holds the commit point.
    bool is_holding = false;
    // As in IngestBatch.
    Time request_oldest_time = kMaxTime;
    // Called once, with the reason for a refusal or with NONE to admit. After
    // an admission, release_readings must follow.
    std::function<void(pb::FlowLimit::Reason)> decide;
    Time arrival_time = 0;
    // Only close_time admits the request before this running time.
    Time release_time = kMinTime;
  };

  // A writer without a hold has `retry_duration` to repeat a refused request.
  AdmissionQueue(MemoryAccount& memory, Duration retry_duration)
      : memory_(memory), retry_duration_(retry_duration) {}
  ~AdmissionQueue() { memory_.set_usage(MemoryConsumer::kAdmissionQueue, 0); }

  // May decide `request`, or refuse a newer one, within the call.
  void add_request(Request request, Time now);
  void release_readings(std::size_t reading_count);

  bool is_empty() const { return requests_.empty(); }
  // Of the waiting readings after the closed time; kMaxTime without any.
  Time get_oldest_time() const {
    const auto entry = requests_.upper_bound(kMinTime);
    return entry == requests_.end() ? kMaxTime : entry->first;
  }
  // Returns false if no request can be admitted now.
  bool admit_next_request(Time now);

  // Admits the requests that closing `time` would make late, whatever the load.
  // `limiting_source` is the holder for which the commit point waits.
  void close_time(Time time, const std::optional<pb::FlowDirective>& directive,
                  std::string limiting_source, Time now);

  // Refuses the requests that arrived before `arrival_time`.
  void refuse_requests(Time arrival_time, Time now);

  // Leaves out the node.
  pb::FlowReport create_report(Time now) const;

 private:
  // By oldest_time, except that those without an open reading come first.
  using Requests = std::multimap<Time, Request>;

  struct Reservation {
    // The running time until which the reserved time stays open.
    Time deadline = 0;
    bool is_for_retry = false;
  };

  // Returns why `request` must wait even if the node is idle, or NONE.
  pb::FlowLimit::Reason find_restriction(const Request& request) const;
  Request take_request(Requests::iterator entry);
  void admit_request(const Request& request, Time now);
  void refuse_request(const Request& request, Time now);
  void set_queued_count(std::size_t reading_count);

  MemoryAccount& memory_;
  const Duration retry_duration_;
  Requests requests_;
  std::size_t queued_count_ = 0;
  std::size_t undurable_count_ = 0;
  std::uint64_t admission_count_ = 0;
  Time closed_time_ = kMinTime;
  std::optional<pb::FlowDirective> directive_;
  std::string limiting_source_;
  // The times from which delayed writers without a hold have yet to send
  // readings.
  std::map<Time, Reservation> reserved_times_;
};

}  // namespace twinwarp
