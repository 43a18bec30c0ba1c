#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "scenario/scheduler/run_monitor.h"

namespace twinwarp {

// An attempt at a run, and at most one backup of it. The first result counts.
class RunAttempts {
 public:
  explicit RunAttempts(std::unique_ptr<RunMonitor> run)
      : run_(std::move(run)) {}

  bool has_had_backup() const { return has_had_backup_; }
  void add_backup(std::unique_ptr<RunMonitor> backup) {
    backup_ = std::move(backup);
    has_had_backup_ = true;
  }

  // Returns whether get_run has an outcome. The backup replaces it if the
  // backup ends first or it fails.
  bool poll_outcome() {
    if (backup_ != nullptr) {
      if (backup_->get_status().has_failure() ||
          run_->get_status().has_result()) {
        backup_.reset();
      } else if (backup_->has_outcome() || run_->has_outcome()) {
        run_ = std::move(backup_);
      } else {
        backup_->tick();
      }
    }
    if (run_->has_outcome()) return true;
    run_->tick();
    return false;
  }

  RunMonitor& get_run() const { return *run_; }
  std::unique_ptr<RunMonitor> take_run() && { return std::move(run_); }

  // Returns the attempts in progress.
  std::vector<const RunMonitor*> list_runs() const {
    if (backup_ == nullptr) return {run_.get()};
    return {run_.get(), backup_.get()};
  }

 private:
  std::unique_ptr<RunMonitor> run_;
  std::unique_ptr<RunMonitor> backup_;
  bool has_had_backup_ = false;
};

}  // namespace twinwarp
