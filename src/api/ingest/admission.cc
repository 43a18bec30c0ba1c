#include "api/ingest/admission.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <boost/url/pct_string_view.hpp>
#include <chrono>
#include <nlohmann/json.hpp>
#include <set>
#include <tuple>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "api/access/area_limit.h"
#include "client/reading_json.h"
#include "flow/admission_queue.h"
#include "flow/overload_error.h"
#include "http/limits.h"
#include "http/request_parsing.h"
#include "ingest/device_deaths.h"
#include "ingest/disorder_watermark.h"
#include "ingest/resend_planner.h"
#include "ingest/timestamp_quota.h"
#include "late_archive/late_archive.h"
#include "plant/definition/sensors.h"
#include "sources/source_id.h"

namespace twinwarp {
namespace {

// Between two slices, the protocol thread does its other work.
constexpr Duration kSliceInterval = 2 * kMillisecond;
// With its refusal and its part of the response.
constexpr std::size_t kBytesPerPendingReading = 512;
// More refusals than this are described on a worker thread.
constexpr std::size_t kMaxInlineRefusalCount = 128;

// A change or an order that is refused has not happened.
// No interval contains a time through `start_time`, and the archive has no
// position for a negative one.
bool is_archivable(const Reading& reading, Admission admission,
                   Time start_time) {
  return admission == Admission::kTooLate && reading.time > start_time &&
         !plant::is_parameter_sensor(reading.sensor);
}

bool is_holding_request(const IngestRequest& request) {
  return request.is_holding || request.watermark || request.max_disorder;
}

// Whether a duplicate of `reading` may be a second event, because its object
// can complete two jobs within one timestamp.
bool is_ambiguous_event(const IngestRequest& request, const Reading& reading) {
  if (request.precision == 1 ||
      reading.value.get_type() == Value::Type::kBadQuality)
    return false;
  const plant::SensorDefinition& sensor =
      request.plant->sensors[reading.sensor];
  const Duration cycle_time =
      request.plant->objects[sensor.object].parameters.process_time.mean;
  return cycle_time > 0 && cycle_time < request.precision &&
         (sensor.kind == plant::SensorKind::kVerdict ||
          (sensor.kind == plant::SensorKind::kCycleComplete &&
           (reading.value.get_type() == Value::Type::kString ||
            reading.value.get_number() != 0)));
}

// Returns kMaxTime if no reading is after `commit_point`.
Time find_oldest_open_time(const IngestRequest& request, Time commit_point) {
  Time oldest_time = kMaxTime;
  for (const Reading& reading : request.readings) {
    if (reading.time > commit_point)
      oldest_time = std::min(oldest_time, reading.time);
  }
  return oldest_time;
}

}  // namespace

void IngestRequest::add_invalid(std::uint32_t index, std::string message) {
  refusals.push_back({index, RefusalCode::kInvalid, std::move(message)});
}

HttpResponse create_ingest_response(const IngestOutcome& outcome) {
  std::string body = fmt::format(
      R"({{"accepted":{},"duplicates":{},"commit_point":"{}","refused":[)",
      outcome.accepted_count, outcome.duplicate_count,
      format_time(outcome.commit_point));
  // Growth by doubling would take three times the size.
  constexpr std::size_t kBytesPerEntry = 88;
  std::size_t size = body.size() + outcome.resends.size() * kBytesPerEntry;
  for (const Refusal& refusal : outcome.refusals)
    size += kBytesPerEntry + refusal.message.size();
  body.reserve(size);
  for (const Refusal& refusal : outcome.refusals) {
    if (&refusal != outcome.refusals.data()) body += ',';
    body += fmt::format(R"({{"index":{},"code":"{}","message":{})",
                        refusal.index, get_refusal_name(refusal.code),
                        serialize_json(refusal.message));
    if (refusal.is_archived.has_value())
      body += fmt::format(R"(,"archived":{})", *refusal.is_archived);
    body += '}';
  }
  for (const Resend& resend : outcome.resends) {
    body += &resend == outcome.resends.data() ? R"(],"resent":[)" : ",";
    body +=
        fmt::format(R"({{"index":{},"time":"{}","sequence":{}}})", resend.index,
                    format_time(resend.time), resend.sequence);
  }
  body += "]}\n";
  return {.status = outcome.refusals.empty() ? 200 : 422,
          .body = std::move(body)};
}

absl::Status validate_source_name(std::string_view source) {
  if (!source.empty() && source.size() <= kMaxSourceNameBytes &&
      simdjson::validate_utf8(source) &&
      std::none_of(source.begin(), source.end(), absl::ascii_iscntrl)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "source={} must be 1 to {} bytes of UTF-8 without control characters",
      quote_text(source), kMaxSourceNameBytes));
}

