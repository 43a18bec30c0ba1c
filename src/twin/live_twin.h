#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator_client.h"
#include "commit/commit_reader.h"
#include "control/command_relay.h"
#include "control/control_node.h"
#include "ingest/reading_router.h"
#include "ingest/series_registry.h"
#include "rpc/call_batcher.h"
#include "twin/participant.h"
#include "twin/twin_service.h"

namespace twinwarp {

// Wires together the protocol components of a node that has a genesis, and
// implements TwinService on them.
class LiveTwin : public TwinService {
 public:
  explicit LiveTwin(const NodeContext& context);

  void tick();
  // Executes a slice of the simulation. Returns whether work remains.
  bool run_slice() { return participant_.run_slice(); }
  // Issues the buffered log writes and watermarks.
  void flush_buffers();
  // Whether this disk has taken part in an epoch.
  bool has_started() const { return state_.replicas.get_epoch() > 0; }

  NodeIndex get_node_index() const override { return context_.get_index(); }
  std::uint32_t get_configured_node_count() const override {
    return context_.configured_node_count;
  }
  const pb::Genesis& get_genesis() const override { return context_.genesis; }
  const PartitionedModel& get_model() const override { return context_.model; }
  ModelStore& get_models() const override { return context_.models; }
  void apply_revision(pb::Revision revision, Callback<pb::VersionSwitch> done,
                      RequestCheck check_awaited) override {
    twinwarp::apply_revision(context_, coordinator_, std::move(revision),
                             std::move(done), std::move(check_awaited));
  }
  const pb::Configuration& get_configuration() const override {
    return state_.view.configuration;
  }
  NodeStatistics get_statistics() const override {
    return participant_.get_statistics();
  }
  absl::Status check_quorum() const override {
    return state_.view.quorum_status;
  }
  absl::StatusOr<Time> get_cluster_time() const override;
  Time get_earliest_arrival_time() const override {
    return state_.clock.get_earliest_time() - get_max_request_age();
  }
  RequestArrival describe_arrival(Duration age) const override {
    return registrar_.describe_arrival(age);
  }
  Duration get_max_request_age() const override {
    return context_.tasks.get_max_input_age();
  }
  void submit_readings(IngestBatch batch, Callback<IngestResult> done) override;
  absl::Status check_flow(const std::string& source,
                          Time oldest_time) const override {
    return router_.check_flow(source, oldest_time);
  }
  bool is_urgent_request(const std::string& source,
                         Time oldest_time) const override {
    return router_.is_urgent_request(source, oldest_time);
  }
  bool is_known_holder(const std::string& source) const override {
    return router_.is_known_holder(source);
  }
  void report_refusal(const std::string& source) override {
    router_.report_refusal(source);
  }
  MemoryAccount& get_memory_account() override { return state_.memory; }
  void close_source(std::string source, StatusCallback done,
                    RequestCheck check_awaited,
                    const std::set<std::string>& areas, bool is_poll) override;
  void get_commit_point(Callback<Time> done) override;
  void confirm_epoch(std::uint64_t epoch, StatusCallback done) override {
    commit_reader_.confirm_epoch(epoch, std::move(done));
  }
  void issue_input_time(Callback<Time> done) override;
  void get_status(Callback<pb::ClusterStatus> done) override;
  void register_history_function(std::string name,
                                 HistoryFunction function) override;
  void query_history(HistoryQuery query, Callback<HistoryResult> done) override;
  QueryService& get_query_service() override { return state_.queries; }
  void read_speculative_state(ObjectIndex object,
                              Callback<SpeculativeState> done) override;
  void change_settings(const pb::SettingsChange& change,
                       Callback<pb::Settings> done,
                       RequestCheck check_awaited) override;
  void set_drained(NodeIndex node, bool is_drained, StatusCallback done,
                   RequestCheck check_awaited) override;
  void check_lost_node(NodeIndex node, StatusCallback done) override;
  void declare_lost(NodeIndex node, StatusCallback done,
                    std::uint64_t command_id, RequestCheck check_awaited,
                    const std::set<NodeIndex>& command_nodes) override;
  void set_missing_record_count(std::uint64_t count,
                                ReplicatedTable table) override {
    state_.missing_record_count +=
        count - std::exchange(missing_record_counts_[table], count);
  }
  void probe_disk() override {
    state_.replicas.await_durable([] {});
  }
  void claim_series(const pb::SeriesClaims& claims,
                    Callback<pb::SeriesClaims> done) override {
    series_registry_.claim_series(claims, std::move(done));
  }
  void list_series_claims(const Callback<pb::SeriesClaims>& done) override {
    series_registry_.list_claims(done);
  }
  Messenger& get_messenger() override { return context_.messenger; }

 private:
  // Runs at the start of an epoch, while the view still has the last one.
  void update_routes();
  template <typename Request>
  void send_command(const Request& request, StatusCallback done,
                    RequestCheck check_awaited);
  // Fails if this node lacks what the coordinator has reported.
  absl::StatusOr<Time> update_readable_time();
  // Calls the coordinator, until the running time `deadline`.
  void request_status(Time deadline, Callback<pb::ClusterStatus> done);
  void send_own_status(const absl::Status& error,
                       const Callback<pb::ClusterStatus>& done) const;
  void query_committed(HistoryQuery query, Callback<HistoryResult> done);
  absl::Status check_placement() const;

  const NodeContext& context_;
  NodeState state_;
  // That of the view at the last update_routes.
  std::uint64_t routes_epoch_ = 0;
  std::optional<ControlNode> control_node_;
  CoordinatorClient coordinator_;
  CommandRelay command_relay_{context_, state_.view, coordinator_};
  // For the calls that the coordinator of a stopped cluster still serves. In
  // coordinator_'s queue they would time out behind the calls that it refuses.
  CoordinatorClient operator_client_;
  CallBatcher<pb::StatusRequest, pb::ClusterStatus> status_calls_;
  std::map<ReplicatedTable, std::uint64_t> missing_record_counts_;
  std::set<NodeIndex> pending_drain_nodes_;
  CommitReader commit_reader_{context_, state_.view, coordinator_};
  HoldRegistrar registrar_;
  SourceReportBuffer source_reports_;
  ReadingRouter router_;
  Participant participant_;
  SeriesRegistry series_registry_{context_};
};

}  // namespace twinwarp
