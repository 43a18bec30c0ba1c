#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "scenario/scenario.pb.h"
#include "simulator/client.h"

namespace twinwarp::simulator {

// Submits what-ifs of the plant model while nodes fail, and polls them. Each
// one that was accepted must finish with the result of the sequential engine.
class Planner : public Client {
 public:
  using Client::Client;

  void stop_submissions() { remaining_submission_count_ = 0; }
  bool has_unfinished_scenarios() const { return !unfinished_ids_.empty(); }

  // `history` has all committed readings. Throws Violation.
  void verify_results(const ReadingSet& history) const;

  std::size_t get_result_count() const { return finished_records_.size(); }
  // The runs that the cluster restarted after a failure.
  std::size_t get_restarted_run_count() const { return restarted_run_count_; }
  std::size_t get_differential_run_count() const {
    return differential_run_count_;
  }

 private:
  void perform_action() override;
  pb::ScenarioRequest draw_request();
  void submit_scenario();
  void poll_scenario(const std::string& id);

  int remaining_submission_count_ = 4;
  std::vector<std::string> unfinished_ids_;
  std::map<std::string, pb::ScenarioRecord> finished_records_;
  std::optional<pb::ScenarioRequest> previous_request_;
  std::size_t restarted_run_count_ = 0;
  std::size_t differential_run_count_ = 0;
};

}  // namespace twinwarp::simulator
