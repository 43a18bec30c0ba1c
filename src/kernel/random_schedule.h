#pragma once

// For tests: compares Time Warp with the sequential engine on any model.

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "kernel/sequential_engine.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {

// Rebuilds snapshots from the history alone.
class HistorySink : public TentativeSink {
 public:
  explicit HistorySink(const Snapshot& initial)
      : events_(initial.pending_events) {
    for (const ObjectState& state : initial.objects) {
      states_.push_back({{initial.time, state.bytes}});
    }
  }

  void record_state(Time time, ObjectIndex object,
                    std::string_view state) override {
    EXPECT_GT(time, states_[object].rbegin()->first);
    states_[object].emplace(time, state);
  }
  void record_event(const Event& event) override { events_.push_back(event); }
  void revoke_history(Time time, ObjectIndex object) override {
    EXPECT_GT(time, final_time_);
    states_[object].erase(states_[object].lower_bound(time),
                          states_[object].end());
    std::erase_if(events_, [&](const Event& event) {
      return event.receiver == object && event.send_time >= time;
    });
  }
  void set_final_time(Time time) { final_time_ = time; }

  Snapshot restore_snapshot(Time time) const {
    Snapshot snapshot{.time = time};
    for (ObjectIndex object = 0; object < states_.size(); ++object) {
      snapshot.objects.push_back(
          {object, std::prev(states_[object].upper_bound(time))->second});
    }
    for (const Event& event : events_) {
      if (event.send_time <= time && time < event.time) {
        snapshot.pending_events.push_back(event);
      }
    }
    return snapshot;
  }

 private:
  std::vector<std::map<Time, std::string>> states_;
  std::vector<Event> events_;
  Time final_time_ = kMinTime;
};

inline std::vector<WorkerIndex> create_random_owners(const Model& model,
                                                     std::size_t worker_count,
                                                     std::mt19937_64& random) {
  std::vector<WorkerIndex> owners(model.get_object_count());
  for (WorkerIndex& owner : owners) owner = random() % worker_count;
  return owners;
}

struct ScheduleWorkload {
  const Model& model;
  Snapshot initial;
  // In time order.
  std::vector<Reading> readings;
  Time end_time;
  // The limit of the random optimism window.
  Duration max_window;
};

// Runs workers on one thread, with random delays of batches, readings, GVT
// reports and commits. Odd seeds export tentative history, overlap waves and
// restart workers.
class RandomSchedule {
 public:
  RandomSchedule(ScheduleWorkload workload, std::uint64_t seed,
                 TimeWarpOptions options)
      : workload_(std::move(workload)),
        random_(seed),
        is_tentative_(seed % 2 == 1),
        sink_(workload_.initial),
        oracle_(create_oracle()),
        options_(std::move(options)),
        worker_count_(1 + random_() % 6),
        window_(1 + random_() % workload_.max_window),
        owners_(std::make_shared<std::vector<WorkerIndex>>(
            create_random_owners(workload_.model, worker_count_, random_))),
        readings_(workload_.readings.begin(), workload_.readings.end()),
        links_(worker_count_ * worker_count_),
        reported_waves_(worker_count_),
        gvt_(workload_.initial.time + 1) {
    options_.records_history = true;
    if (seed % 3 == 0) options_.max_step_object_count = 2;
    for (Snapshot& part :
         split_snapshot(workload_.initial, *owners_, worker_count_)) {
      engines_.push_back(
          std::make_unique<TimeWarpEngine>(workload_.model, std::move(part),
                                           owners_, engines_.size(), options_));
    }
  }

  // Fails the current test if a committed cut, the recorded history or the
  // event count differs from the sequential engine's.
  TimeWarpStatistics run_and_verify() {
    for (int step = 0; gvt_ <= workload_.end_time; ++step) {
      if (step == kMaxStepCount) {
        ADD_FAILURE() << "GVT stalled at " << gvt_;
        return {};
      }
      run_random_step(random_() % worker_count_);
    }
    verify_snapshot();
    verify_history();
    TimeWarpStatistics statistics;
    for (const auto& engine : engines_) {
      statistics.merge(engine->get_statistics());
    }
    // The counts of the replaced engines are gone.
    if (restart_count_ > 0) return statistics;
    EXPECT_EQ(statistics.committed_count, oracle_->get_event_count());
    EXPECT_EQ(statistics.executed_count - statistics.rolled_back_count,
              oracle_->get_event_count());
    return statistics;
  }

