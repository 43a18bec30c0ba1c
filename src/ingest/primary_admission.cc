#include "ingest/primary_admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "flow/flow_controller.h"
#include "history/codec.h"
#include "ingest/device_deaths.h"
#include "replication/disk_health.h"
#include "sources/source_table.h"

namespace twinwarp {
namespace {

// A granted reading that breaks its source's watermark revokes nothing if it is
// at most this far after the commit point, until it has waited this long.
constexpr Duration kFirmGrantDuration = 100 * kMillisecond;

}  // namespace

PrimaryAdmission::PrimaryAdmission(
    const NodeContext& context, const ClusterView& view,
    const ClusterClock& clock, const ReplicaStore& replicas,
    SegmentLoader& loader, LogWriter& writer, GateSources& gate_sources,
    WriteOrder& write_order, MemoryAccount& memory, TreeRelay& tree,
    GrantIssuer& grants, std::function<void(const ReadingSet&)> on_admitted)
    : context_(context),
      view_(view),
      clock_(clock),
      replicas_(replicas),
      loader_(loader),
      writer_(writer),
      gate_sources_(gate_sources),
      write_order_(write_order),
      tree_(tree),
      grants_(grants),
      on_admitted_(std::move(on_admitted)),
      resend_planner_(context.model),
      queue_(memory, kClientRetryDuration) {
  // This epoch admits readings before the uncommitted resends of the last one.
  for (const LpIndex lp : view.list_primary_lps(context.get_index())) {
    const ReadingRange readings = get_readings_after(
        replicas.find_replica(lp)->tail.readings, view.commit_point.time());
    if (readings.first.compute_totals(readings.last).resend_count == 0)
      continue;
    for (const Reading& reading : readings) {
      resend_planner_.erase_superseded_resend(reading);
      if (reading.value.is_resent()) resend_planner_.record_resend(reading);
    }
  }
}

void PrimaryAdmission::admit_readings(const pb::AdmitRequest& message,
                                      Callback<pb::AdmitReply> reply) {
  Request request{.reply = std::move(reply),
                  .start_time = context_.get_running_time(),
                  .readings = unpack_readings(message.readings()),
                  .resend_options = {message.resends_late_states(),
                                     message.resends_quality_changes(),
                                     message.is_ordered_by_arrival()},
                  .source = message.source(),
                  .is_holding = message.is_holding(),
                  .source_version = message.source_version()};
  if (message.has_watermark()) request.watermark = message.watermark();
  if (message.has_part()) request.part = message.part();
  request.revision = message.revision();
  if (message.has_identity()) {
    const pb::RequestIdentity& identity = message.identity();
    request.origin = {.source_hash = std::hash<std::string>()(message.source()),
                      .is_outdated = identity.is_outdated()};
    // A heartbeat with a wrong date would supersede all later ones.
    if (identity.has_heartbeat_time() &&
        identity.heartbeat_time() <= get_max_admissible_time()) {
      request.origin->heartbeat_time = identity.heartbeat_time();
    }
  }
  AdmissionQueue::Request queued{
      .reading_count = request.readings.size(),
      .source = message.source(),
      .is_holding = message.is_holding() && !message.source().empty()};
  if (message.has_request_oldest_time())
    queued.request_oldest_time = message.request_oldest_time();
  const Time latest_time =
      clock_.get_time() + context_.get_settings().max_ahead();
  for (const Reading& reading : request.readings) {
    if (reading.time <= closed_time_ || reading.time > latest_time) continue;
    queued.oldest_time = std::min(queued.oldest_time, reading.time);
    queued.newest_time = std::max(queued.newest_time, reading.time);
  }
  if (const Time now = context_.get_running_time();
      message.is_holding() && !view_.flow) {
    queued.release_time =
        now + pacer_.record_request(queued.source, queued.reading_count, now,
                                    clock_.get_time());
  }
  queued.decide = [this, request = std::move(request)](
                      pb::FlowLimit::Reason reason) mutable {
    if (reason == pb::FlowLimit::NONE)
      return decide_request(std::move(request));
    if (has_ended_) return send_reply(request);
    pb::FlowLimit limit;
    limit.set_reason(reason);
    limit.set_node(context_.get_index());
    request.reply(absl::ResourceExhaustedError(
        describe_flow_limit(view_.flow ? view_.flow->limit() : limit)));
  };
  queue_.add_request(std::move(queued), context_.get_running_time());
  schedule_admission();
}

void PrimaryAdmission::schedule_admission() {
  if (queue_.is_empty() || std::exchange(is_admission_scheduled_, true)) return;
  context_.tasks.post_task(
      WorkClass::kReadings, lifetime_.guard_callback([this] {
        is_admission_scheduled_ = false;
        if (queue_.admit_next_request(context_.get_running_time()))
          schedule_admission();
      }));
}

void PrimaryAdmission::decide_request(Request pending) {
  if (absl::Status status = check_request(pending); !status.ok()) {
    queue_.release_readings(pending.readings.size());
    return pending.reply(std::move(status));
  }
  const RequestId id = ++last_request_id_;
  Request& request = requests_[id] = std::move(pending);
  const std::size_t reading_count = request.readings.size();
  request.admissions.assign(reading_count, Admission::kExpired);
  request.earlier_watermark = grants_.get_watermark(request.source);
  if (request.watermark && !view_.flow) {
    grants_.record_watermark(request.source, *request.watermark);
  }
  const std::vector<bool> is_superseded = resolve_device_deaths(
      request.readings, std::bind_front(&PrimaryAdmission::get_tail, this),
      [&](SensorIndex sensor) {
        return gate_sources_.is_bound_to(sensor, request.source);
      });
  std::vector<std::size_t> positions;
  positions.reserve(reading_count);
  for (std::size_t position = 0; position < reading_count; ++position) {
    if (is_superseded[position]) {
      request.admissions[position] = Admission::kDuplicate;
    } else {
      positions.push_back(position);
    }
  }
  decide_readings(id, positions);
  writer_.await_durable(
      lifetime_.guard_callback([this, reading_count](const absl::Status&) {
        queue_.release_readings(reading_count);
        schedule_admission();
      }));
}

void PrimaryAdmission::decide_readings(
    RequestId id, const std::vector<std::size_t>& positions) {
  Request& request = requests_.at(id);
  std::vector<Reading> readings;
  readings.reserve(positions.size());
  for (const std::size_t position : positions)
    readings.push_back(request.readings[position]);
  const std::vector<MergedRun> runs = merge_with_tails(request, readings);
  TimestampQuota quota(context_.model, full_times_, readings.size());
  const Time floor = view_.get_retention_floor(context_.get_settings());
  const Time max_admissible_time = get_max_admissible_time();
  if (clock_.is_confirmed()) {
    request.max_time =
        std::min<Time>(request.max_time,
                       clock_.get_time() + context_.get_settings().max_ahead());
  }
  ReadingSet admitted;
  std::map<SegmentId, std::vector<Lookup>> lookups;
  for (std::size_t index = 0; index < readings.size(); ++index) {
    const std::size_t position = positions[index];
    const Reading& reading = readings[index];
    if (reading.time < floor) continue;
    if (reading.time > max_admissible_time &&
        reading.time <= request.max_time) {
      request.early_positions.push_back(position);
      continue;
    }
    const LpIndex lp = context_.model.get_sensor_lp(reading.sensor);
    const Segment& tail = replicas_.find_replica(lp)->tail;
    if (reading.time > context_.genesis.start_time() &&
        reading.time <= tail.checkpoint.snapshot.time) {
      // Grants commit, and so seal, a time before a wave closes it.
      close_time(tail.checkpoint.snapshot.time);
      lookups[context_.get_layout().find_segment(lp, reading.time)].push_back(
          {position, request.readings[position]});
    } else {
      request.admissions[position] =
          decide_reading(reading, tail.readings, admitted, request);
    }
    if (request.admissions[position] != Admission::kAccepted) continue;
    if (reading.time <= grants_.get_granted_time()) {
      request.deferred_positions.push_back(position);
    } else if (quota.reserve_reading(lp, tail.readings, reading.time)) {
      add_admitted_reading(request, position, reading, admitted);
    } else {
      request.admissions[position] = Admission::kTimestampFull;
    }
  }
  for (const MergedRun& run : runs) {
    const std::size_t position = positions[run.last_index];
    const Reading& last = readings[run.last_index];
    if (last.time > get_frozen_time()) {
      restore_last_write(request, position, last, run, admitted);
    } else if (last.time > closed_time_ &&
               request.admissions[position] == Admission::kDuplicate) {
      request.deferred_positions.push_back(position);
    }
  }
  std::ranges::sort(request.deferred_positions);
  for (const std::size_t position : request.deferred_positions) {
    request.admissions[position] = Admission::kExpired;
  }
  store_source_readings(request, admitted);
  update_full_times(admitted);
  request_verdicts(request);
  publish_watermark(request);

  request.awaited_count += lookups.size();
  if (is_decided(request) && get_frozen_time() < time_limit_)
    store_resends(request);
  for (auto& [segment, entries] : lookups) {
    search_segment(id, segment, std::move(entries));
  }
  // A duplicate or a conflict also waits: its original may not be durable yet.
  await_durable(id);
}

std::vector<MergedRun> PrimaryAdmission::merge_with_tails(
    const Request& request, std::vector<Reading>& readings) {
  if (!request.origin) return {};
  for (const Reading& reading : readings)
    write_order_.record_write(reading.sensor, *request.origin);
  return assign_sequences(
      readings,
      [this](SensorIndex sensor) -> const ReadingSet& {
        return get_tail(sensor).readings;
      },
      [&](SensorIndex sensor) { return is_superseded(request, sensor); });
}

void PrimaryAdmission::restore_last_write(Request& request,
                                          std::size_t position,
                                          const Reading& last,
                                          const MergedRun& run,
                                          ReadingSet& admitted) {
  if (is_refusal(request.admissions[position]) ||
      (request.is_outdated() && !run.has_new_values)) {
    return;
  }
  Reading last_stored = last;
  for (const ReadingSet* known :
       {&get_tail(last.sensor).readings, &std::as_const(admitted)}) {
    const auto [begin, end] = find_stored_run(*known, last);
    if (begin != end)
      last_stored = std::max(last_stored, *std::prev(end), ReadingOrder());
  }
  const std::optional<Reading> resend = resend_planner_.plan_restoration(
      is_superseded(request, last.sensor) ? run.previous_value : last.value,
      last_stored);
  if (!resend) return;
  request.resends.push_back(
      {static_cast<std::uint32_t>(position), resend->time, resend->sequence});
  add_admitted_reading(request, position, *resend, admitted);
  resend_planner_.record_resend(*resend);
}

void PrimaryAdmission::add_admitted_reading(Request& request,
                                            std::size_t position,
                                            const Reading& reading,
                                            ReadingSet& admitted) {
  admitted.insert(reading);
  if (!resend_planner_.has_open_resends()) return;
  for (const Reading& resend : resend_planner_.plan_corrections(reading)) {
    // The tail would ignore a second reading of one identity.
    if (get_tail(resend.sensor).readings.contains(resend) ||
        admitted.contains(resend)) {
      continue;
    }
    admitted.insert(resend);
    request.resends.push_back(
        {static_cast<std::uint32_t>(position), resend.time, resend.sequence});
  }
}

void PrimaryAdmission::request_verdicts(Request& request) {
  const Time firm_time =
      context_.get_running_time() < request.start_time + kFirmGrantDuration
          ? std::min(request.earlier_watermark,
                     commit_time_ + kFirmGrantDuration)
          : kMinTime;
  Time revoked_time = kMaxTime;
  Time awaited_time = request.latest_refused_time;
  for (const std::size_t position : request.deferred_positions) {
    if (const Time time = request.readings[position].time; time <= firm_time) {
      awaited_time = std::max(awaited_time, time);
    } else {
      revoked_time = std::min(revoked_time, time);
    }
  }
  grants_.revoke_grant(revoked_time);
  if (awaited_time > std::max(commit_time_, request.awaited_time)) {
    request.awaited_time = awaited_time;
    tree_.await_commit(awaited_time);
  }
}

void PrimaryAdmission::publish_watermark(Request& request) {
  const bool is_final = request.deferred_positions.empty();
  // The coordinator must first see whether a source has a wrong clock.
  if (!request.part || !request.early_positions.empty() ||
      is_too_far_ahead(request.watermark.value(), clock_.get_time(),
                       context_.get_settings()) ||
      (std::exchange(request.is_watermark_published, true) && !is_final)) {
    return;
  }
  pb::DurableWatermark message;
  message.set_source(request.source);
  message.set_time(request.watermark.value());
  message.set_source_version(request.source_version);
  if (request.part->count() > 1) *message.mutable_part() = *request.part;
  for (const std::size_t position : request.deferred_positions) {
    message.set_undecided_time(std::max<Time>(message.undecided_time(),
                                              request.readings[position].time));
  }
  if (is_final) request.part.reset();
  writer_.await_durable_before(
      message.time() + 1,
      lifetime_.guard_callback([this, message](const absl::Status& status) {
        if (status.ok()) tree_.add_watermark(message);
      }));
}

void PrimaryAdmission::decide_deferred_readings() {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const RequestId id = entry->first;
    if (!entry->second.deferred_positions.empty()) {
      decide_readings(id, std::exchange(entry->second.deferred_positions, {}));
    }
    entry = requests_.upper_bound(id);
  }
}

