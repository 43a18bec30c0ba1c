#include "ingest/reading_router.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "flow/admission_queue.h"
#include "flow/flow_controller.h"
#include "flow/overload_error.h"
#include "history/codec.h"
#include "sources/watermark_assembler.h"

namespace twinwarp {
namespace {

// A source whose request is undecided for this long waits for the cluster.
constexpr Duration kWaitReportInterval = kUndecidedWaitDuration / 2;

bool has_watermark(const IngestBatch& batch) {
  return !batch.source.empty() && batch.get_watermark().has_value();
}

void call_once(Callback<IngestResult>& done,
               absl::StatusOr<IngestResult> result) {
  if (done) std::exchange(done, nullptr)(std::move(result));
}

}  // namespace

void ReadingRouter::submit_readings(IngestBatch batch, RetrySchedule retries,
                                    Callback<IngestResult> done) {
  const std::size_t reading_count = batch.readings.size();
  const RequestArrival arrival =
      batch.arrival.value_or(registrar_.describe_arrival(0));
  const auto submission = std::make_shared<Submission>(
      Submission{.batch = std::move(batch),
                 .done = std::move(done),
                 .retries = retries,
                 .start_time = context_.get_running_time(),
                 .arrival = arrival,
                 .result = {std::vector<Admission>(reading_count)},
                 .undecided_count = reading_count,
                 .is_decided = std::vector<bool>(reading_count)});
  if (!submission->batch.source.empty()) {
    wait_reports_.emplace_back(
        context_.get_running_time() + kWaitReportInterval, submission);
  }
  if (const IngestBatch& submitted = submission->batch;
      has_watermark(submitted)) {
    submission->hold = HoldRegistrar::create_entry(
        submitted.source,
        submitted.get_watermark().value_or(kMinTime) +
            submitted.derived_watermark.clock_lag,
        arrival);
    submission->hold.set_decided_time(
        find_decided_time(*submission).value_or(kMinTime));
    submission->hold.set_token_id(submitted.token_id);
    if (const auto& areas = submitted.areas)
      submission->hold.mutable_areas()->mutable_names()->Add(areas->begin(),
                                                             areas->end());
  }
  start_submission(submission);
}

absl::Status ReadingRouter::check_flow(const std::string& source,
                                       Time oldest_time) const {
  if (!view_.flow || !view_.is_connected ||
      oldest_time <= view_.flow->queue_horizon() ||
      source == view_.limiting_source) {
    return absl::OkStatus();
  }
  return create_overload_error(describe_flow_limit(view_.flow->limit()));
}

bool ReadingRouter::is_urgent_request(const std::string& source,
                                      Time oldest_time) const {
  return (!source.empty() && source == view_.limiting_source) ||
         (view_.flow &&
          oldest_time <= std::min(view_.flow->admission_horizon(),
                                  view_.commit_point.time() + kUrgentWindow));
}

void ReadingRouter::report_refusal(const std::string& source) {
  source_reports_.publish_report(source,
                                 {.wait_duration = kClientRetryDuration});
}

void ReadingRouter::start_submission(
    const std::shared_ptr<Submission>& submission) {
  if (!submission->done) return;
  const auto start_routing =
      [this, submission](const absl::StatusOr<std::uint64_t>& source_version) {
        const absl::Status& status = source_version.status();
        if (absl::IsAborted(status)) {
          return fail_submission(*submission,
                                 absl::UnavailableError(status.message()));
        }
        if (absl::IsUnavailable(status)) {
          return schedule_retry(
              submission, std::string(status.message()),
              [this, submission] { start_submission(submission); });
        }
        if (!status.ok()) return call_once(submission->done, status);
        submission->source_version = *source_version;
        if (submission->undecided_count == 0)
          return finish_submission(submission);
        Part part{submission,
                  std::vector<std::uint32_t>(submission->undecided_count)};
        std::iota(part.positions.begin(), part.positions.end(), 0);
        route_part(std::move(part));
      };
  if (!has_watermark(submission->batch))
    return start_routing(view_.source_version);
  submission->is_unregistered =
      !registrar_.is_current(submission->hold.watermark(), submission->arrival);
  // Only current watermarks renew is_hold_known, so a holder whose heartbeats
  // are all delayed would stop commit. A suspension outdates is_known_holder.
  const std::string& source = submission->batch.source;
  const bool is_holder = context_.tasks.get_max_input_age() > 0
                             ? registrar_.is_hold_known(source)
                             : is_known_holder(source);
  // Its sender cannot tell from a success that it has started no hold.
  if (submission->is_unregistered &&
      submission->batch.derived_watermark.must_be_current && !is_holder) {
    return fail_submission(
        *submission,
        absl::UnavailableError(fmt::format(
            "the heartbeat may have been delayed too long in node {} to be "
            "current; repeat it",
            context_.get_index())));
  }
  registrar_.register_source(submission->hold, submission->arrival,
                             get_remaining_time(*submission), start_routing);
}

void ReadingRouter::start_epoch() {
  resend_parts([this](const Part& part) {
    return std::ranges::any_of(part.positions, [&](std::uint32_t position) {
      return find_primary(*part.submission, position) != part.primary;
    });
  });
  run_retries();
}

void ReadingRouter::run_retries() {
  for (const auto& [id, retry] : std::exchange(retries_, {})) retry();
}

NodeIndex ReadingRouter::find_primary(const Submission& submission,
                                      std::uint32_t position) const {
  return view_.primaries[context_.model.get_sensor_lp(
      submission.batch.readings[position].sensor)];
}

void ReadingRouter::resend_parts(
    absl::FunctionRef<bool(const Part&)> should_resend) {
  std::vector<Part> orphans;
  std::erase_if(sent_parts_, [&](const auto& entry) {
    if (!should_resend(entry.second)) return false;
    orphans.push_back(entry.second);
    return true;
  });
  for (Part& part : orphans) {
    part.may_be_stored = true;
    route_part(std::move(part));
  }
}

// The quorum may just have returned, so a request gets one heartbeat.
bool ReadingRouter::refuse_without_quorum(Submission& submission) {
  if (view_.quorum_status.ok() ||
      context_.get_running_time() - submission.start_time <
          context_.get_heartbeat_interval()) {
    return false;
  }
  fail_submission(submission, view_.quorum_status);
  return true;
}

void ReadingRouter::refuse_pending_submissions() {
  // The callbacks may submit more.
  std::vector<std::shared_ptr<Submission>> submissions;
  for (const auto& [time, entry] : wait_reports_) {
    if (auto submission = entry.lock())
      submissions.push_back(std::move(submission));
  }
  for (const auto& [id, part] : sent_parts_)
    submissions.push_back(part.submission);
  for (const auto& submission : submissions) refuse_without_quorum(*submission);
  std::erase_if(sent_parts_, [](const auto& entry) {
    return !entry.second.submission->done;
  });
}

void ReadingRouter::tick() {
  if (!view_.quorum_status.ok()) refuse_pending_submissions();
  const Time now = context_.get_running_time();
  while (!wait_reports_.empty() && wait_reports_.front().first <= now) {
    const auto submission = wait_reports_.front().second.lock();
    wait_reports_.pop_front();
    if (!submission || !submission->done) continue;
    report_waiting(*submission, kUndecidedWaitDuration);
    wait_reports_.emplace_back(now + kWaitReportInterval, submission);
  }
}

void ReadingRouter::route_part(Part part) {
  if (!part.submission->done) return;
  if (view_.configuration.epoch() == 0) {
    return schedule_retry(
        part.submission,
        fmt::format("node {} has not joined an epoch", context_.get_index()),
        [this, part] { route_part(part); });
  }
  std::map<NodeIndex, std::vector<std::uint32_t>> positions;
  for (const std::uint32_t position : part.positions) {
    positions[find_primary(*part.submission, position)].push_back(position);
  }
  Submission& submission = *part.submission;
  if (IngestBatch& batch = submission.batch;
      batch.identity && batch.is_abandoned && batch.is_abandoned()) {
    batch.identity->set_is_outdated(true);
  }
  submission.is_watermark_forwarded =
      has_watermark(submission.batch) &&
      part.positions.size() == submission.batch.readings.size() &&
      positions.size() <= kMaxBatchPartCount;
  pb::BatchPart label;
  if (submission.is_watermark_forwarded) {
    label.set_batch_id(context_.self.incarnation() + last_part_id_);
    label.set_count(positions.size());
  }
  for (auto& [primary, subset] : positions) {
    send_part({part.submission, std::move(subset), part.may_be_stored, primary},
              label);
    label.set_index(label.index() + 1);
  }
}

void ReadingRouter::send_part(Part part, const pb::BatchPart& label) {
  pb::AdmitRequest request;
  request.set_source(part.submission->batch.source);
  request.set_revision(part.submission->batch.revision);
  request.set_is_holding(part.submission->batch.is_holding ||
                         has_watermark(part.submission->batch));
  const IngestBatch& batch = part.submission->batch;
  if (batch.request_oldest_time != kMaxTime)
    request.set_request_oldest_time(batch.request_oldest_time);
  if (has_watermark(batch)) {
    request.set_watermark(batch.get_watermark().value_or(kMinTime));
    request.set_source_version(part.submission->source_version.value_or(0));
    if (label.count() > 0) *request.mutable_part() = label;
  }
  if (batch.check_awaited) {
    if (absl::Status status = batch.check_awaited(); !status.ok())
      return fail_submission(*part.submission, std::move(status));
    request.set_epoch(view_.configuration.epoch());
  }
  const ResendOptions& options = part.submission->batch.resend_options;
  request.set_resends_late_states(options.resends_late_states);
  request.set_resends_quality_changes(options.resends_quality_changes);
  request.set_is_ordered_by_arrival(options.is_ordered_by_arrival);
  if (batch.identity) *request.mutable_identity() = *batch.identity;
  for (const std::uint32_t position : part.positions) {
    append_reading(part.submission->batch.readings[position],
                   *request.mutable_readings());
  }
  const std::uint64_t id = ++last_part_id_;
  context_.messenger.call_peer<pb::AdmitReply>(
      part.primary, Lane::kLive, request, get_remaining_time(*part.submission),
      [this, id](const absl::StatusOr<pb::AdmitReply>& reply) {
        auto sent = sent_parts_.extract(id);
        if (!sent.empty()) handle_reply(std::move(sent.mapped()), reply);
      });
  sent_parts_.emplace(id, std::move(part));
}

void ReadingRouter::handle_reply(Part part,
                                 const absl::StatusOr<pb::AdmitReply>& reply) {
  Submission& submission = *part.submission;
  if (absl::IsResourceExhausted(reply.status())) {
    return fail_submission(
        submission,
        create_overload_error(std::string(reply.status().message())));
  }
  // A segment may stay lost, so this wait counts against the source's hold.
  if (absl::IsDataLoss(reply.status())) {
    return call_once(submission.done,
                     absl::UnavailableError(reply.status().message()));
  }
  if (absl::IsAborted(reply.status())) {
    return fail_submission(submission,
                           absl::UnavailableError(reply.status().message()));
  }
  if (!reply.ok()) {
    part.may_be_stored |= !absl::IsFailedPrecondition(reply.status());
    return schedule_retry(part.submission,
                          std::string(reply.status().message()),
                          [this, part] { route_part(part); });
  }
  for (std::size_t index = 0; index < part.positions.size(); ++index) {
    const auto admission = static_cast<Admission>(reply->admissions()[index]);
    // Whether this request or an earlier one stored the reading is unknown.
    if (admission == Admission::kDuplicate && part.may_be_stored) {
      return fail_submission(
          submission,
          absl::UnavailableError("a failover interrupted the request"));
    }
    submission.result.admissions[part.positions[index]] = admission;
    submission.is_decided[part.positions[index]] = true;
  }
  for (const pb::AdmitReply::Resend& resend : reply->resends()) {
    submission.result.resends.push_back(
        {part.positions[resend.index()], resend.time(), resend.sequence()});
  }
  view_.record_commit(reply->epoch(), reply->commit_time());
  submission.undecided_count -= part.positions.size();
  if (submission.undecided_count == 0) finish_submission(part.submission);
}

void ReadingRouter::finish_submission(
    const std::shared_ptr<Submission>& submission) {
  if (!submission->done) return;
  const IngestBatch& batch = submission->batch;
  // Until its first epoch, this node may know less than it reported before a
  // restart. And a source that is answered by a node that is cut off would not
  // turn to another node, and would lose its hold.
  if (view_.configuration.epoch() == 0 ||
      (has_watermark(batch) && !can_deliver_watermark(batch.source))) {
    return schedule_retry(
        submission,
        fmt::format("node {} cannot reach the cluster", context_.get_index()),
        [this, submission] { finish_submission(submission); });
  }
  // The hold may have expired while the request waited for the cluster.
  if (const Time watermark = batch.get_watermark().value_or(kMinTime);
      has_watermark(batch) &&
      registrar_.is_current(submission->hold.watermark(),
                            submission->arrival) &&
      (!view_.holders.contains(batch.source) ||
       registrar_.must_store_watermark(batch.source, watermark)) &&
      !std::exchange(submission->is_registration_repeated, true)) {
    submission->hold.set_decided_time(watermark);
    return start_submission(submission);
  }
  const Time reading_time = find_reading_time(*submission);
  const SourceReport report{
      .watermark = batch.get_watermark(),
      .clock_time = batch.watermark ? batch.watermark
                                    : batch.derived_watermark.clock_time,
      .reading_time = reading_time,
      .is_duplicate = !batch.readings.empty() && reading_time == kMaxTime,
      .is_unregistered = submission->is_unregistered,
      .source_version = submission->source_version.value_or(0),
      .arrival_time = submission->arrival.time};
  if (!batch.source.empty() && (report.watermark || report.clock_time)) {
    source_reports_.publish_report(batch.source, report);
  } else if (!batch.source.empty()) {
    source_reports_.publish_report(batch.source,
                                   {.reading_time = report.reading_time,
                                    .source_version = report.source_version});
  }
  if (has_watermark(batch) && !submission->is_watermark_forwarded) {
    pb::DurableWatermark watermark;
    watermark.set_source(batch.source);
    watermark.set_time(report.watermark.value_or(kMinTime));
    watermark.set_source_version(report.source_version);
    tree_.add_watermark(std::move(watermark));
  }
  submission->result.commit_point = view_.commit_point.time();
  call_once(submission->done, std::move(submission->result));
}

void ReadingRouter::fail_submission(Submission& submission,
                                    absl::Status error) {
  if (!submission.done) return;
  if (!submission.batch.source.empty())
    report_waiting(submission, kClientRetryDuration);
  call_once(submission.done, std::move(error));
}

void ReadingRouter::report_waiting(const Submission& submission,
                                   Duration wait_duration) {
  SourceReport report{.wait_duration = wait_duration,
                      .is_request_unfinished = true};
  if (submission.source_version) {
    report.watermark = find_decided_time(submission);
    report.source_version = *submission.source_version;
    report.arrival_time = submission.arrival.time;
  }
  source_reports_.publish_report(submission.batch.source, report);
}

std::optional<Time> ReadingRouter::find_decided_time(
    const Submission& submission) {
  const IngestBatch& batch = submission.batch;
  std::optional<Time> watermark = batch.get_watermark();
  if (watermark) {
    for (std::size_t index = 0; index < batch.readings.size(); ++index) {
      if (!submission.is_decided[index] &&
          batch.readings[index].time <= *watermark) {
        watermark = std::max(batch.readings[index].time, kInfinitePast) - 1;
      }
    }
  }
  return watermark;
}

Time ReadingRouter::find_reading_time(const Submission& submission) {
  const IngestBatch& batch = submission.batch;
  Time oldest_time = kMaxTime;
  for (std::size_t index = 0; index < batch.readings.size(); ++index) {
    if (submission.result.admissions[index] != Admission::kDuplicate)
      oldest_time = std::min(oldest_time, batch.readings[index].time);
  }
  return oldest_time;
}

// Nodes that are cut off together respond to each other, but get no waves.
bool ReadingRouter::can_deliver_watermark(const std::string& source) const {
  return view_.is_connected &&
         context_.get_running_time() - view_.directive_time <
             context_.get_watermark_timeout(source);
}

void ReadingRouter::schedule_retry(
    const std::shared_ptr<Submission>& submission,
    const std::string& failure_reason, TaskQueue::Task retry) {
  if (refuse_without_quorum(*submission)) return;
  const auto delay =
      submission->retries.take_next_delay(context_.get_running_time());
  if (!delay) {
    return fail_submission(*submission, absl::UnavailableError(failure_reason));
  }
  retries_.emplace(++last_retry_id_, std::move(retry));
  context_.tasks.schedule_timer(*delay, [this, id = last_retry_id_] {
    if (const auto due = retries_.extract(id)) due.mapped()();
  });
}

Duration ReadingRouter::get_remaining_time(const Submission& submission) const {
  return submission.retries.get_remaining_time(context_.get_running_time());
}

}  // namespace twinwarp
