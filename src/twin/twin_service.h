#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "cluster/cluster.pb.h"
#include "cluster/model_store.h"
#include "flow/memory_account.h"
#include "flow/request_control.h"
#include "history/segment.h"
#include "ingest/batch.h"
#include "ingest/series.pb.h"
#include "model/partitioned_model.h"
#include "query/history_query.h"
#include "rpc/messenger.h"

namespace twinwarp {

class QueryService;

struct SpeculativeState {
  Time time = 0;
  Time commit_point = 0;
  std::string state;
  // As in LpState, for this object's sensors.
  std::vector<Reading> last_readings;
  // Of `state`. This node may not know it yet.
  VersionIndex version = 0;
  // `state` may lack the effects of events from other LPs.
  bool may_omit_other_lps = false;
};

// Counters of this node since it started, and its current gauges.
struct NodeStatistics {
  std::uint64_t admitted_reading_count = 0;
  std::uint64_t executed_event_count = 0;
  std::uint64_t committed_event_count = 0;
  std::uint64_t rolled_back_count = 0;
  std::uint64_t remote_anti_message_count = 0;
  std::uint64_t commit_round_count = 0;
  std::uint64_t bulk_step_count = 0;
  std::uint64_t unsealed_reading_count = 0;
  std::uint64_t missing_segment_count = 0;
  std::uint64_t unverified_segment_count = 0;
  std::uint64_t damaged_segment_count = 0;
  std::uint64_t scrubbed_bytes = 0;
  Duration scrub_age = 0;
  Duration failure_timeout = 0;
  std::size_t engine_memory_bytes = 0;
  // A lower bound of the commit point; see ClusterView::readable_time.
  Time commit_point = kMinTime;
  // Whether this node takes part in an activated epoch.
  bool is_ready = false;
  bool is_in_bulk_step = false;
  // See TimeoutBackoff::is_saturated.
  bool is_saturated = false;
};

// What higher layers store on the voters.
enum class ReplicatedTable : std::uint8_t {
  kScenarios,
  kLateArchive,
  kSeriesClaims,
  kVoterTable
};

// The live twin as seen from any node. All calls and callbacks are on the
// protocol thread. A callback may run within the call, and runs within 3 s with
// kUnavailable if the outcome cannot be determined; only a history query that
// makes progress may take longer. A command with `check_awaited` is sent only
// while that succeeds; see send_fenced_command.
class TwinService {
 public:
  virtual ~TwinService() = default;

  virtual NodeIndex get_node_index() const = 0;
  // In this node's configuration file.
  virtual std::uint32_t get_configured_node_count() const = 0;
  virtual const pb::Genesis& get_genesis() const = 0;
  // See ModelStore::get_newest_model. A switch changes its contents, so only
  // the protocol thread may read it.
  virtual const PartitionedModel& get_model() const = 0;
  virtual ModelStore& get_models() const = 0;
  // The newest activated configuration known here; its epoch is 0 if none is.
  virtual const pb::Configuration& get_configuration() const = 0;
  virtual NodeStatistics get_statistics() const = 0;
  virtual MemoryAccount& get_memory_account() = 0;

  // Fails with kUnavailable while a majority of the control nodes does not
  // answer this node. A client should then turn to another node at once.
  virtual absl::Status check_quorum() const = 0;

  // Wall-clock as the cluster agrees on it. Fails with kUnavailable until this
  // node has learned it, also after a long suspension. A node's own clocks may
  // be wrong.
  virtual absl::StatusOr<Time> get_cluster_time() const = 0;
  // How long a request that is handled now may have waited while this node was
  // suspended.
  virtual Duration get_max_request_age() const = 0;
  // A lower bound of the cluster's time at the arrival of such a request, which
  // holds however fast this node's clocks run. Requires: get_cluster_time()
  // succeeds.
  virtual Time get_earliest_arrival_time() const = 0;
  // For IngestBatch::arrival, if the request's headers are `age` old.
  virtual RequestArrival describe_arrival(Duration age) const = 0;

