#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "rpc/message_codec.h"
#include "scenario/context.h"
#include "scenario/run/availability_meter.h"
#include "scenario/run/baseline_cache.h"
#include "scenario/run/fork_cache.h"
#include "scenario/run/result_cache.h"
#include "scenario/run/run_driver.h"
#include "scenario/run/sequential_run.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Takes a pb::RunPoll and answers with a pb::RunStatus, when the run has an
// outcome or after kRunPollInterval.
inline constexpr Duration kRunPollInterval = 250 * kMillisecond;
// For this long after its start, a run suspends those of a lower priority.
inline constexpr Duration kMaxPreemptionDuration = 20 * kSecond;

// A query function that returns each node's pb::NodeInventory.
inline constexpr char kInventoryFunction[] = "scenario.inventory";
// The same for pb::NodeAvailability.
inline constexpr char kAvailabilityFunction[] = "scenario.availability";

// Returns the results of such a query, from the nodes that have answered.
template <typename Message>
std::vector<Message> parse_node_results(const HistoryResult& results) {
  std::vector<Message> messages;
  for (const std::vector<std::string>& values : results) {
    for (const std::string& value : values) {
      if (!value.empty()) messages.push_back(parse_message<Message>(value));
    }
  }
  return messages;
}

// Executes this node's workers. A run exists only while its scheduler polls
// worker 0, which passes the lease down the run's tree, and a little longer if
// the next scheduler can recover it. Nothing is stored: after any other failure
// the scheduler starts a new run.
class RunHost {
 public:
  explicit RunHost(const ScenarioContext& context);
  ~RunHost();

  void tick();

  std::size_t count_active_workers() const;
  std::size_t count_baselines() const {
    return baselines_.list_baselines().size();
  }

 private:
  struct Run;

  void handle_poll(const pb::RunPoll& poll, Callback<pb::RunStatus> reply);
  void handle_message(NodeIndex sender, pb::RunMessage& message);
  void handle_link_failure(NodeIndex peer);
  void start_run(Run& run, pb::RunSpecification specification);
  // Returns false unless this node has the result, or a run that computes it.
  bool recover_result(Run& run);
  void follow_original_run(Run& run);
  void load_model(Run& run);
  void continue_start(Run& run, const absl::StatusOr<SharedModel>& model);
  void check_changes(Run& run, const std::shared_ptr<RunInputs>& inputs);
  void look_up_orders(Run& run, const std::shared_ptr<RunInputs>& inputs,
                      const std::vector<plant::PartId>& ordered_ids);
  void start_checked_run(Run& run);
  std::unique_ptr<RunDriver> start_driver(Run& run);
  BaselineOptions select_baseline_options(Run& run);
  std::string encode_inventory() const;
  std::string encode_availability() const;
  void stop_oversized_runs();
  void limit_memory();
  void pace_background_runs();
  // Empty `lps` means all LPs.
  void load_program(Run& run, std::vector<LpIndex> lps,
                    std::function<void(RunProgram)> on_loaded);
  void load_query_program(Run& run, const std::vector<LpIndex>& lps,
                          const std::function<void(RunProgram)>& on_loaded);
  static void deliver_driver_message(Run& run, NodeIndex sender,
                                     std::string_view message);
  void report_expired_lease(const Run& run, NodeIndex parent);
  void renew_lease(Run& run);
  void abort_run(std::uint64_t run_id);
  void complete_run(Run& run, std::string result);
  void fail_run(Run& run, const absl::Status& error, NodeIndex suspected_node);
  void reject_run(Run& run, pb::FailureCause cause, std::string message);
  void record_failure(Run& run, pb::RunFailure failure);
  void reply_to_poll(Run& run);
  Run& find_or_add_run(std::uint64_t run_id);
  void send_message(const Run& run, WorkerIndex receiver,
                    pb::RunMessage message);
  void send_to_children(const Run& run, const pb::RunMessage& message);

  const ScenarioContext& context_;
  BaselineCache baselines_;
  ForkCache forks_{context_};
  ResultCache results_;
  AvailabilityMeter availability_meter_;
  Time background_slice_time_ = 0;
  std::map<std::uint64_t, std::unique_ptr<Run>> runs_;
};

}  // namespace twinwarp