absl::StatusOr<std::optional<FlowHeaders>> parse_flow_headers(
    const HttpRequest& request) {
  const auto encoded = request.find_header("twinwarp-source");
  if (!encoded) return std::nullopt;
  const auto source = boost::urls::make_pct_string_view(*encoded);
  if (!source) {
    return absl::InvalidArgumentError(fmt::format(
        "Twinwarp-Source={} must be percent-encoded", quote_text(*encoded)));
  }
  FlowHeaders headers{source->decode()};
  TWINWARP_RETURN_IF_ERROR(validate_source_name(headers.source));
  if (const auto time = request.find_header("twinwarp-oldest-time");
      time && !absl::SimpleAtoi(std::string(*time), &headers.oldest_time)) {
    TWINWARP_ASSIGN_OR_RETURN(
        headers.oldest_time,
        add_field_name(parse_time(*time), "Twinwarp-Oldest-Time"));
  }
  return headers;
}

struct ReadingAdmission::Submission {
  // Returns a callback that ends this submission on an error.
  template <typename Function>
  Callback<IngestResult> on_result(Function on_success) {
    return [this, on_success](const absl::StatusOr<IngestResult>& slice) {
      if (!done) return;
      if (!slice.ok()) return std::exchange(done, nullptr)(slice.status());
      result.commit_point = std::max(result.commit_point, slice->commit_point);
      on_success(*slice);
    };
  }

  IngestBatch create_batch(const ReadingSlice& slice) {
    IngestBatch batch{.source = request.source,
                      .resend_options = resend_options,
                      .is_holding = is_holding_request(request),
                      .request_oldest_time = oldest_time,
                      .revision = request.plant->revision,
                      .has_refusals = !std::exchange(has_started, true) &&
                                      (!request.refusals.empty() ||
                                       request.has_ignored_values),
                      .identity = request.identity,
                      .is_abandoned = request.is_abandoned};
    batch.check_awaited = request.check_awaited;
    batch.arrival = arrival;
    batch.areas = request.areas;
    batch.token_id = request.token_id;
    batch.readings.reserve(slice.size());
    for (const std::uint32_t position : slice)
      batch.readings.push_back(request.readings[position]);
    if (is_single_batch) {
      batch.watermark = request.watermark;
      batch.derived_watermark = derived_watermark;
      batch.resend_options = request.resend_options;
    }
    return batch;
  }

  void record_result(const ReadingSlice& slice, const IngestResult& decided) {
    for (std::size_t index = 0; index < slice.size(); ++index)
      result.admissions[slice[index]] = decided.admissions[index];
    for (Resend resend : decided.resends) {
      resend.index = request.indexes[slice[resend.index]];
      // The batch that asks for resends repeats duplicates.
      if (reported_resends.emplace(resend.index, resend.time, resend.sequence)
              .second)
        result.resends.push_back(resend);
    }
  }

  IngestRequest request;
  RequestArrival arrival;
  // See IngestBatch::request_oldest_time.
  Time oldest_time = kMaxTime;
  DerivedWatermark derived_watermark;
  // Empty after an error.
  Callback<IngestOutcome> done;
  IngestResult result;
  std::set<std::tuple<std::uint32_t, Time, std::uint32_t>> reported_resends;
  Quota::Reservation reservation;
  bool is_single_batch = false;
  bool has_started = false;
  std::vector<SealedReading> sealed_readings;
  // As in LateArchive::ArchiveCallback.
  std::size_t archived_count = 0;
  absl::Status archive_status;

  // Of the current phase.
  std::vector<SliceSequence> sequences;
  std::size_t unfinished_count = 0;
  ResendOptions resend_options;
  Step next_step = nullptr;
};