void PrimaryAdmission::decide_early_readings() {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const RequestId id = entry->first;
    if (Request& request = entry->second; !request.early_positions.empty()) {
      if (const absl::Status status = check_request(request); status.ok()) {
        decide_readings(id, std::exchange(request.early_positions, {}));
      } else {
        // The code of `status` would imply that no reading is stored.
        finish_step(id, absl::UnavailableError(status.message()));
      }
    }
    entry = requests_.upper_bound(id);
  }
}

void PrimaryAdmission::handle_revocation(const pb::RevocationReply& reply) {
  close_time(reply.final_time());
  record_commit(reply.commit_time());
  decide_deferred_readings();
}

void PrimaryAdmission::handle_wave(const pb::Directive::Wave& wave) {
  close_time(wave.final_time());
  grants_.handle_wave(wave);
  if (wave.voids_grants()) decide_deferred_readings();
  queue_.close_time(wave.close_time(), view_.flow, view_.limiting_source,
                    context_.get_running_time());
  log_outages(wave);
  log_poll_outages(wave.close_time());
  close_time(wave.close_time());
  if (!std::exchange(is_activated_, true)) finish_decided_requests();
  schedule_admission();
}

void PrimaryAdmission::log_outages(const pb::Directive::Wave& wave) {
  if (!writer_.get_status().ok()) return;
  ReadingSet admitted;
  for (const Reading& outage : outage_planner_.take_due_outages(
           wave, closed_time_,
           std::min(clock_.get_earliest_time(), time_limit_))) {
    // An outage is at most 1 ns after the result of set_time_limit, and the
    // revision ends after that result.
    if (has_sensor(outage)) admitted.insert(outage);
  }
  if (!admitted.empty()) store_readings(admitted);
}