  // Succeeds once every reading is durable or refused.
  virtual void submit_readings(IngestBatch batch,
                               Callback<IngestResult> done) = 0;
  // Returns an overload error if a request of the holder `source`, with no
  // reading before `oldest_time`, would only wait and be refused.
  virtual absl::Status check_flow(const std::string& source,
                                  Time oldest_time) const = 0;
  // Whether the commit point waits for a request of `source`, so that a lack of
  // memory must not delay it. `oldest_time` is kMaxTime unless `source` holds.
  virtual bool is_urgent_request(const std::string& source,
                                 Time oldest_time) const = 0;
  // Whether this node knows that `source` holds. Only for flow control.
  virtual bool is_known_holder(const std::string& source) const = 0;
  // Keeps the hold of `source` while it repeats a request that this node could
  // not take.
  virtual void report_refusal(const std::string& source) = 0;
  // `areas` are those of the request's token; see sources/hold_owners.h.
  // For `is_poll`, see sources/poller_table.h.
  virtual void close_source(std::string source, StatusCallback done,
                            RequestCheck check_awaited = absl::OkStatus,
                            const std::set<std::string>& areas = {},
                            bool is_poll = false) = 0;

  // Linearizable. Succeeds only if this node has every switch and every change
  // of the settings that was acknowledged before the call.
  virtual void get_commit_point(Callback<Time> done) = 0;
  // Succeeds only if no epoch after `epoch` has changed the members before the
  // call. No reply that has arrived is then from a machine that was replaced.
  virtual void confirm_epoch(std::uint64_t epoch, StatusCallback done) = 0;

  // Returns the cluster's time. It exceeds every result that any node had
  // returned before the call.
  virtual void issue_input_time(Callback<Time> done) = 0;

  virtual void get_status(Callback<pb::ClusterStatus> done) = 0;

  // Every node must register the same functions before it handles messages.
  virtual void register_history_function(std::string name,
                                         HistoryFunction function) = 0;

  // Fails with kFailedPrecondition if query.to is after the confirmed commit
  // point, and with kOutOfRange if query.from is before the retained history.
  virtual void query_history(HistoryQuery query,
                             Callback<HistoryResult> done) = 0;

  // For the flow control of the work that higher layers do for queries.
  virtual QueryService& get_query_service() = 0;

  // Returns the live timeline's current estimate for wall-clock.
  virtual void read_speculative_state(ObjectIndex object,
                                      Callback<SpeculativeState> done) = 0;

  // Returns all settings once the change is durable. A new epoch then applies
  // it.
  virtual void change_settings(const pb::SettingsChange& change,
                               Callback<pb::Settings> done,
                               RequestCheck check_awaited = absl::OkStatus) = 0;

  // See control/revision_switcher.h. It takes as long as loading the model.
  virtual void apply_revision(pb::Revision revision,
                              Callback<pb::VersionSwitch> done,
                              RequestCheck check_awaited = absl::OkStatus) = 0;

  // Moves all LPs off `node`, or allows them back.
  virtual void set_drained(NodeIndex node, bool is_drained, StatusCallback done,
                           RequestCheck check_awaited = absl::OkStatus) = 0;

  // Fails like declare_lost if `node` responds or is unknown. Changes nothing.
  virtual void check_lost_node(NodeIndex node, StatusCallback done) = 0;

  // Lets recovery continue without the absent `node`, which then counts as a
  // fault. Fails with kFailedPrecondition if it responds. After a power cut,
  // successive calls with one `command_id` combine. The limit on faults applies
  // to all `command_nodes`.
  virtual void declare_lost(NodeIndex node, StatusCallback done,
                            std::uint64_t command_id = 0,
                            RequestCheck check_awaited = absl::OkStatus,
                            const std::set<NodeIndex>& command_nodes = {}) = 0;

  // A higher layer has yet to copy `count` replicated records to this node.
  // They count as missing segments, so the cluster is not repaired meanwhile.
  virtual void set_missing_record_count(
      std::uint64_t count,
      ReplicatedTable table = ReplicatedTable::kScenarios) = 0;
  // Writes an empty log record, so that this node is relieved if its disk is
  // slow. While a source holds the commit point, there may be no other record.
  virtual void probe_disk() = 0;

  // Returns `claims`, in which the tag of each sensor that belongs to another
  // series is replaced by that series' tag. A claim is unconfirmed if no series
  // has a majority of the control nodes.
  virtual void claim_series(const pb::SeriesClaims& claims,
                            Callback<pb::SeriesClaims> done) = 0;
  // Returns one claim for each sensor that a majority's members know.
  virtual void list_series_claims(const Callback<pb::SeriesClaims>& done) = 0;

  // For the remote calls of higher layers, which use Lane::kBulk.
  virtual Messenger& get_messenger() = 0;
};

}  // namespace twinwarp