ReadingAdmission::ReadingAdmission(TwinService& service, const Clock& clock,
                                   WorkerPool& workers)
    : service_(service),
      clock_(clock),
      workers_(workers),
      start_time_(service.get_genesis().start_time()),
      max_ahead_(service.get_genesis().settings().max_ahead()),
      urgent_readings_(
          std::min(kMaxPendingReadingCount,
                   service.get_memory_account().get_budget_bytes() / 4 /
                       kBytesPerWaitingReading)) {}

void add_named_reading(const plant::PlantDefinition& plant,
                       IngestRequest& request, std::uint32_t index,
                       std::string_view sensor, Time time, const Value& value,
                       std::uint32_t sequence) {
  const auto sensor_index =
      plant::find_sensor(plant, sensor, plant.find_revision(time));
  if (!sensor_index) {
    request.refusals.push_back(
        {index, RefusalCode::kUnknownSensor,
         fmt::format("sensor={} is not in the plant", quote_text(sensor))});
  } else if (plant::is_parameter_sensor(*sensor_index)) {
    // A gateway's token must not be able to reconfigure the plant.
    request.add_invalid(
        index, fmt::format("sensor={} is a parameter; use POST /v1/changes",
                           quote_text(sensor)));
  } else if (const absl::Status status =
                 plant::validate_value(plant, *sensor_index, value);
             !status.ok()) {
    request.add_invalid(index, std::string(status.message()));
  } else {
    Reading reading{time, *sensor_index, sequence, value};
    if (!is_device_death(reading))
      reading.value = value.without_original_time();
    request.readings.push_back(reading);
    request.indexes.push_back(index);
  }
}

void apply_area_limit(const SharedToken& token,
                      const plant::PlantDefinition& plant,
                      IngestRequest& request) {
  constexpr std::size_t kTokenIdSize = 16;
  if (token) {
    request.areas = token->areas;
    request.token_id = token->sha256.substr(0, kTokenIdSize);
  }
  if (!has_area_limit(token)) return;
  std::size_t kept_count = 0;
  for (std::size_t position = 0; position < request.readings.size();
       ++position) {
    const SensorIndex sensor = request.readings[position].sensor;
    if (may_write_sensor(token, plant, sensor)) {
      request.readings[kept_count] = request.readings[position];
      request.indexes[kept_count++] = request.indexes[position];
    } else {
      request.add_invalid(request.indexes[position],
                          describe_area_refusal(*token, plant, sensor));
    }
  }
  request.readings.resize(kept_count);
  request.indexes.resize(kept_count);
}

absl::StatusOr<Quota::Reservation> ReadingAdmission::reserve_readings(
    const std::string& source, Time oldest_time, std::size_t count) {
  if (service_.is_urgent_request(source, oldest_time)) {
    if (auto reservation = urgent_readings_.reserve_amount(count))
      return reservation;
  } else if (oldest_time != kMaxTime) {
    // Its body would wait in the quota that an urgent request needs.
    TWINWARP_RETURN_IF_ERROR(service_.check_flow(source, oldest_time));
  }
  const std::size_t pending_count = pending_readings_.get_used_amount();
  if (pending_count > 0 &&
      !service_.get_memory_account().has_room((pending_count + count) *
                                              kBytesPerPendingReading)) {
    return create_overload_error(
        fmt::format("memory_budget has no room for {} readings beside the {} "
                    "of other large requests",
                    count, pending_count));
  }
  if (auto reservation = pending_readings_.reserve_amount(count))
    return reservation;
  return create_overload_error(fmt::format(
      "the large requests in progress on this node exceed {} readings",
      kMaxPendingReadingCount));
}