void PrimaryAdmission::log_poll_outages(Time close_time) {
  constexpr Duration kPollCheckInterval = 500 * kMillisecond;
  if (close_time < next_poll_check_time_ || !writer_.get_status().ok() ||
      std::max(close_time, get_frozen_time()) >= time_limit_) {
    return;
  }
  next_poll_check_time_ = close_time + kPollCheckInterval;
  store_poll_outages(gate_sources_.list_overdue_polls(close_time));
}

void PrimaryAdmission::store_poll_outages(GateSources::OverduePolls polls) {
  ReadingSet admitted;
  for (const Reading& outage : gate_sources_.take_poll_outages(
           std::move(polls), get_frozen_time(), replicas_)) {
    if (has_sensor(outage)) admitted.insert(outage);
  }
  if (!admitted.empty()) store_readings(admitted);
}

const Segment& PrimaryAdmission::get_tail(SensorIndex sensor) const {
  return replicas_.find_replica(context_.model.get_sensor_lp(sensor))->tail;
}

void PrimaryAdmission::store_readings(const ReadingSet& readings) {
  TWINWARP_CHECK(readings.empty() ||
                 readings.begin()->time > grants_.get_granted_time());
  writer_.write_readings(readings);
  if (!readings.empty()) on_admitted_(readings);
}