 private:
  struct Wave {
    Time limit = 0;
    GvtReport report;
  };

  static constexpr std::size_t kMaxWaveCount = 3;
  static constexpr int kMaxRestartCount = 8;
  static constexpr int kMaxStepCount = 5'000'000;
  static constexpr int kHistorySampleCount = 60;

  std::unique_ptr<SequentialEngine> create_oracle() const {
    auto oracle =
        std::make_unique<SequentialEngine>(workload_.model, workload_.initial);
    for (const Reading& reading : workload_.readings)
      oracle->add_reading(reading);
    return oracle;
  }

  Time get_final_time() const { return std::min(gvt_ - 1, workload_.end_time); }

  void run_random_step(WorkerIndex worker) {
    TimeWarpEngine& engine = *engines_[worker];
    switch (random_() % 8) {
      case 0:
        return add_late_reading();
      case 1:
        return report_gvt(worker);
      case 2:
        if (random_() % 50 == 0) verify_snapshot();
        if (is_tentative_ && restart_count_ < kMaxRestartCount &&
            random_() % 100 == 0)
          return restart_workers(worker, random_() % worker_count_);
        if (is_tentative_) {
          engine.export_history(gvt_ + random_() % (2 * window_), sink_);
        }
        return engine.commit_through(get_final_time(), &sink_);
      case 3:
        return flush_batches(worker);
      case 4:
      case 5:
        return deliver_batches(worker);
      default:
        // Some horizons are below events that were undone.
        engine.run_events(
            std::min<Time>(gvt_ + random_() % window_, workload_.end_time),
            random_() % 40);
    }
  }

  void add_late_reading() {
    if (readings_.empty()) return;
    const auto reading =
        readings_.begin() +
        random_() % std::min<std::size_t>(readings_.size(), 20);
    engines_[get_owner(*reading)]->add_reading(*reading);
    readings_.erase(reading);
  }

  WorkerIndex get_owner(const Reading& reading) const {
    return (*owners_)[workload_.model.get_reading_receiver(reading.sensor)];
  }

  // Both continue from the final time, and the second gains objects.
  void restart_workers(WorkerIndex first, WorkerIndex second) {
    ++restart_count_;
    const auto is_restarted = [&](WorkerIndex worker) {
      return worker == first || worker == second;
    };
    const Time time = get_final_time();
    std::vector<Snapshot> parts;
    for (WorkerIndex worker = 0; worker < worker_count_; ++worker) {
      engines_[worker]->commit_through(time, &sink_);
      if (is_restarted(worker))
        parts.push_back(engines_[worker]->take_snapshot());
    }
    auto owners = std::make_shared<std::vector<WorkerIndex>>(*owners_);
    for (ObjectIndex object = 0; object < owners->size(); ++object) {
      WorkerIndex& owner = (*owners)[object];
      if (is_restarted(owner)) sink_.revoke_history(time + 1, object);
      if (owner == first && random_() % 2 == 0) owner = second;
    }
    owners_ = owners;
    parts = split_snapshot(merge_snapshots(parts), *owners_, worker_count_);
    parts[first].reading_digest = std::exchange(parts[0].reading_digest, 0);
    finished_wave_count_ += waves_.size();
    waves_.clear();
    for (WorkerIndex worker = 0; worker < worker_count_; ++worker) {
      if (is_restarted(worker)) {
        engines_[worker] = std::make_unique<TimeWarpEngine>(
            workload_.model, parts[worker], owners_, worker, options_);
      } else {
        engines_[worker]->restart_workers(is_restarted, owners_);
      }
      engines_[worker]->skip_waves(finished_wave_count_);
      reported_waves_[worker] = finished_wave_count_;
    }
    for (std::size_t link = 0; link < links_.size(); ++link) {
      if (is_restarted(link / worker_count_) ||
          is_restarted(link % worker_count_))
        links_[link].clear();
    }
    for (const Reading& reading : workload_.readings) {
      if (reading.time > time && is_restarted(get_owner(reading)) &&
          std::ranges::count(readings_, reading) == 0)
        engines_[get_owner(reading)]->add_reading(reading);
    }
  }