void ReadingAdmission::submit_request(IngestRequest request,
                                      Callback<IngestOutcome> done) {
  if (!request.source.empty()) {
    const absl::Status status = validate_source_name(request.source);
    if (!status.ok()) return done(status);
  } else if (request.watermark || request.max_disorder) {
    return done(absl::InvalidArgumentError(
        fmt::format("{} requires the field source",
                    request.watermark ? "watermark" : "max_disorder")));
  }
  const auto submission = std::make_shared<Submission>();
  const Duration age =
      request.header_time
          ? (std::chrono::steady_clock::now() - *request.header_time) /
                std::chrono::nanoseconds(1)
          : 0;
  submission->arrival = service_.describe_arrival(age);
  if (!request.watermark && request.max_disorder) {
    const absl::StatusOr<Time> now = service_.get_cluster_time();
    if (!now.ok()) return done(now.status());
    DisorderedRequest disordered{*request.max_disorder, request.readings,
                                 request.heartbeat_time};
    const Time arrival_time = service_.get_earliest_arrival_time() - age;
    if (request.readings.empty() && request.refusals.empty()) {
      disordered.arrival_time = arrival_time;
      disordered.estimated_arrival_time = submission->arrival.time;
      disordered.send_time = silences_.record_heartbeat(
          request.source, arrival_time, *request.max_disorder,
          service_.get_statistics().commit_point);
    }
    submission->derived_watermark =
        derive_watermark(disordered, *now, service_.get_genesis());
    silences_.record_request(request.source, arrival_time,
                             submission->derived_watermark.time);
    // Its watermark counts from the headers, so it must be current only then.
    if (submission->derived_watermark.must_be_current)
      submission->arrival.running_time -= age;
  }
  // The source's watermark may follow in another request.
  if (service_.is_known_holder(request.source)) request.is_holding = true;
  const std::size_t count = request.readings.size() + request.refusals.size();
  if (count > kSliceReadingCount) {
    if (is_holding_request(request)) {
      submission->oldest_time = find_oldest_open_time(
          request, service_.get_statistics().commit_point);
    }
    const absl::StatusOr<Quota::Reservation> reservation =
        reserve_readings(request.source, submission->oldest_time, count);
    if (!reservation.ok()) {
      if (!request.source.empty()) service_.report_refusal(request.source);
      return done(reservation.status());
    }
    submission->reservation = *reservation;
  }
  submission->result.admissions.resize(request.readings.size());
  submission->result.commit_point = start_time_;
  auto [recent, sealed] = partition_readings(service_, request.readings);
  submission->is_single_batch =
      sealed.empty() && recent.size() <= kSliceReadingCount;
  submission->sealed_readings = std::move(sealed);
  submission->request = std::move(request);
  submission->done = std::move(done);
  start_phase(submission, slice_positions(recent, submission->request.readings),
              submission->is_single_batch
                  ? &ReadingAdmission::finish_submission
                  : &ReadingAdmission::submit_watermark);
}

void ReadingAdmission::handle_request(IngestRequest request,
                                      const Responder& responder) {
  submit_request(
      std::move(request),
      responder.on_result<IngestOutcome>(
          [this, responder](IngestOutcome outcome) {
            const bool is_cpu_intensive =
                outcome.refusals.size() > kMaxInlineRefusalCount;
            workers_.run_task_if_cpu_intensive(
                is_cpu_intensive,
                [outcome = std::move(outcome)] {
                  return create_ingest_response(outcome);
                },
                [this, responder](HttpResponse response) {
                  response.headers.emplace_back(
                      "Twinwarp-Epoch",
                      std::to_string(service_.get_configuration().epoch()));
                  if (service_.get_statistics().is_saturated)
                    response.headers.emplace_back("Twinwarp-Saturated", "true");
                  responder.send_response(std::move(response));
                });
          }));
}

void ReadingAdmission::start_phase(
    const std::shared_ptr<Submission>& submission,
    std::vector<SliceSequence> sequences, Step next_step) {
  submission->unfinished_count = sequences.size();
  submission->sequences = std::move(sequences);
  submission->next_step = next_step;
  start_sequence(submission, 0);
}

void ReadingAdmission::start_sequence(
    const std::shared_ptr<Submission>& submission, std::size_t sequence_index) {
  if (sequence_index + 1 < submission->sequences.size() && submission->done) {
    workers_.run_after(kSliceInterval, [this, submission, sequence_index] {
      start_sequence(submission, sequence_index + 1);
    });
  }
  submit_slice(submission, sequence_index, 0);
}