void PrimaryAdmission::store_source_readings(const Request& request,
                                             const ReadingSet& readings) {
  // A poller can return before a wave has passed its deadline.
  GateSources::OverduePolls polls = gate_sources_.list_overdue_polls(readings);
  std::erase_if(polls, [this](const auto& poll) {
    return poll.second <= get_frozen_time();
  });
  store_poll_outages(std::move(polls));
  for (const Reading& reading : readings) {
    if (!context_.model.model->is_outage_logged(reading.sensor)) continue;
    outage_planner_.record_reading(reading);
    gate_sources_.record_reading(request.source, reading, request.is_holding);
  }
  gate_sources_.flush_changes();
  store_readings(readings);
}

bool PrimaryAdmission::is_current_after(const Request& request,
                                        Time outage_time) const {
  if (!request.resend_options.resends_late_states || request.is_outdated())
    return false;
  // The watermark of a large request has a batch of its own.
  if (!request.watermark) return view_.holders.contains(request.source);
  // A hold that starts after a close has its first watermarks before it.
  return *request.watermark >= outage_time ||
         (*request.watermark >= clock_.get_time() - kCurrentSourceLag &&
          request.source_version >=
              outage_planner_.find_close_version(request.source)
                  .value_or(view_.source_version));
}

void PrimaryAdmission::report_stored_resends(
    Request& request, std::span<const Reading> readings) const {
  // A successful response to line protocol has no body.
  if (request.origin) return;
  std::map<LpIndex, std::vector<std::uint32_t>> lp_indexes;
  for (std::uint32_t index = 0; index < readings.size(); ++index) {
    const Admission admission = request.admissions[index];
    if (admission == Admission::kDuplicate ||
        (admission == Admission::kTooLate &&
         request.resend_options.resends_late_states)) {
      lp_indexes[context_.model.get_sensor_lp(readings[index].sensor)]
          .push_back(index);
    }
  }
  if (lp_indexes.empty()) return;
  std::set<std::tuple<SensorIndex, Time, std::uint32_t>> reported;
  const auto record_resend = [&](const Resend& resend) {
    return reported
        .emplace(readings[resend.index].sensor, resend.time, resend.sequence)
        .second;
  };
  std::ranges::for_each(request.resends, record_resend);
  for (const auto& [lp, indexes] : lp_indexes) {
    const Replica& replica = *replicas_.find_replica(lp);
    std::ranges::copy_if(
        search_resends(readings, indexes, replica.tail, replica.sealed_resends),
        std::back_inserter(request.resends), record_resend);
  }
}

