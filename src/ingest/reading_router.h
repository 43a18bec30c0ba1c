#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/retry_policy.h"
#include "commit/tree_relay.h"
#include "ingest/batch.h"
#include "ingest/ingest.pb.h"
#include "sources/hold_registrar.h"
#include "sources/source_report_buffer.h"

namespace twinwarp {

// Takes a client's batch on any node, sends each reading to its primary, and
// publishes the batch's watermark once all are decided.
class ReadingRouter {
 public:
  ReadingRouter(const NodeContext& context, ClusterView& view,
                HoldRegistrar& registrar, SourceReportBuffer& source_reports,
                TreeRelay& tree)
      : context_(context),
        view_(view),
        registrar_(registrar),
        source_reports_(source_reports),
        tree_(tree) {}

  void submit_readings(IngestBatch batch, RetrySchedule retries,
                       Callback<IngestResult> done);

  // See TwinService.
  absl::Status check_flow(const std::string& source, Time oldest_time) const;
  bool is_urgent_request(const std::string& source, Time oldest_time) const;
  bool is_known_holder(const std::string& source) const {
    return view_.holders.contains(source) ||
           view_.announced_holders.contains(source);
  }
  void report_refusal(const std::string& source);

  // Resends what waits for a former primary of its readings.
  void start_epoch();
  // Ends the delay of every retry.
  void run_retries();
  void tick();

 private:
  struct Submission {
    IngestBatch batch;
    // Empty once it has been called.
    Callback<IngestResult> done;
    RetrySchedule retries;
    // A running time.
    Time start_time = 0;
    RequestArrival arrival;
    IngestResult result;
    std::size_t undecided_count = 0;
    std::vector<bool> is_decided;
    // Its primaries publish the watermark.
    bool is_watermark_forwarded = false;
    bool is_registration_repeated = false;
    // As in SourceReport.
    bool is_unregistered = true;
    // As in SourceReport. Empty while the source is being registered.
    std::optional<std::uint64_t> source_version;
    // Of a batch with a watermark.
    pb::HoldRequest::Entry hold;
  };
  // Some readings of a submission.
  struct Part {
    std::shared_ptr<Submission> submission;
    std::vector<std::uint32_t> positions;
    // An earlier attempt had an unknown outcome.
    bool may_be_stored = false;
    NodeIndex primary = 0;
  };

  void start_submission(const std::shared_ptr<Submission>& submission);
  void resend_parts(absl::FunctionRef<bool(const Part&)> should_resend);
  NodeIndex find_primary(const Submission& submission,
                         std::uint32_t position) const;
  void route_part(Part part);
  // The count of `label` is 0 unless the primary publishes the watermark.
  void send_part(Part part, const pb::BatchPart& label);
  void handle_reply(Part part, const absl::StatusOr<pb::AdmitReply>& reply);
  void finish_submission(const std::shared_ptr<Submission>& submission);
  void fail_submission(Submission& submission, absl::Status error);
  // Returns whether `submission` has failed because this node has no quorum.
  bool refuse_without_quorum(Submission& submission);
  // The same for all but those that await a retry, which checks it itself.
  void refuse_pending_submissions();
  // Tells the coordinator that the source waits for `wait_duration`, and
  // advances its watermark over the readings that are decided.
  void report_waiting(const Submission& submission, Duration wait_duration);
  // The watermark, but before the readings that are undecided.
  static std::optional<Time> find_decided_time(const Submission& submission);
  // See SourceReport::reading_time.
  static Time find_reading_time(const Submission& submission);
  // Whether a watermark reaches a coordinator well before the hold would
  // expire.
  bool can_deliver_watermark(const std::string& source) const;
  // Runs `retry` after a delay, or fails the submission at its deadline.
  void schedule_retry(const std::shared_ptr<Submission>& submission,
                      const std::string& failure_reason, TaskQueue::Task retry);
  Duration get_remaining_time(const Submission& submission) const;

  const NodeContext& context_;
  ClusterView& view_;
  HoldRegistrar& registrar_;
  SourceReportBuffer& source_reports_;
  TreeRelay& tree_;
  // The submissions of sources, with the running time of their next report.
  std::deque<std::pair<Time, std::weak_ptr<Submission>>> wait_reports_;
  std::uint64_t last_part_id_ = 0;
  std::map<std::uint64_t, Part> sent_parts_;
  std::uint64_t last_retry_id_ = 0;
  std::map<std::uint64_t, TaskQueue::Task> retries_;
};

}  // namespace twinwarp