void ReadingAdmission::submit_slice(
    const std::shared_ptr<Submission>& submission, std::size_t sequence_index,
    std::size_t slice_index) {
  if (!submission->done) return;
  const SliceSequence& slices = submission->sequences[sequence_index];
  if (slice_index == slices.size()) {
    if (--submission->unfinished_count == 0)
      (this->*submission->next_step)(submission);
    return;
  }
  const ReadingSlice& slice = slices[slice_index];
  service_.submit_readings(
      submission->create_batch(slice),
      submission->on_result([=, this, &slice](const IngestResult& result) {
        submission->record_result(slice, result);
        submit_slice(submission, sequence_index, slice_index + 1);
      }));
}

void ReadingAdmission::submit_watermark(
    const std::shared_ptr<Submission>& submission) {
  const IngestRequest& request = submission->request;
  if (!request.watermark && !request.max_disorder)
    return submit_sealed_readings(submission);
  service_.submit_readings(
      {.source = request.source,
       .watermark = request.watermark,
       .derived_watermark = submission->derived_watermark,
       .arrival = submission->arrival},
      submission->on_result([this, submission](const auto& /*result*/) {
        submit_sealed_readings(submission);
      }));
}

void ReadingAdmission::submit_sealed_readings(
    const std::shared_ptr<Submission>& submission) {
  if (submission->sealed_readings.empty()) return submit_resends(submission);
  workers_.run_task(
      [readings = std::move(submission->sealed_readings)]() mutable {
        return slice_sealed_readings(std::move(readings));
      },
      [this, submission](std::vector<SliceSequence> sequences) {
        start_phase(submission, std::move(sequences),
                    &ReadingAdmission::submit_resends);
      });
}

void ReadingAdmission::submit_resends(
    const std::shared_ptr<Submission>& submission) {
  const ResendOptions options = submission->request.resend_options;
  if (!options.resends_late_states && !options.resends_quality_changes)
    return finish_submission(submission);
  submission->resend_options = options;
  workers_.run_task(
      [submission, options] {
        return select_newest_readings(submission->request.readings,
                                      submission->result.admissions, options);
      },
      [this, submission](const ReadingSlice& positions) {
        if (positions.empty()) return finish_submission(submission);
        start_phase(submission,
                    slice_positions(positions, submission->request.readings),
                    &ReadingAdmission::finish_submission);
      });
}

void ReadingAdmission::finish_submission(
    const std::shared_ptr<Submission>& submission) {
  const IngestRequest& request = submission->request;
  const SourceId source_id = compute_source_id(request.source);
  std::vector<Reading> late_readings;
  for (std::size_t position = 0; position < request.readings.size();
       ++position) {
    if (!is_archivable(request.readings[position],
                       submission->result.admissions[position], start_time_))
      continue;
    Provenance provenance{source_id};
    // The sequences of line protocol are occurrence indexes.
    if (request.identity) {
      provenance.arrival_time =
          (request.identity->is_outdated() ? 1 : submission->arrival.time) +
          static_cast<Time>(position);
    }
    Reading& late = late_readings.emplace_back(request.readings[position]);
    late.value = late.value.with_provenance(provenance);
  }
  const std::size_t late_count = late_readings.size();
  late_archive_->archive_readings(
      std::move(late_readings),
      [this, submission, late_count](std::size_t count,
                                     const absl::Status& status) {
        submission->archived_count = count;
        submission->archive_status = status;
        unarchived_count_ += late_count - count;
        send_outcome(submission);
      });
}

void ReadingAdmission::send_outcome(
    const std::shared_ptr<Submission>& submission) {
  const auto& admissions = submission->result.admissions;
  const std::size_t refusal_count =
      std::count_if(admissions.begin(), admissions.end(), is_refusal);
  workers_.run_task_if_cpu_intensive(
      refusal_count > kMaxInlineRefusalCount,
      [this, submission] { return create_outcome(*submission); },
      [this, submission](IngestOutcome outcome) {
        accepted_count_ += outcome.accepted_count;
        duplicate_count_ += outcome.duplicate_count;
        if (!submission->request.is_copy) {
          refusal_log_.record_refusals(
              service_.get_cluster_time().value_or(clock_.get_wall_time()),
              submission->request.source, outcome.refusals);
        }
        submission->done(std::move(outcome));
      });
}