bool PrimaryAdmission::store_resends(Request& request) {
  std::vector<Reading> readings = std::exchange(request.readings, {});
  std::vector<std::uint32_t> candidates = resend_planner_.select_candidates(
      readings, request.admissions, request.resend_options,
      /*includes_gate_events=*/request.origin.has_value());
  // restore_last_write has decided the duplicates of an open time.
  std::erase_if(candidates, [&](std::uint32_t index) {
    return request.origin &&
           request.admissions[index] == Admission::kDuplicate &&
           (readings[index].time > closed_time_ || request.is_outdated());
  });
  if (candidates.empty()) {
    report_stored_resends(request, readings);
    return !request.resends.empty();
  }
  std::map<LpIndex, std::vector<Reading>> lp_candidates;
  for (const std::uint32_t index : candidates) {
    lp_candidates[context_.model.get_sensor_lp(readings[index].sensor)]
        .push_back(readings[index]);
  }
  SensorHistories histories;
  for (const auto& [lp, selected] : lp_candidates)
    histories.merge(
        search_histories(selected, replicas_.find_replica(lp)->tail));
  ReadingSet admitted;
  for (const std::uint32_t index : candidates) {
    const Reading& reading = readings[index];
    const Admission admission = request.admissions[index];
    SensorHistory& history = histories[reading.sensor];
    history.is_outage_over = history.last && is_outage_reading(*history.last) &&
                             is_current_after(request, history.last->time);
    // The repeat of a sensor's last value also prevents an outage.
    if (const auto time = outage_planner_.find_outage_time(reading.sensor);
        time && history.last &&
        history.last->get_original_time() == reading.time &&
        admission == Admission::kDuplicate &&
        is_current_after(request, *time)) {
      outage_planner_.record_reading(*history.last);
      gate_sources_.record_reading(request.source, *history.last,
                                   request.is_holding);
    }
    if (!resend_planner_.is_resendable(reading, admission, history) ||
        (request.resend_options.can_only_end_outage(admission) &&
         !history.is_outage_over) ||
        (is_superseded(request, reading.sensor) && history.newest &&
         history.newest->get_original_time() == reading.time)) {
      continue;
    }
    const Segment& tail = get_tail(reading.sensor);
    const std::optional<Reading> resend = ResendPlanner::plan_resend(
        reading, admission, history, get_frozen_time(),
        request.resend_options.is_ordered_by_arrival && !request.is_outdated());
    if (!resend || (resend->time > get_frozen_time() &&
                    (resend->time > time_limit_ || !has_sensor(*resend))))
      continue;
    request.resends.push_back({index, resend->time, resend->sequence});
    if (resend->time > get_frozen_time() && !tail.readings.contains(*resend)) {
      admitted.insert(*resend);
      resend_planner_.record_resend(*resend);
    }
  }
  report_stored_resends(request, readings);
  store_source_readings(request, admitted);
  return true;
}

