#include "scenario/scheduler/scheduler.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/request.h"

namespace twinwarp {
namespace {

constexpr Duration kAdoptionInterval = 500 * kMillisecond;
// The writes of one interval must not delay the recovery of the live twin.
constexpr std::size_t kMaxAdoptedBytes = std::size_t{1} << 20;
// A scenario fails once it has lost this many schedulers without progress,
// since it may be the cause.
constexpr std::uint32_t kMaxLostProcessCount = 32;
// Scenarios that have lost this many schedulers run one at a time, so that only
// the one that causes it reaches kMaxLostProcessCount.
constexpr std::uint32_t kMinSuspectedAdoptionCount = 8;
constexpr Duration kSynchronizationRetryDelay = 50 * kMillisecond;
// For the progress of all scenarios, whose writes share the disks of the
// control nodes with the commit rounds.
constexpr Duration kProgressBytesPerSecond = 50'000;

}  // namespace

Scheduler::Scheduler(ScenarioContext& context, ReplicatedStore& store,
                     Duration forecast_horizon)
    : context_(context),
      store_(store),
      baselines_(context),
      live_changes_(context),
      fork_time_selector_(context, baselines_, live_changes_),
      ensemble_(context, baselines_, live_changes_, forecast_horizon),
      forecaster_(context, baselines_, live_changes_, forecast_ensemble_,
                  dispatcher_.get_pool_builder(), queue_, forecast_horizon),
      forecast_record_(context, store, finalizer_, forecast_horizon) {
  for (RunProducer* const producer : std::initializer_list<RunProducer*>{
           &forecaster_, &calibrator_, &baselines_, &queue_, &ensemble_,
           &forecast_ensemble_}) {
    dispatcher_.add_producer(*producer);
  }
}

void Scheduler::tick() {
  detect_interruption();
  drop_superseded_entries();
  if (is_synchronized()) {
    adopt_stored_scenarios();
    // A forecast that is refused, as by a full queue, leaves a gap in the
    // record.
    if (const auto request = forecast_record_.take_due_request())
      submit_scenario(*request,
                      [](const absl::StatusOr<pb::ScenarioRecord>&) {});
  }
  if (!is_synchronized() ||
      finalizer_.get_epoch() != context_.twin.get_configuration().epoch())
    synchronize_store();
  dispatcher_.tick_producers();
  fork_time_selector_.tick();
  for (auto next = entries_.begin(); next != entries_.end();) {
    auto& [id, entry] = *next++;
    if (const auto request = entry.job->get_repetition())
      repeat_job(entry, *request);
    if (entry.is_tentative) continue;
    save_progress(entry);
    if (entry.job->is_finished()) write_final_record(id, entry);
  }
  // Before the first adoptions, the pool lacks the previous scheduler's runs.
  // After an interruption, another node may have the role.
  if (next_adoption_time_ != 0 && is_synchronized()) dispatcher_.start_runs();
}

absl::Status Scheduler::prepare_request() {
  detect_interruption();
  if (!is_synchronized()) {
    return absl::UnavailableError(
        "the scenario scheduler is waiting for the control nodes");
  }
  drop_superseded_entries();
  return absl::OkStatus();
}

void Scheduler::handle_request(const pb::ScenarioCommand& command,
                               Callback<pb::ScenarioRecord> reply) {
  if (command.has_submit() || command.has_cancel_id()) {
    const absl::Status status =
        fences_.check_fence(command.fence(), "a scenario");
    if (!status.ok()) return reply(status);
  }
  switch (command.command_case()) {
    case pb::ScenarioCommand::kSubmit:
      if (const auto id = find_id_with_same_number(command.submit().id());
          id && *id != command.submit().id()) {
        return repeat_submission(*id, std::move(reply));
      }
      if (command.attempt() != 0 &&
          !store_.is_accepted(command.submit().id())) {
        const absl::Status status =
            reservations_.check_attempt(command.attempt());
        if (!status.ok()) return reply(status);
      }
      return submit_scenario(command.submit(), std::move(reply));
    case pb::ScenarioCommand::kReserveNumber:
      if (const auto id = find_id_with_same_number(
              format_scenario_id(0, command.reserve_number()));
          id && store_.is_accepted(*id)) {
        return repeat_submission(*id, std::move(reply));
      }
      if (const absl::Status status = reservations_.reserve_number(
              command.reserve_number(), command.attempt(),
              context_.get_monotonic_time());
          !status.ok()) {
        return reply(status);
      }
      return reply(absl::NotFoundError("no scenario has this request_id"));
    case pb::ScenarioCommand::kReleaseNumber:
      reservations_.release_number(command.release_number(), command.attempt());
      return reply(pb::ScenarioRecord());
    case pb::ScenarioCommand::kRead:
      return read_scenario(command.read(), std::move(reply));
    case pb::ScenarioCommand::kCancelId:
      return cancel_scenario(command.cancel_id(), std::move(reply));
    case pb::ScenarioCommand::kReadForecast:
      return reply(forecaster_.read_record(command.read_forecast()));
    case pb::ScenarioCommand::COMMAND_NOT_SET:
      return reply(absl::InternalError("the scenario command is empty"));
  }
}

void Scheduler::handle_request(const pb::ScenarioListRequest& request,
                               const Callback<pb::ScenarioRecords>& reply) {
  if (request.lists_forecasts())
    return reply(forecast_record_.list_forecasts(request.limit()));
  reply(list_scenarios(request.limit(), request.before_id()));
}

void Scheduler::handle_request(const pb::ForecastQuery& query,
                               Callback<pb::ForecastAnswer> reply) {
  forecaster_.query_forecast(query, std::move(reply));
}

void Scheduler::handle_request(const pb::ScenarioRequest& request,
                               Callback<pb::ScenarioRequest> reply) {
  if (absl::Status status = context_.check_revision(request); !status.ok())
    return reply(std::move(status));
  fork_time_selector_.select_fork_time(request, queue_.choose_mode(request),
                                       std::move(reply));
}

void Scheduler::submit_scenario(const pb::ScenarioRequest& request,
                                Callback<pb::ScenarioRecord> done) {
  pb::ScenarioRecord record;
  *record.mutable_request() = request;
  if (!entries_.contains(request.id()) && !store_.is_accepted(request.id())) {
    if (const absl::Status status = check_capacity(request); !status.ok()) {
      return done(status);
    }
    add_entry(record).is_tentative = request.is_repeatable();
  }
  if (const auto entry = entries_.find(request.id());
      entry != entries_.end() && entry->second.is_tentative) {
    return propose_submission(request, std::move(done));
  }
  store_.write_record(
      record, [record, done = std::move(done)](const absl::Status& status) {
        if (!status.ok()) return done(status);
        done(record);
      });
}

// The attempts of a repeatable request have different ids, and a scheduler that
// is cut off may leave its attempt on a minority. So one of them is chosen as
// in Paxos: it is accepted only once a majority has it as a tentative record,
// and a later scheduler continues with the tentative record of the highest
// epoch.
void Scheduler::propose_submission(const pb::ScenarioRequest& request,
                                   Callback<pb::ScenarioRecord> done) {
  pb::ScenarioRecord record;
  *record.mutable_request() = request;
  record.set_tentative_epoch(finalizer_.get_epoch());
  const auto handle_write_result =
      [this, request, done = std::move(done)](const absl::Status& status) {
        const auto entry = entries_.find(request.id());
        if (entry != entries_.end() &&
            std::exchange(entry->second.is_tentative, false) && !status.ok()) {
          queue_.remove_job(request.id());
          entries_.erase(entry);
        }
        if (!status.ok()) return done(status);
        submit_scenario(request, done);
      };
  store_.write_record(record, lifetime_.guard_callback(handle_write_result));
}

void Scheduler::repeat_submission(const std::string& id,
                                  Callback<pb::ScenarioRecord> done) {
  pb::ScenarioRead read;
  read.set_id(id);
  read_scenario(
      read,
      lifetime_.guard_callback(
          [this, done = std::move(done)](
              const absl::StatusOr<pb::ScenarioRecord>& record) {
            // The next attempt finds the record, or no longer finds its id.
            if (!record.ok())
              return done(absl::UnavailableError(record.status().message()));
            if (record->state() != pb::ScenarioRecord::UNFINISHED)
              return done(record);
            submit_scenario(record->request(), done);
          }));
}

std::optional<std::string> Scheduler::find_id_with_same_number(
    const std::string& id) const {
  const std::string number = id.substr(id.find('-'));
  for (const auto& [other, entry] : entries_) {
    if (other.ends_with(number)) return other;
  }
  return store_.find_id_with_suffix(number);
}

absl::Status Scheduler::check_capacity(
    const pb::ScenarioRequest& request) const {
  TWINWARP_RETURN_IF_ERROR(context_.check_revision(request));
  if (entries_.size() >= kMaxQueueLength) {
    return absl::ResourceExhaustedError(fmt::format(
        "the queue is full: {} scenarios are unfinished; retry later",
        entries_.size()));
  }
  const std::size_t planner_queue_length =
      std::ranges::count_if(entries_, [&](const auto& entry) {
        return entry.second.job->get_request().planner() == request.planner();
      });
  if (planner_queue_length >= kMaxQueueLengthPerPlanner) {
    return absl::ResourceExhaustedError(fmt::format(
        "the queue of planner=\"{}\" is full: {} of its scenarios are "
        "unfinished; cancel one or retry later",
        request.planner(), kMaxQueueLengthPerPlanner));
  }
  return queue_.check_memory(request);
}

void Scheduler::read_scenario(const pb::ScenarioRead& read,
                              Callback<pb::ScenarioRecord> done) {
  if (const auto entry = entries_.find(read.id()); entry != entries_.end()) {
    return report_result(entry->second, read, std::move(done));
  }
  if (store_.contains_record(read.id())) {
    return finalizer_.read_record(read, std::move(done));
  }
  // A previous scheduler may have accepted it since this one synchronized.
  store_.synchronize_indexes(lifetime_.guard_callback(
      [this, read, done = std::move(done)](const absl::Status& status) {
        if (!status.ok()) return done(status);
        finalizer_.read_record(read, done);
      }));
}

void Scheduler::report_result(Entry& entry, pb::ScenarioRead read,
                              Callback<pb::ScenarioRecord> done) {
  pb::ScenarioRecord visible = copy_visible_record(entry, read.detail());
  const std::uint32_t end = entry.job->get_replication_end();
  if (visible.result().empty() || end <= entry.durable_replication_end)
    return done(std::move(visible));
  // The margin makes the number of writes logarithmic.
  if (end > entry.reported_replication_end) {
    entry.reported_replication_end =
        std::min(end + end / 2, visible.request().replication_count());
  }
  read.set_detail(pb::ScenarioRead::AREA_SERIES);
  absl::StatusOr<pb::ScenarioRecord> stored = store_.find_local_record(read);
  if (!stored.ok())
    return done(absl::UnavailableError(stored.status().message()));
  if (get_record_version(*stored).is_final())
    return finalizer_.read_record(read, std::move(done));
  // The stored stage of a study may be one whose result is never reported.
  if (const pb::ScenarioRequest& request = entry.job->get_request();
      stored->request().study().stage_index() < request.study().stage_index()) {
    stored->Clear();
    *stored->mutable_request() = request;
    stored->set_repetition_count(count_repetitions(request));
  }
  stored->set_reported_replication_end(entry.reported_replication_end);
  store_.write_record(
      *stored,
      lifetime_.guard_callback(
          [this, stored_end = entry.reported_replication_end,
           visible = std::move(visible),
           done = std::move(done)](const absl::Status& status) {
            if (!status.ok()) return done(status);
            if (const auto item = entries_.find(visible.request().id());
                item != entries_.end()) {
              item->second.durable_replication_end =
                  std::max(item->second.durable_replication_end, stored_end);
            }
            done(visible);
          }));
}

void Scheduler::cancel_scenario(const std::string& id,
                                Callback<pb::ScenarioRecord> done) {
  pb::ScenarioRead read;
  read.set_id(id);
  read.set_detail(pb::ScenarioRead::AREA_SERIES);
  read_scenario(
      read,
      lifetime_.guard_callback([this, done = std::move(done)](
                                   absl::StatusOr<pb::ScenarioRecord> record) {
        if (!record.ok() || record->state() != pb::ScenarioRecord::UNFINISHED) {
          return done(std::move(record));
        }
        if (!entries_.contains(record->request().id()) &&
            !can_adopt_record(*record)) {
          return done(absl::UnavailableError(
              "the scenario scheduler is recovering the result so far"));
        }
        Entry& entry = add_entry(*record);
        entry.job->cancel_job();
        entry.cancellations.push_back(done);
      }));
}

absl::StatusOr<pb::ScenarioRecords> Scheduler::list_scenarios(
    std::size_t limit, const std::string& before_id) {
  pb::ScenarioRecords list;
  pb::ScenarioRead read;
  for (const std::string& id : store_.list_ids(limit, before_id)) {
    read.set_id(id);
    if (const auto entry = entries_.find(id); entry != entries_.end()) {
      *list.add_records() = copy_visible_record(entry->second, read.detail());
    } else {
      TWINWARP_ASSIGN_OR_RETURN(*list.add_records(),
                                finalizer_.find_local_record(read));
    }
  }
  return list;
}

// A final state is reported only once it is chosen, so it never changes.
pb::ScenarioRecord Scheduler::copy_visible_record(
    const Entry& entry, pb::ScenarioRead::Detail detail) {
  pb::ScenarioRecord record = entry.job->copy_record(detail);
  record.set_state(pb::ScenarioRecord::UNFINISHED);
  return record;
}

// While this node was paused or cut off, another scheduler may have finished
// its scenarios.
void Scheduler::detect_interruption() {
  const Time now = context_.get_monotonic_time();
  const bool was_paused =
      now - std::exchange(last_check_time_, now) >
      context_.twin.get_genesis().settings().failure_timeout();
  if (was_paused || !context_.twin.get_statistics().is_ready)
    last_interruption_time_ = now;
}

void Scheduler::drop_superseded_entries() {
  std::erase_if(entries_, [this](const auto& entry) {
    const bool is_superseded =
        !entry.second.job->is_finished() && store_.is_finished(entry.first);
    if (is_superseded) queue_.remove_job(entry.first);
    return is_superseded;
  });
}

void Scheduler::synchronize_store() {
  const Time now = context_.get_monotonic_time();
  if (now < next_synchronization_time_ ||
      !context_.twin.get_statistics().is_ready) {
    return;
  }
  next_synchronization_time_ = kMaxTime;
  finalizer_.begin_epoch(
      context_.twin.get_configuration().epoch(),
      lifetime_.guard_callback([this, now](const absl::Status& status) {
        next_synchronization_time_ =
            context_.get_monotonic_time() + kSynchronizationRetryDelay;
        if (status.ok()) last_synchronization_time_ = now;
      }));
}

void Scheduler::adopt_stored_scenarios() {
  if (!inventory_.poll_completion() ||
      context_.get_monotonic_time() < next_adoption_time_) {
    return;
  }
  next_adoption_time_ = context_.get_monotonic_time() + kAdoptionInterval;
  adopted_bytes_ = 0;
  std::erase_if(context_.scheduled_ids, [this](const std::string& id) {
    return !entries_.contains(id) &&
           (store_.is_finished(id) || !store_.is_accepted(id));
  });
  pb::ScenarioRead read;
  read.set_detail(pb::ScenarioRead::AREA_SERIES);
  for (const std::string& id : store_.list_unfinished_ids()) {
    if (entries_.contains(id)) continue;
    read.set_id(id);
    store_.read_record(
        read, lifetime_.guard_callback(
                  [this](const absl::StatusOr<pb::ScenarioRecord>& record) {
                    if (record.ok()) adopt_record(*record);
                  }));
  }
}

bool Scheduler::can_adopt_record(const pb::ScenarioRecord& record) {
  return inventory_.poll_completion() &&
         !absl::IsUnavailable(context_.check_revision(record.request()));
}

void Scheduler::adopt_record(pb::ScenarioRecord record) {
  const bool is_suspected =
      record.adoption_count() >= kMinSuspectedAdoptionCount;
  if (record.state() != pb::ScenarioRecord::UNFINISHED ||
      adopted_bytes_ >= kMaxAdoptedBytes || !can_adopt_record(record) ||
      (is_suspected && std::ranges::any_of(entries_, [](const auto& entry) {
         return entry.second.is_suspected;
       }))) {
    return;
  }
  const bool has_survived_scenario =
      context_.scheduled_ids.contains(record.request().id());
  Entry& entry = add_entry(record);
  entry.is_suspected = is_suspected;
  // As when the role returns to this process after a partition.
  if (has_survived_scenario) return;
  if (record.adoption_count() >= kMaxLostProcessCount) {
    return entry.job->fail_job(
        pb::NODES_LOST, fmt::format("the scenario lost its scheduler more than "
                                    "{} times without progress",
                                    kMaxLostProcessCount));
  }
  record.set_adoption_count(record.adoption_count() + 1);
  adopted_bytes_ += record.ByteSizeLong();
  store_.write_record(record, [](const absl::Status& /*status*/) {});
}

Scheduler::Entry& Scheduler::add_entry(const pb::ScenarioRecord& record) {
  const pb::ScenarioRequest& request = record.request();
  if (entries_.contains(request.id())) return entries_.at(request.id());
  const BaselineMode mode = queue_.choose_mode(request);
  ensemble_.record_demand(request, mode == BaselineMode::kRecorded);
  context_.scheduled_ids.insert(request.id());
  Entry& entry = entries_[request.id()];
  entry.job =
      std::make_unique<ScenarioJob>(context_, baselines_, request, mode);
  entry.job->restore_progress(record);
  entry.job->recover_results(inventory_.get_result_locations(),
                             record.reported_replication_end());
  entry.reported_replication_end = record.reported_replication_end();
  entry.save_time = context_.get_monotonic_time();
  queue_.add_job(*entry.job);
  return entry;
}

void Scheduler::repeat_job(Entry& entry, const pb::ScenarioRequest& request) {
  queue_.remove_job(request.id());
  auto job = std::make_unique<ScenarioJob>(context_, baselines_, request,
                                           queue_.choose_mode(request));
  job->inherit_result(*entry.job);
  entry.job = std::move(job);
  queue_.add_job(*entry.job);
}

// A failed write only makes another scheduler repeat some replications.
void Scheduler::save_progress(Entry& entry) {
  const Time now = context_.get_monotonic_time();
  if (auto record = entry.job->take_progress_record()) {
    record->set_reported_replication_end(entry.reported_replication_end);
    entry.save_time = now;
    store_.write_record(*record, [](const absl::Status& /*status*/) {});
  }
  const auto total_bytes = static_cast<Duration>(
      entry.job->estimate_progress_bytes() *
      std::min(entries_.size(), kMaxStartedReplicatedCount));
  if (now - entry.save_time >= total_bytes * kSecond / kProgressBytesPerSecond)
    entry.job->request_progress_record();
}

void Scheduler::write_final_record(const std::string& id, Entry& entry) {
  if (context_.get_monotonic_time() < entry.next_write_time ||
      std::exchange(entry.is_writing, true))
    return;
  const auto handle_write_result =
      [this, id, &entry](absl::StatusOr<pb::ScenarioRecord> chosen) {
        entry.is_writing = false;
        if (!chosen.ok()) {
          entry.next_write_time =
              context_.get_monotonic_time() + kSynchronizationRetryDelay;
          return;
        }
        chosen->clear_area_series();
        for (const Callback<pb::ScenarioRecord>& done : entry.cancellations) {
          done(chosen);
        }
        queue_.remove_job(id);
        entries_.erase(id);
      };
  finalizer_.finalize_record(
      entry.job->copy_record(pb::ScenarioRead::AREA_SERIES),
      lifetime_.guard_callback(handle_write_result));
}

}  // namespace twinwarp