IngestOutcome ReadingAdmission::create_outcome(Submission& submission) const {
  IngestOutcome outcome{.refusals = std::move(submission.request.refusals),
                        .commit_point = submission.result.commit_point,
                        .resends = std::move(submission.result.resends),
                        .archive_status = submission.archive_status,
                        .reservation = submission.reservation};
  std::size_t late_count = 0;
  std::ranges::stable_sort(outcome.resends, {}, &Resend::index);
  const auto& admissions = submission.result.admissions;
  for (std::size_t position = 0; position < admissions.size(); ++position) {
    if (is_refusal(admissions[position]) ||
        (admissions[position] == Admission::kDuplicate &&
         is_ambiguous_event(submission.request,
                            submission.request.readings[position]))) {
      outcome.refusals.push_back(describe_refusal(submission, position));
      if (is_archivable(submission.request.readings[position],
                        admissions[position], start_time_)) {
        outcome.refusals.back().is_archived =
            late_count++ < submission.archived_count;
      }
    } else if (admissions[position] == Admission::kAccepted) {
      ++outcome.accepted_count;
    } else {
      ++outcome.duplicate_count;
    }
  }
  if (!std::ranges::is_sorted(outcome.refusals, {}, &Refusal::index))
    std::ranges::stable_sort(outcome.refusals, {}, &Refusal::index);
  return outcome;
}

Refusal ReadingAdmission::describe_refusal(const Submission& submission,
                                           std::size_t position) const {
  const Reading& reading = submission.request.readings[position];
  std::string subject =
      fmt::format("sensor={} time={} value=",
                  quote_text(plant::get_sensor_name(
                      *submission.request.plant, reading.sensor, reading.time)),
                  format_time(reading.time));
  append_value_json(subject, reading.value);
  const auto create_refusal = [&](RefusalCode code, std::string_view cause) {
    return Refusal{submission.request.indexes[position], code,
                   fmt::format("{}: {}", subject, cause)};
  };
  switch (submission.result.admissions[position]) {
    case Admission::kTooLate:
      return create_refusal(
          RefusalCode::kTooLate,
          fmt::format(
              "time is at or before commit_point={}{}",
              format_time(submission.result.commit_point),
              submission.derived_watermark.time &&
                      !submission.request.heartbeat_time
                  ? "; if the network delayed a heartbeat without a timestamp "
                    "by more than max_disorder, that released the time, so "
                    "send a watermark or a timestamp in heartbeats"
                  : ""));
    case Admission::kTooFarAhead:
      return create_refusal(
          RefusalCode::kTooFarAhead,
          fmt::format("time is more than max_ahead={} after wall-clock",
                      format_duration(max_ahead_)));
    case Admission::kConflict:
      return create_refusal(
          RefusalCode::kConflict,
          fmt::format("a reading with this sensor, time and sequence={} has "
                      "another value",
                      reading.sequence));
    case Admission::kDuplicate:
      return create_refusal(
          RefusalCode::kConflict,
          fmt::format("an equal event is stored, and a retry cannot be told "
                      "from a second job, because precision={} exceeds the "
                      "object's cycle time; use a finer precision",
                      format_duration(submission.request.precision)));
    case Admission::kTimestampFull:
      return create_refusal(
          RefusalCode::kInvalid,
          fmt::format("the sensor's LP has reached its limit of readings with "
                      "this time, which is its sensor count plus {}, or plus "
                      "none once such readings fill the node's memory_budget",
                      kMaxExtraReadingsPerTimestamp));
    default:
      return create_refusal(RefusalCode::kExpired,
                            "time is before the retained history");
  }
}

void ReadingAdmission::write_metrics(MetricWriter& writer) const {
  writer.add_counter("accepted_readings_total",
                     "New readings that this node acknowledged.",
                     accepted_count_);
  writer.add_counter("duplicate_readings_total",
                     "Repeated readings that this node acknowledged.",
                     duplicate_count_);
  writer.add_counter(
      "unarchived_readings_total",
      "Refusals of late readings that this node could not archive.",
      unarchived_count_);
  refusal_log_.write_metrics(writer);
}

}  // namespace twinwarp