void PrimaryAdmission::await_durable(RequestId id) {
  ++requests_.at(id).awaited_count;
  writer_.await_durable(lifetime_.guard_callback(
      [this, id](const absl::Status& status) { finish_step(id, status); }));
}

void PrimaryAdmission::close_time(Time time) {
  closed_time_ = std::max(closed_time_, time);
  resend_planner_.close_time(closed_time_);
}

void PrimaryAdmission::record_commit(Time time) {
  if (time <= commit_time_) return;
  commit_time_ = time;
  close_time(time);
  decide_deferred_readings();
  finish_decided_requests();
}

void PrimaryAdmission::finish_decided_requests() {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const RequestId id = entry->first;
    finish_if_decided(id);
    entry = requests_.upper_bound(id);
  }
}

void PrimaryAdmission::abort_requests() {
  has_ended_ = true;
  queue_.refuse_requests(kMaxTime, context_.get_running_time());
  for (const auto& [id, request] : std::exchange(requests_, {}))
    send_reply(request);
}

void PrimaryAdmission::tick() {
  const Time now = context_.get_running_time();
  queue_.refuse_requests(now - kMaxQueueDuration, now);
  fail_requests(now - kRequestTimeout);
  decide_deferred_readings();
  decide_early_readings();
  schedule_admission();
}

