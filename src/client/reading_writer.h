#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/lifetime.h"
#include "client/cluster_client.h"
#include "client/reading_json.h"

namespace twinwarp {

struct OutgoingReading {
  NamedReading reading;
  // Not sent; identifies the reading to the caller in a WriteResult.
  std::uint64_t context = 0;
  // Saves looking the sensor up by name.
  std::optional<std::uint32_t> lp;
};

struct WriteRefusal {
  // An index into WriteResult::readings.
  std::size_t index = 0;
  std::string code;
  std::string message;
};

// The cluster's decision on one request.
struct WriteResult {
  std::span<const OutgoingReading> readings;
  std::uint64_t accepted_count = 0;
  // Includes readings that an earlier attempt of this request stored.
  std::uint64_t duplicate_count = 0;
  std::vector<WriteRefusal> refusals;
  // The values that the cluster has stored again, with their new identities.
  std::vector<OutgoingReading> resends;
  // From the first attempt to the decision.
  Duration latency = 0;
};

// Delivers the readings of one source, each until it is durable or refused, and
// holds the commit point meanwhile: a watermark is sent only when every reading
// up to it is acknowledged or in the same request. A late reading counts as
// refused once it is archived.
//
// It works in rounds of parallel requests, oldest readings first. Use it only
// on the thread of `client`.
class ReadingWriter {
 public:
  using ResultHandler = std::function<void(const WriteResult&)>;

  static constexpr std::size_t kFirstRoundSize = 4000;
  static constexpr std::size_t kMaxRoundSize = 16000;
  static constexpr std::size_t kMinRoundSize = 500;
  // A primary with fewer readings in a round gets them through another node,
  // which is cheaper than a request of their own plus one for the watermark.
  static constexpr std::size_t kMinDirectRequestSize = 250;

  ReadingWriter(ClusterClient& client, std::string source,
                ResultHandler handle_result);

  // From now on, the cluster stores a state again if its time is refused.
  void enable_resending() { resends_late_states_ = true; }

  // `handle_deferral` gets each refusal whose reading is not archived yet, and
  // is therefore sent again. It may change that reading's context.
  using DeferralHandler =
      std::function<void(OutgoingReading&, const WriteRefusal&)>;
  void set_deferral_handler(DeferralHandler handle_deferral) {
    handle_deferral_ = std::move(handle_deferral);
  }

  // Buffers a reading. The caller must bound the undecided readings.
  void add_reading(OutgoingReading reading);

  // Starts to send the buffered readings. `watermark` promises that no reading
  // at or before it will be added; a source that never gives one does not hold
  // the commit point. To register, flush a watermark before adding readings.
  // A lower watermark than the last one withdraws a wrong clock's promise.
  void flush_readings(std::optional<Time> watermark);

  // Calls `done`, possibly within this call, once every flushed reading and
  // watermark is decided or the writer has failed.
  void wait_until_idle(StatusCallback done);

  // Flushes, waits until idle, and then stops holding the commit point.
  void close_source(StatusCallback done);

  bool is_idle() const {
    return undecided_request_count_ == 0 &&
           (unarchived_readings_.empty() || !status_.ok());
  }
  std::optional<Time> get_decided_watermark() const {
    return decided_watermark_;
  }

  // Not OK after a response that no retry can change, such as 401.
  const absl::Status& get_status() const { return status_; }

 private:
  struct Request {
    ClusterClient::Endpoint endpoint = 0;
    std::vector<OutgoingReading> readings;
    // It is sent in consecutive parts of at most max_request_size_.
    std::size_t decided_count = 0;
    std::unique_ptr<PendingRequest> pending;
  };

  bool is_retry_due() const {
    return !is_retry_delayed_ && !unarchived_readings_.empty();
  }
  bool is_round_due() const {
    return (is_flush_due_ || is_retry_due()) && status_.ok();
  }
  void start_round();
  // While a round is overdue, sends the newest watermark with a copy of every
  // undecided reading. The rounds still get the verdicts.
  void send_watermark_ahead();
  // Returns the highest watermark that the round's first request may carry.
  Time find_watermark_limit() const;
  std::vector<OutgoingReading> take_oldest_readings();
  void partition_by_primary(std::vector<OutgoingReading> readings);
  ClientRequest create_message(std::span<const OutgoingReading> readings,
                               std::optional<Time> watermark,
                               bool resends_late_states) const;
  void send_request(Request& request, std::optional<Time> watermark);
  absl::Status handle_response(std::span<const OutgoingReading> readings,
                               const ClientResponse& response,
                               Duration latency);
  // Reports `result` without the readings at the sorted `unarchived_indexes`,
  // which are sent again later.
  void defer_unarchived_readings(
      WriteResult result, const std::vector<std::size_t>& unarchived_indexes);
  void finish_round();
  void adapt_round_size();

  ClusterClient& client_;
  std::string source_;
  ResultHandler handle_result_;
  DeferralHandler handle_deferral_;
  simdjson::dom::parser parser_;
  std::deque<OutgoingReading> buffer_;
  // The length of the prefix of `buffer_` that is sorted by time.
  std::size_t sorted_count_ = 0;
  // They get only the room in a round that `buffer_` leaves.
  std::deque<OutgoingReading> unarchived_readings_;
  // The time, sequence and sensor of their reported resends, which the response
  // to a retry may list again.
  std::set<std::tuple<Time, std::uint32_t, std::string>> reported_resends_;
  // Whether `retry_timer_` is running.
  bool is_retry_delayed_ = false;
  boost::asio::steady_timer retry_timer_{client_.get_io_context()};
  Lifetime lifetime_;
  bool resends_late_states_ = false;
  std::optional<Time> watermark_;
  std::optional<Time> sent_watermark_;
  // The watermark of the last finished round.
  std::optional<Time> decided_watermark_;
  // Starts small, since all writers may begin with a backlog at once.
  std::size_t round_size_ = kFirstRoundSize;
  std::chrono::steady_clock::time_point last_send_time_;
  Duration round_latency_ = 0;
  // That of send_watermark_ahead, until the end of the round.
  std::unique_ptr<PendingRequest> watermark_request_;
  bool is_flush_due_ = false;
  std::vector<Request> requests_;
  // Halved after a 413, since a proxy may have a lower limit than the nodes.
  std::size_t max_request_size_ = kMaxRoundSize;
  std::size_t undecided_request_count_ = 0;
  ClusterClient::Endpoint last_endpoint_ = 0;
  std::vector<StatusCallback> idle_callbacks_;
  std::unique_ptr<PendingRequest> close_request_;
  absl::Status status_;
};

}  // namespace twinwarp
