#include <fmt/format.h>

#include "flow/overload_error.h"
#include "query/query_service.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

// In a query of kQueryRoot, kInnerNode is the parent of nodes 9 and 11.
constexpr NodeIndex kTreeNodeCount = 30;
constexpr NodeIndex kQueryRoot = 5;
constexpr NodeIndex kInnerNode = 10;

class QueryTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster({.node_count = kTreeNodeCount}).run_for(kSecond);
  }

  Future<HistoryResult> start_query(HistoryQuery query,
                                    NodeIndex root = kQueryRoot) {
    TwinService& service = get_cluster().get_service(root);
    query.function = "objects";
    query.argument += ',';
    query.from = query.to = service.get_statistics().commit_point;
    return start_future<HistoryResult>([&](Callback<HistoryResult> done) {
      service.query_history(query, std::move(done));
    });
  }
  Future<HistoryResult> start_client_query(NodeIndex root = kQueryRoot) {
    return start_query({.client = std::make_shared<RequestControl>()}, root);
  }

  void expect_all_objects(const Future<HistoryResult>& future,
                          const std::string& argument = "") {
    const auto result = get_cluster().wait_for_result(future);
    ASSERT_TRUE(result.ok()) << result.status();
    std::string objects;
    for (const auto& segments : *result) objects += segments.at(0);
    const std::string suffix = argument + ',';
    EXPECT_TRUE(objects ==
                fmt::format("{}{}",
                            fmt::join(get_cluster().list_nodes(), suffix),
                            suffix))
        << objects.substr(0, 200);
  }

  QueryScheduler& get_scheduler(NodeIndex node) {
    return get_cluster()
        .get_service(node)
        .get_query_service()
        .get_plant_scheduler();
  }
  // Keeps the jobs of `node` waiting for `duration`, behind expensive steps.
  void occupy_scheduler(NodeIndex node, Duration duration) {
    constexpr Duration kInterval = 50 * kMillisecond;
    QueryScheduler& scheduler = get_scheduler(node);
    scheduler.charge_time(kQueryBurstDuration);
    for (; duration > 0; duration -= kInterval) {
      scheduler.post_step([&scheduler] {
        scheduler.charge_time(
            static_cast<Duration>(kInterval * scheduler.get_share()));
      });
    }
  }
};

TEST_F(QueryTest, RootContactsOnlyItsChildrenAndGetsMergedResults) {
  for (const NodeIndex leaf : {9, 11}) {
    get_cluster().get_network().cut_lane(kQueryRoot, leaf, Lane::kBulk);
  }
  const auto future = start_client_query();
  const auto result = get_cluster().wait_for_result(future, 20 * kMillisecond);
  ASSERT_TRUE(result.ok()) << result.status();
  EXPECT_LE(result->size(), kQueryFanOut + 1);
  expect_all_objects(future);
}

TEST_F(QueryTest, SurvivesTwoStoppedInnerNodes) {
  get_cluster().stop_nodes({kInnerNode, kInnerNode + 3});
  expect_all_objects(start_client_query());
}

TEST_F(QueryTest, SurvivesASilentInnerNodeAndItsSilentSubstitute) {
  for (const NodeIndex node : get_cluster().list_nodes()) {
    get_cluster().get_network().cut_lane(node, kInnerNode, Lane::kBulk);
    get_cluster().get_network().cut_lane(node, kInnerNode + 1, Lane::kBulk);
  }
  expect_all_objects(start_client_query());
}

TEST_F(QueryTest, CountsEachLpOnceIfAnInnerNodeStopsBetweenPages) {
  occupy_scheduler(11, kSecond);
  const auto future = start_client_query();
  get_cluster().run_for(600 * kMillisecond);
  ASSERT_FALSE(future->has_value());
  get_cluster().stop_nodes({kInnerNode});
  expect_all_objects(future);
}

TEST_F(QueryTest, NodeFunctionLacksOnlyTheStoppedInnerNode) {
  HistoryResult expected;
  for (const NodeIndex node : get_cluster().list_nodes()) {
    get_cluster().get_service(node).register_history_function(
        "index", {.map_node = [node](std::string_view) {
          return std::to_string(node);
        }});
    expected.push_back({node == kInnerNode ? "" : std::to_string(node)});
  }
  const auto query_nodes = [&] {
    const auto future =
        start_future<HistoryResult>([&](Callback<HistoryResult> done) {
          get_cluster()
              .get_service(kQueryRoot)
              .get_query_service()
              .run_query(
                  {.function = "index", .nodes = get_cluster().list_nodes()},
                  std::move(done));
        });
    return get_cluster()
        .wait_for_result(future, 100 * kMillisecond)
        .value_or(HistoryResult());
  };
  get_cluster().stop_nodes({kInnerNode});
  EXPECT_EQ(query_nodes(), expected);

  // Once it is evicted, it is a leaf that the root does not call.
  ASSERT_TRUE(wait_for_commit(kQueryRoot, kSecond));
  get_cluster().get_network().cut_lane(kQueryRoot, kInnerNode, Lane::kBulk);
  EXPECT_EQ(query_nodes(), expected);
}