void PrimaryAdmission::fail_requests(Time start_time) {
  while (!requests_.empty() &&
         requests_.begin()->second.start_time < start_time) {
    finish_step(requests_.begin()->first,
                absl::UnavailableError(fmt::format(
                    "node {} could not decide the readings in epoch {}",
                    context_.get_index(), view_.configuration.epoch())));
  }
}

pb::FlowReport PrimaryAdmission::create_flow_report(bool is_disk_full) const {
  pb::FlowReport report = queue_.create_report(context_.get_running_time());
  if (is_disk_full)
    report.mutable_limit()->set_reason(pb::FlowLimit::DISK_SPACE);
  if (report.has_limit())
    report.mutable_limit()->set_node(context_.get_index());
  return report;
}

Time PrimaryAdmission::set_time_limit(Time time) {
  time_limit_ = time;
  for (const LpIndex lp : view_.list_primary_lps(context_.get_index())) {
    for (const Reading& reading :
         get_readings_after(replicas_.find_replica(lp)->tail.readings, time)) {
      time = reading.time;
    }
  }
  for (const auto& [id, request] : requests_) {
    for (const std::size_t position : request.deferred_positions)
      time = std::max(time, request.readings[position].time);
  }
  return time;
}

absl::Status PrimaryAdmission::check_revision(const Request& request) const {
  const std::uint32_t revision = get_newest_switch(context_.genesis).revision();
  if (request.revision == revision && time_limit_ == kMaxTime) [[likely]] {
    return absl::OkStatus();
  }
  Time last_time = kMinTime;
  for (const Reading& reading : request.readings)
    last_time = std::max(last_time, reading.time);
  if (request.revision > revision || last_time > time_limit_) {
    return absl::FailedPreconditionError(
        fmt::format("node {} is switching to another revision of the plant",
                    context_.get_index()));
  }
  if (request.revision == revision) return absl::OkStatus();
  const Time end_time =
      list_revision_end_times(context_.genesis)[request.revision];
  if (last_time <= end_time) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("the request was validated for revision={} of the plant, "
                  "which ends at {}",
                  request.revision, format_time(end_time)));
}

bool PrimaryAdmission::has_sensor(const Reading& generated) const {
  return context_.get_model_at(generated.time)
      ->model->has_sensor(generated.sensor);
}

absl::Status PrimaryAdmission::check_request(const Request& request) const {
  TWINWARP_RETURN_IF_ERROR(check_revision(request));
  const auto refuse = [this](std::string_view reason) {
    return absl::FailedPreconditionError(
        fmt::format("node {} {}", context_.get_index(), reason));
  };
  for (const Reading& reading : request.readings) {
    const LpIndex lp = context_.model.get_sensor_lp(reading.sensor);
    if (view_.primaries[lp] != context_.get_index()) {
      return refuse(fmt::format("is not the primary of LP {}", lp));
    }
  }
  if (!writer_.get_status().ok()) {
    return absl::FailedPreconditionError(writer_.get_status().message());
  }
  if (is_disk_full(context_.storage.get_space())) {
    return refuse("has a full disk");
  }
  return absl::OkStatus();
}

Admission PrimaryAdmission::decide_reading(const Reading& reading,
                                           const ReadingSet& stored,
                                           const ReadingSet& admitted,
                                           Request& request) const {
  for (const ReadingSet* known : {&stored, &std::as_const(admitted)}) {
    if (const auto original = known->find(reading); original != known->end()) {
      return original->value.without_provenance() == reading.value
                 ? Admission::kDuplicate
                 : Admission::kConflict;
    }
  }
  if (reading.time <= closed_time_) {
    request.latest_refused_time =
        std::max(request.latest_refused_time, reading.time);
    return Admission::kTooLate;
  }
  if (reading.time > request.max_time) return Admission::kTooFarAhead;
  return Admission::kAccepted;
}

