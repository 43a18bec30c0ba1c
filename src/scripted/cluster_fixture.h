#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "base/record_codec.h"
#include "placement/placement.h"
#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {

// A client and an operator of a running ScriptedCluster.
class ClusterFixture : public ::testing::Test {
 protected:
  // Starts all nodes, and returns once they commit. Node 0 coordinates, and LP
  // i has the replicas i, i + 1 and i + 2, and the next two as witnesses.
  ScriptedCluster& start_cluster(const ClusterOptions& options = {}) {
    ScriptedCluster& cluster = cluster_.emplace(options);
    cluster.start_nodes(cluster.list_nodes());
    EXPECT_TRUE(wait_for_commit(0, kSecond));
    return cluster;
  }
  ScriptedCluster& get_cluster() { return cluster_.value(); }

  Future<IngestResult> submit_batch(NodeIndex node, const IngestBatch& batch) {
    return start_future<IngestResult>([&](Callback<IngestResult> done) {
      get_cluster().get_service(node).submit_readings(batch, std::move(done));
    });
  }
  absl::StatusOr<IngestResult> write_batch(NodeIndex node,
                                           const IngestBatch& batch) {
    return get_cluster().wait_for_result(submit_batch(node, batch));
  }
  // Returns whether a new reading for `lp`, at the time `now + lead`, is
  // accepted.
  bool write_reading(NodeIndex node, LpIndex lp, Duration lead = 0) {
    const auto result = write_batch(
        node, {.readings = {{get_cluster().get_time() + lead, lp}}});
    return result.ok() && result->admissions.at(0) == Admission::kAccepted;
  }

  absl::StatusOr<Time> read_commit_point(NodeIndex node) {
    return get_cluster().wait_for_result(
        start_future<Time>([&](Callback<Time> done) {
          get_cluster().get_service(node).get_commit_point(std::move(done));
        }));
  }
  // Returns whether `node` learns that `now + lead` is committed.
  [[nodiscard]] bool wait_for_commit(NodeIndex node, Duration lead = 0) {
    const Time time = get_cluster().get_time() + lead;
    return get_cluster().run_until(lead + 20 * kSecond, [&] {
      TwinService* service =
          get_cluster().get_machine(node).twin->get_service();
      return service != nullptr &&
             service->get_statistics().commit_point >= time;
    });
  }

  pb::ClusterStatus read_status(NodeIndex node) {
    return get_cluster()
        .wait_for_result(start_future<pb::ClusterStatus>(
            [&](Callback<pb::ClusterStatus> done) {
              get_cluster().get_service(node).get_status(std::move(done));
            }))
        .value();
  }
  std::vector<NodeIndex> list_members(NodeIndex node, pb::Member::State state) {
    std::vector<NodeIndex> nodes;
    for (const pb::Member& member :
         get_cluster().get_service(node).get_configuration().members()) {
      if (member.state() == state) nodes.push_back(member.index());
    }
    return nodes;
  }

  int count_readings(NodeIndex node, LpIndex lp) {
    return static_cast<int>(list_readings(node, lp).size());
  }
  // Returns the committed history of `lp`.
  std::vector<Reading> list_readings(NodeIndex node, LpIndex lp) {
    const HistoryQuery query{.function = "readings",
                             .from = kStartTime,
                             .to = read_commit_point(node).value(),
                             .lps = {lp}};
    const HistoryResult result =
        get_cluster()
            .wait_for_result(
                start_future<HistoryResult>([&](Callback<HistoryResult> done) {
                  get_cluster().get_service(node).query_history(
                      query, std::move(done));
                }))
            .value();
    return decode_records<Reading>(result.at(0));
  }

  absl::Status run_command(const std::function<void(StatusCallback)>& command) {
    return get_cluster()
        .wait_for_result(start_future<bool>([&](const Callback<bool>& done) {
          command([done](const absl::Status& status) {
            done(status.ok() ? absl::StatusOr<bool>(true) : status);
          });
        }))
        .status();
  }
  void set_lateness(Duration lateness) {
    pb::SettingsChange change;
    change.set_lateness(lateness);
    const auto future = start_future<pb::Settings>([&](const auto& done) {
      get_cluster().get_service(0).change_settings(change, done);
    });
    ASSERT_TRUE(get_cluster().wait_for_result(future).ok());
  }
  absl::Status set_drained(NodeIndex node, bool is_drained) {
    return run_command([&](StatusCallback done) {
      get_cluster().get_service(0).set_drained(node, is_drained,
                                               std::move(done));
    });
  }
  absl::Status declare_lost(NodeIndex node, NodeIndex lost) {
    return run_command([&](StatusCallback done) {
      get_cluster().get_service(node).declare_lost(lost, std::move(done));
    });
  }

  // Leaves only the primary of `lp` and its last witness able to sync its log.
  void set_quorum_stalled(LpIndex lp, bool is_stalled) {
    const std::size_t node_count = get_cluster().list_nodes().size();
    for (const NodeIndex offset : {1, 2, 3}) {
      get_cluster().get_disk((lp + offset) % node_count).is_log_stalled =
          is_stalled;
    }
  }

  // Expects commit and ingest to continue in one epoch for 10 s.
  void expect_steady_progress(NodeIndex node) {
    get_cluster().run_for(15 * kSecond);
    ASSERT_TRUE(wait_for_commit(node));
    const TwinService& service = get_cluster().get_service(node);
    const std::uint64_t epoch = service.get_configuration().epoch();
    for (const LpIndex lp : get_cluster().list_nodes()) {
      EXPECT_TRUE(write_reading(node, lp)) << "lp=" << lp;
    }
    EXPECT_TRUE(wait_for_commit(node, 10 * kSecond));
    EXPECT_EQ(service.get_configuration().epoch(), epoch);
  }

 private:
  std::optional<ScriptedCluster> cluster_;
};

}  // namespace twinwarp::scripted