TEST_F(QueryTest, StreamsLargeResultsInPages) {
  const std::string argument(200 << 10, '.');
  expect_all_objects(start_query({.argument = argument}), argument);
}

TEST_F(QueryTest, WaitsForABusyReplicaWithoutARetry) {
  occupy_scheduler(11, 6 * kSecond);
  const auto future = start_client_query();
  get_cluster().run_for(5 * kSecond);
  EXPECT_FALSE(future->has_value());
  EXPECT_EQ(get_scheduler(11).get_job_count(), 1);
  expect_all_objects(future);
}

TEST_F(QueryTest, EndsAtItsDeadline) {
  occupy_scheduler(11, 45 * kSecond);
  const auto future = start_client_query();
  get_cluster().run_for(40 * kSecond);
  occupy_scheduler(11, 45 * kSecond);
  EXPECT_TRUE(is_overload_error(
      get_cluster()
          .wait_for_result(future, kMaxQueryDuration - 39 * kSecond)
          .status()));
}

TEST_F(QueryTest, CancellationReachesTheLeaves) {
  occupy_scheduler(11, 10 * kSecond);
  const auto client = std::make_shared<RequestControl>();
  const auto future = start_query({.client = client});
  get_cluster().run_for(kSecond);
  ASSERT_EQ(get_scheduler(11).get_job_count(), 1);

  client->is_cancelled = [] { return true; };
  get_cluster().run_for(100 * kMillisecond);
  EXPECT_EQ(get_scheduler(11).get_job_count(), 0);
  EXPECT_TRUE(
      absl::IsCancelled(get_cluster().wait_for_result(future).status()));
}

TEST_F(QueryTest, CursorsOfAStoppedRootExpire) {
  occupy_scheduler(11, 10 * kSecond);
  start_client_query();
  get_cluster().run_for(kSecond);
  get_cluster().stop_nodes({kQueryRoot});
  ASSERT_EQ(get_scheduler(11).get_job_count(), 1);
  get_cluster().run_for(4 * kSecond);
  EXPECT_EQ(get_scheduler(11).get_job_count(), 0);
}

TEST_F(QueryTest, BacklogRefusesOnlyNewWholePlantRequests) {
  occupy_scheduler(11, 3 * kSecond);
  std::vector<Future<HistoryResult>> admitted;
  for (NodeIndex root = 20; root < 30; ++root) {
    admitted.push_back(start_client_query(root));
  }
  get_cluster().run_for(1500 * kMillisecond);

  constexpr Duration kTimeout = 20 * kMillisecond;
  EXPECT_TRUE(is_overload_error(
      get_cluster().wait_for_result(start_client_query(), kTimeout).status()));
  const auto point =
      start_query({.lps = {11},
                   .is_point_query = true,
                   .client = std::make_shared<RequestControl>()});
  EXPECT_TRUE(get_cluster().wait_for_result(point, kTimeout).ok());
  admitted.push_back(start_query({}));
  admitted.push_back(start_query({.client = std::make_shared<RequestControl>(
                                      RequestControl{.is_admitted = true})}));
  for (const auto& future : admitted) expect_all_objects(future);
}

TEST_F(QueryTest, RootBoundsItsRunningAndWaitingQueries) {
  occupy_scheduler(11, 10 * kSecond);
  Future<HistoryResult> last_waiting;
  for (std::size_t count = 0;
       count < kMaxRunningQueryCount + kMaxWaitingQueryCount; ++count) {
    last_waiting = start_client_query();
  }
  EXPECT_TRUE(is_overload_error(
      get_cluster().wait_for_result(start_client_query(), 0).status()));
  EXPECT_FALSE(last_waiting->has_value());
  EXPECT_TRUE(
      is_overload_error(get_cluster().wait_for_result(last_waiting).status()));
  EXPECT_EQ(get_scheduler(11).get_job_count(), kMaxRunningQueryCount);
}

TEST_F(QueryTest, ReservationsAreChargedToTheMemoryAccount) {
  TwinService& service = get_cluster().get_service(kQueryRoot);
  QueryService& queries = service.get_query_service();
  const MemoryAccount& memory = service.get_memory_account();
  const std::size_t bytes = memory.get_budget_bytes() / 5;
  Quota::Reservation reservation = queries.reserve_memory(bytes).value();
  expect_all_objects(start_client_query());
  get_cluster().run_for(10 * kMillisecond);
  EXPECT_EQ(
      memory.get_usages()[static_cast<std::size_t>(MemoryConsumer::kQueries)],
      bytes);
  EXPECT_TRUE(is_overload_error(queries.reserve_memory(bytes).status()));
  reservation.reset();
  EXPECT_TRUE(queries.reserve_memory(bytes).ok());
}

}  // namespace
}  // namespace twinwarp::scripted