  void flush_batches(WorkerIndex worker) {
    engines_[worker]->flush_batches(
        [&](WorkerIndex receiver, std::string batch) {
          links_[worker * worker_count_ + receiver].push_back(std::move(batch));
        });
  }

  void deliver_batches(WorkerIndex worker) {
    const WorkerIndex sender = random_() % worker_count_;
    auto& link = links_[sender * worker_count_ + worker];
    for (; !link.empty() && random_() % 8 != 0; link.pop_front()) {
      engines_[worker]->receive_batch(sender, link.front());
    }
  }

  void report_gvt(WorkerIndex worker) {
    const std::size_t position = reported_waves_[worker] - finished_wave_count_;
    if (position == (is_tentative_ ? kMaxWaveCount : 1)) return;
    if (position == waves_.size()) {
      limit_ = is_tentative_ ? std::max<Time>(
                                   limit_, gvt_ + 1 + random_() % (2 * window_))
                             : kMaxTime;
      waves_.push_back({limit_});
    }
    flush_batches(worker);
    TimeWarpEngine& engine = *engines_[worker];
    auto& [limit, report] = waves_[position];
    report.merge(engine.report_gvt(++reported_waves_[worker], limit));
    if (is_tentative_) report.merge({engine.get_unexported_time()});
    if (!readings_.empty()) report.merge({.minimum_time = readings_[0].time});
    if (std::ranges::min(reported_waves_) > finished_wave_count_) {
      gvt_ = std::max(gvt_, report.get_gvt().value_or(0));
      sink_.set_final_time(gvt_ - 1);
      waves_.pop_front();
      ++finished_wave_count_;
    }
  }

  void verify_snapshot() {
    oracle_->run_until(get_final_time());
    const Snapshot expected = oracle_->take_snapshot();
    std::vector<Snapshot> parts;
    for (const auto& engine : engines_) {
      engine->commit_through(expected.time, &sink_);
      parts.push_back(engine->take_snapshot());
    }
    EXPECT_EQ(compute_digest(merge_snapshots(parts)), compute_digest(expected))
        << "snapshot at time " << expected.time;
  }

  void verify_history() const {
    const auto oracle = create_oracle();
    const Time start_time = workload_.initial.time;
    for (int sample = 0; sample <= kHistorySampleCount; ++sample) {
      oracle->run_until(start_time + (workload_.end_time - start_time) *
                                         sample / kHistorySampleCount);
      const Snapshot expected = oracle->take_snapshot();
      EXPECT_EQ(compute_digest(sink_.restore_snapshot(expected.time)),
                compute_digest(expected) - expected.reading_digest)
          << "history at time " << expected.time;
    }
  }

  const ScheduleWorkload workload_;
  std::mt19937_64 random_;
  const bool is_tentative_;
  HistorySink sink_;
  std::unique_ptr<SequentialEngine> oracle_;
  TimeWarpOptions options_;
  std::size_t worker_count_;
  Duration window_;
  std::shared_ptr<const std::vector<WorkerIndex>> owners_;
  // Not added yet.
  std::deque<Reading> readings_;
  std::vector<std::deque<std::string>> links_;
  std::vector<std::uint64_t> reported_waves_;
  std::vector<std::unique_ptr<TimeWarpEngine>> engines_;
  std::uint64_t finished_wave_count_ = 0;
  std::deque<Wave> waves_;
  Time limit_ = kMinTime;
  Time gvt_;
  int restart_count_ = 0;
};

}  // namespace twinwarp