void PrimaryAdmission::update_full_times(const ReadingSet& admitted) {
  full_times_.erase_times_through(closed_time_);
  for (const Reading& reading : admitted) {
    full_times_.record_reading(reading.time, [&] {
      std::size_t count = 0;
      for (LpIndex lp = 0; lp < context_.model.lp_count; ++lp) {
        if (const Replica* const replica = replicas_.find_replica(lp))
          count += count_readings_at(replica->tail.readings, reading.time);
      }
      return count;
    });
  }
}

void PrimaryAdmission::search_segment(RequestId id, SegmentId segment,
                                      std::vector<Lookup> lookups) {
  ReadingSet keys;
  for (const Lookup& lookup : lookups) keys.insert(lookup.reading);
  auto on_loaded = lifetime_.guard_callback(
      [this, id, lookups = std::move(lookups)](
          const absl::StatusOr<std::shared_ptr<const Segment>>& loaded) {
        const auto found = requests_.find(id);
        if (loaded.ok() && found != requests_.end()) {
          decide_lookups(found->second, lookups, (*loaded)->readings);
        }
        finish_step(id, loaded.status());
      });
  context_.tasks.post_task(
      WorkClass::kReadings,
      lifetime_.guard_callback([this, id, segment, keys = std::move(keys),
                                on_loaded = std::move(on_loaded)] {
        if (requests_.contains(id))
          loader_.search_segment(segment, keys, on_loaded);
      }));
}

void PrimaryAdmission::decide_lookups(Request& request,
                                      const std::vector<Lookup>& lookups,
                                      const ReadingSet& stored) {
  std::vector<Reading> readings(lookups.size());
  std::ranges::transform(lookups, readings.begin(), &Lookup::reading);
  if (request.origin) {
    assign_sequences(
        readings, [&](SensorIndex) -> const ReadingSet& { return stored; },
        /*is_superseded=*/[](SensorIndex) { return false; });
  }
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    TWINWARP_CHECK(readings[index].time <= closed_time_);
    request.admissions[lookups[index].position] =
        decide_reading(readings[index], stored, {}, request);
  }
}

void PrimaryAdmission::finish_step(RequestId id, const absl::Status& status) {
  const auto found = requests_.find(id);
  if (found == requests_.end()) return;
  Request& request = found->second;
  if (status.ok()) {
    --request.awaited_count;
    return finish_if_decided(id);
  }
  request.reply(status);
  requests_.erase(found);
}

void PrimaryAdmission::finish_if_decided(RequestId id) {
  Request& request = requests_.at(id);
  if (!is_activated_ || !is_decided(request)) return;
  if (!request.readings.empty()) {
    if (!writer_.get_status().ok())
      return finish_step(id, writer_.get_status());
    if (request.latest_refused_time > kMinTime &&
        get_frozen_time() >= time_limit_) {
      return finish_step(
          id,
          absl::UnavailableError(
              "a resend awaits the switch to another revision of the plant"));
    }
    if (store_resends(request)) return await_durable(id);
  }
  send_reply(request);
  requests_.erase(id);
}

bool PrimaryAdmission::is_decided(const Request& request) const {
  return request.awaited_count == 0 && !request.has_waiting_readings() &&
         request.latest_refused_time <= commit_time_;
}

void PrimaryAdmission::send_reply(const Request& request) const {
  pb::AdmitReply reply;
  reply.set_admissions(request.admissions.data(), request.admissions.size());
  reply.set_is_interrupted(has_ended_);
  reply.set_commit_time(commit_time_);
  reply.set_epoch(view_.configuration.epoch());
  for (const Resend& resend : request.resends) {
    pb::AdmitReply::Resend& entry = *reply.add_resends();
    entry.set_index(resend.index);
    entry.set_time(resend.time);
    entry.set_sequence(resend.sequence);
  }
  request.reply(std::move(reply));
}

}  // namespace twinwarp
