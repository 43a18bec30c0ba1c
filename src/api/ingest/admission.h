#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/ingest/reading_slices.h"
#include "api/ingest/refusal_log.h"
#include "api/ingest/silence_table.h"
#include "api/metrics.h"
#include "api/worker_pool.h"
#include "base/clock.h"
#include "base/status.h"
#include "flow/quota.h"
#include "http/http.h"
#include "http/limits.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"
#include "twin/twin_service.h"

// The one path by which readings of every format enter the twin.
namespace twinwarp {

class LateArchive;

// A parsed request. Fill it through add_named_reading and
// add_invalid, in order of index.
struct IngestRequest {
  void add_invalid(std::uint32_t index, std::string message);

  // The result of ApiContext::get_plant by which the readings were validated.
  std::shared_ptr<const plant::PlantDefinition> plant;
  std::string source;
  std::optional<Time> watermark;
  // Derives the watermark from the newest reading.
  std::optional<Duration> max_disorder;
  // The timestamp of a heartbeat, which then replaces the newest reading's.
  std::optional<Time> heartbeat_time;
  // As in HttpRequest. Empty for a request that the node itself makes.
  std::optional<std::chrono::steady_clock::time_point> header_time;
  ResendOptions resend_options;
  // These two are as in IngestBatch.
  std::optional<pb::RequestIdentity> identity;
  std::function<bool()> is_abandoned;
  // Of the timestamps, if the readings have no sequences.
  Duration precision = 1;
  // The source sends watermarks in other requests.
  bool is_holding = false;
  // Its sender awaits another request with these readings, whose refusals
  // count.
  bool is_copy = false;
  // A later revision may have a sensor for a value that was ignored.
  bool has_ignored_values = false;
  // As in IngestBatch.
  RequestCheck check_awaited;
  std::optional<std::set<std::string>> areas = std::nullopt;
  std::string token_id = {};

  std::vector<Reading> readings;
  // The index of each entry of `readings`.
  std::vector<std::uint32_t> indexes;
  std::vector<Refusal> refusals;
};

struct IngestOutcome {
  std::uint64_t accepted_count = 0;
  std::uint64_t duplicate_count = 0;
  // Sorted by index.
  std::vector<Refusal> refusals;
  Time commit_point = kMinTime;
  // Sorted by index.
  std::vector<Resend> resends;
  // Why some late readings are not archived.
  absl::Status archive_status;
  // Accounts for the refusals until the response exists.
  Quota::Reservation reservation;
};

// Returns the 200 or 422 response of POST /v1/readings. Thread-safe.
HttpResponse create_ingest_response(const IngestOutcome& outcome);

// Resolves `sensor` and validates `value`, then appends a reading or a refusal
// to `request`.
void add_named_reading(const plant::PlantDefinition& plant,
                       IngestRequest& request, std::uint32_t index,
                       std::string_view sensor, Time time, const Value& value,
                       std::uint32_t sequence);

// Replaces the readings that `token` may not write by refusals, and sets
// IngestRequest::areas and token_id. Thread-safe.
void apply_area_limit(const SharedToken& token,
                      const plant::PlantDefinition& plant,
                      IngestRequest& request);

absl::Status validate_source_name(std::string_view source);

// What a source that holds the commit point declares in a request's headers.
struct FlowHeaders {
  std::string source;
  Time oldest_time = kMinTime;
};
// Empty without the header Twinwarp-Source.
absl::StatusOr<std::optional<FlowHeaders>> parse_flow_headers(
    const HttpRequest& request);

class ReadingAdmission {
 public:
  ReadingAdmission(TwinService& service, const Clock& clock,
                   WorkerPool& workers);

  // Must precede the first request.
  void set_late_archive(LateArchive& archive) { late_archive_ = &archive; }

  // Succeeds once every reading is durable or refused, and records the
  // refusals. Fails with kInvalidArgument for an invalid source or watermark,
  // and with kUnavailable if the outcome is unknown.
  void submit_request(IngestRequest request, Callback<IngestOutcome> done);

  // Submits `request` and answers as POST /v1/readings does.
  void handle_request(IngestRequest request, const Responder& responder);

  const RefusalLog& get_refusal_log() const { return refusal_log_; }
  void write_metrics(MetricWriter& writer) const;

 private:
  struct Submission;
  using Step = void (ReadingAdmission::*)(const std::shared_ptr<Submission>&);

  // For a large request. `oldest_time` is as in TwinService::is_urgent_request.
  absl::StatusOr<Quota::Reservation> reserve_readings(const std::string& source,
                                                      Time oldest_time,
                                                      std::size_t count);

  // Submits `sequences` concurrently, and calls `next_step` once all are
  // decided.
  void start_phase(const std::shared_ptr<Submission>& submission,
                   std::vector<SliceSequence> sequences, Step next_step);
  void start_sequence(const std::shared_ptr<Submission>& submission,
                      std::size_t sequence_index);
  void submit_slice(const std::shared_ptr<Submission>& submission,
                    std::size_t sequence_index, std::size_t slice_index);

  // The steps that follow the recent readings of a request of several batches.
  // The watermark counts only once those are durable.
  void submit_watermark(const std::shared_ptr<Submission>& submission);
  void submit_sealed_readings(const std::shared_ptr<Submission>& submission);
  // Submits the newest late reading of each sensor again, now with the
  // ResendOptions, because no slice knows whether another has a newer one.
  void submit_resends(const std::shared_ptr<Submission>& submission);
  // Archives the late readings, and then calls send_outcome.
  void finish_submission(const std::shared_ptr<Submission>& submission);
  void send_outcome(const std::shared_ptr<Submission>& submission);
  IngestOutcome create_outcome(Submission& submission) const;
  Refusal describe_refusal(const Submission& submission,
                           std::size_t position) const;

  TwinService& service_;
  const Clock& clock_;
  WorkerPool& workers_;
  LateArchive* late_archive_ = nullptr;
  const Time start_time_;
  const Duration max_ahead_;
  Quota pending_readings_{kMaxPendingReadingCount};
  // For the requests that the commit point waits for. The others would fill a
  // common quota while they wait for the commit point.
  Quota urgent_readings_;
  RefusalLog refusal_log_;
  SilenceTable silences_;
  std::uint64_t accepted_count_ = 0;
  std::uint64_t duplicate_count_ = 0;
  std::uint64_t unarchived_count_ = 0;
};

}  // namespace twinwarp
