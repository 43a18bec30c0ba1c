#include "client/reading_writer.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "client/hedged_fetch.h"

namespace twinwarp {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using nlohmann::json;

// Returns the status and body, or nothing to send no response.
using MockHandler = std::function<std::optional<ClientResponse>(
    const http::request<http::string_body>&)>;

// An HTTP server on a loopback port.
class MockNode {
 public:
  MockNode(boost::asio::io_context& io_context, MockHandler handler)
      : acceptor_(io_context, {boost::asio::ip::address_v4::loopback(), 0}),
        handler_(std::move(handler)) {
    accept_connection();
  }

  std::string get_url() const {
    return "http://127.0.0.1:" +
           std::to_string(acceptor_.local_endpoint().port());
  }

 private:
  struct Connection {
    tcp::socket socket;
    boost::beast::flat_buffer buffer;
    http::request<http::string_body> request;
  };

  void accept_connection() {
    acceptor_.async_accept(
        [this](boost::system::error_code error, tcp::socket socket) {
          if (error) return;
          connections_.push_back({std::move(socket)});
          read_request(connections_.back());
          accept_connection();
        });
  }

  void read_request(Connection& connection) {
    connection.request = {};
    const std::function<void(boost::system::error_code, std::size_t)> respond =
        [this, &connection](boost::system::error_code error,
                            std::size_t /*size*/) {
          const auto answer =
              error ? std::nullopt : handler_(connection.request);
          if (!answer) return;
          http::response<http::string_body> response(
              http::int_to_status(answer->status), 11, answer->body);
          if (answer->retry_after > 0) {
            response.set(http::field::retry_after,
                         std::to_string(answer->retry_after / kSecond));
          }
          response.set("Twinwarp-Epoch", std::to_string(answer->epoch));
          if (answer->is_saturated) response.set("Twinwarp-Saturated", "true");
          response.prepare_payload();
          http::write(connection.socket, response, error);
          read_request(connection);
        };
    http::async_read(connection.socket, connection.buffer, connection.request,
                     respond);
  }

  tcp::acceptor acceptor_;
  MockHandler handler_;
  std::list<Connection> connections_;
};

// Two nodes, of which node N is the primary of the sensor "sN". Each reading
// has its own time.
class ReadingWriterTest : public testing::Test {
 public:
  ReadingWriterTest() {
    for (int index = 0; index < 2; ++index) {
      nodes.emplace_back(io_context, [this, index](const auto& request) {
        return handle_request(index, request);
      });
    }
    client.emplace(io_context,
                   ClusterClientOptions{.urls = {nodes.front().get_url()}});
    client->start_routing({{"s0", 0}, {"s1", 1}});
    while (client->find_primary("s1") == 0) io_context.run_one();
    writer.emplace(*client, "test", [this](const WriteResult& result) {
      decided_count += result.readings.size();
    });
  }

  std::optional<ClientResponse> handle_request(
      int node, const http::request<http::string_body>& request) {
    if (request.method() == http::verb::get) {
      json routing = placement;
      for (const MockNode& member : nodes) {
        const std::size_t index = routing["nodes"].size();
        routing["nodes"].push_back(
            {{"index", index},
             {"url", member.get_url()},
             {"state", index == evicted_node ? "evicted" : "active"}});
      }
      return ClientResponse{200, routing.dump()};
    }
    copy_headers.emplace_back(request["Twinwarp-Copy"]);
    const int status = choose_status(node);
    if (status == 0) return std::nullopt;
    if (request.body().size() > max_body_bytes) return ClientResponse{413};
    if (status != 200) return ClientResponse{status, "", retry_after};
    EXPECT_EQ(request["Twinwarp-Source"], "test");
    const json body = json::parse(request.body());
    if (body.value("watermark", kMaxTime) < min_answered_watermark)
      return std::nullopt;
    last_answered_body = body;
    for (const json& reading : body["readings"]) {
      EXPECT_LE(std::stoll(std::string(request["Twinwarp-Oldest-Time"])),
                reading["time"].get<Time>());
      undelivered_times.erase(reading["time"].get<Time>());
    }
    if (body.contains("watermark")) {
      watermark = std::max(watermark, body["watermark"].get<Time>());
      EXPECT_TRUE(undelivered_times.empty() ||
                  *undelivered_times.begin() > watermark);
    }
    const json result = {{"accepted", body["readings"].size()},
                         {"duplicates", 0},
                         {"refused", json::array()}};
    return ClientResponse{200, result.dump(), 0, placement["epoch"],
                          is_saturated};
  }

  // Adds the times 1 to `count` in random order, and flushes them.
  absl::Status write_readings(Time count) {
    std::vector<Time> times(count);
    std::iota(times.begin(), times.end(), 1);
    std::shuffle(times.begin(), times.end(), random);
    for (const Time time : times) {
      undelivered_times.insert(time);
      writer->add_reading(
          {{.sensor = time % 3 == 0 ? "s0" : "s1", .time = time}});
    }
    writer->flush_readings(count);
    std::optional<absl::Status> result;
    writer->wait_until_idle(
        [&](const absl::Status& status) { result = status; });
    while (!result) io_context.run_one();
    return *result;
  }

  boost::asio::io_context io_context;
  std::list<MockNode> nodes;
  std::optional<ClusterClient> client;
  std::optional<ReadingWriter> writer;
  // 0 means no response.
  std::function<int(int node)> choose_status;
  json placement = {
      {"epoch", 2}, {"lp_primaries", {0, 1}}, {"lp_standbys", {1, 0}}};
  std::optional<std::size_t> evicted_node;
  Duration retry_after = 0;
  bool is_saturated = false;
  std::size_t max_body_bytes = 16 << 20;
  std::vector<std::string> copy_headers;
  json last_answered_body;
  Time min_answered_watermark = kMinTime;
  std::mt19937 random{1};
  std::set<Time> undelivered_times;
  Time watermark = 0;
  std::size_t decided_count = 0;
};

TEST_F(ReadingWriterTest, RoutingFollowsARestoreToALowerEpoch) {
  placement.update({{"epoch", 1}, {"lp_primaries", {1, 0}}});
  choose_status = [](int node) { return node == 0 ? 200 : 503; };
  ASSERT_TRUE(write_readings(2).ok());

  for (int step = 0; step < 300 && client->find_primary("s0") == 0; ++step) {
    io_context.run_for(std::chrono::milliseconds(100));
  }

  EXPECT_EQ(client->find_primary("s0"), 1);
}

TEST_F(ReadingWriterTest, ANewEpochInAResponseRefreshesTheRouting) {
  placement.update({{"epoch", 3}, {"lp_primaries", {1, 0}}});
  choose_status = [](int /*node*/) { return 200; };
  ASSERT_TRUE(write_readings(2).ok());

  bool has_routing = false;
  client->await_routing([&] { has_routing = true; });
  while (!has_routing) io_context.run_one();

  EXPECT_EQ(client->find_primary("s0"), 1);
}

TEST_F(ReadingWriterTest, TheStandbyReplacesAnUnresponsivePrimary) {
  for (int index = 2; index < 8; ++index) {
    nodes.emplace_back(io_context, [this, index](const auto& request) {
      return handle_request(index, request);
    });
  }
  placement["lp_standbys"] = {5, 5};
  ClusterClient standby_client(
      io_context, {.urls = {nodes.front().get_url()}, .hedge_delay = kMinute});
  standby_client.start_routing({{"s0", 0}, {"s1", 1}});
  while (standby_client.find_primary("s1") == 0) io_context.run_one();
  writer.emplace(standby_client, "test", [](const WriteResult&) {});
  std::vector<int> asked_nodes;
  choose_status = [&](int node) {
    asked_nodes.push_back(node);
    return node == 1 ? 0 : 200;
  };

  EXPECT_TRUE(write_readings(2).ok());

  EXPECT_EQ(asked_nodes, (std::vector{1, 5}));
  EXPECT_THAT(copy_headers, testing::ElementsAre("", "true"));
  writer.reset();
}

TEST(ClusterClientTest, RepeatsAnUnansweredDeleteOnlyAfterASecond) {
  boost::asio::io_context io_context;
  int request_count = 0;
  const auto count_request = [&](const auto& /*request*/) {
    ++request_count;
    return std::optional<ClientResponse>();
  };
  const MockNode first(io_context, count_request);
  const MockNode second(io_context, count_request);
  ClusterClient client(io_context,
                       {.urls = {first.get_url(), second.get_url()}});
  const auto start_time = std::chrono::steady_clock::now();

  const auto request = client.send_until_decided(
      0, {.method = "DELETE", .target = "/v1/sources/a"}, [](const auto&) {});
  while (request_count < 2) io_context.run_one();

  EXPECT_GE(std::chrono::steady_clock::now() - start_time,
            std::chrono::seconds(1));
}

TEST_F(ReadingWriterTest, AStallOfAllNodesUsesOnlyTheChainOfStandbys) {
  for (int index = 2; index < 8; ++index) {
    nodes.emplace_back(io_context, [this, index](const auto& request) {
      return handle_request(index, request);
    });
  }
  placement.update({{"lp_primaries", {5, 1, 3}}, {"lp_standbys", {3, 5, 7}}});
  ClusterClient chain_client(io_context, {.urls = {nodes.front().get_url()}});
  chain_client.start_routing({{"s0", 0}, {"s1", 1}});
  while (chain_client.find_primary("s1") == 0) io_context.run_one();
  std::vector<int> asked_nodes;
  choose_status = [&](int node) {
    asked_nodes.push_back(node);
    return 0;
  };
  // Destroying the request prevents further attempts. The started ones arrive.
  const auto send_attempts = [&](std::size_t attempt_count) {
    const std::size_t asked_count = asked_nodes.size() + attempt_count;
    const auto retry_count = chain_client.get_retry_count() + attempt_count - 1;
    auto request = chain_client.send_to_primary(
        1, {.method = "POST", .target = "/v1/readings"}, [](const auto&) {});
    while (chain_client.get_retry_count() < retry_count) io_context.run_one();
    request.reset();
    while (asked_nodes.size() < asked_count) io_context.run_one();
  };

  send_attempts(3);
  send_attempts(2);

  EXPECT_EQ(asked_nodes, (std::vector{1, 5, 3, 1, 5}));
}

TEST_F(ReadingWriterTest, AnOverdueRoundDoesNotDelayTheNextWatermark) {
  const auto flush_reading = [this](Time time) {
    undelivered_times.insert(time);
    writer->add_reading({{.sensor = "s1", .time = time}});
    writer->flush_readings(time);
  };
  writer->enable_resending();
  min_answered_watermark = 2;
  choose_status = [](int /*node*/) { return 200; };
  flush_reading(1);
  while (client->get_retry_count() == 0) io_context.run_one();

  flush_reading(2);
  // Only a flush after the standby delay sends it, and that delay adapts.
  while (watermark < 2) {
    io_context.run_for(std::chrono::milliseconds(100));
    writer->flush_readings(2);
  }

  EXPECT_THAT(undelivered_times, testing::IsEmpty());
  EXPECT_EQ(decided_count, 0);
  // The writer ignores that response, and so would not report its resends.
  EXPECT_FALSE(last_answered_body.contains("resend_late"));
}

TEST_F(ReadingWriterTest, ASaturatedClusterGetsCopiesOnlyAfter600Ms) {
  is_saturated = true;
  choose_status = [](int /*node*/) { return 200; };
  ASSERT_TRUE(write_readings(2).ok());
  EXPECT_GE(client->get_standby_delay(), 600 * kMillisecond);
}

TEST_F(ReadingWriterTest, WatermarkNeverPassesAnUndeliveredReading) {
  choose_status = [this](int /*node*/) {
    return random() % 3 == 0 ? 503 : 200;
  };

  EXPECT_TRUE(write_readings(40000).ok());

  EXPECT_EQ(decided_count, 40000);
  EXPECT_THAT(undelivered_times, testing::IsEmpty());
  EXPECT_EQ(watermark, 40000);
}

TEST_F(ReadingWriterTest, UnresponsivePrimaryIsBypassed) {
  int unanswered_count = 0;
  choose_status = [&](int node) {
    unanswered_count += node;
    return node == 1 ? 0 : 200;
  };

  EXPECT_TRUE(write_readings(10).ok());

  EXPECT_GE(unanswered_count, 1);
  EXPECT_EQ(decided_count, 10);
}

TEST_F(ReadingWriterTest, AnOverloadedPrimaryIsLeftOnceItIsReplaced) {
  for (const bool is_evicted : {false, true}) {
    placement = {
        {"epoch", 2}, {"lp_primaries", {0, 1}}, {"lp_standbys", {1, 0}}};
    evicted_node.reset();
    ClusterClient overloaded_client(io_context,
                                    {.urls = {nodes.front().get_url()},
                                     .hedge_delay = kMinute,
                                     .standby_delay = kMinute});
    overloaded_client.start_routing({{"s0", 0}, {"s1", 1}});
    while (overloaded_client.find_primary("s1") == 0) io_context.run_one();
    retry_after = kSecond;
    std::vector<int> asked_nodes;
    choose_status = [&](int node) {
      asked_nodes.push_back(node);
      if (asked_nodes.size() == 1) return 503;
      placement.update({{"epoch", 3}, {"lp_primaries", {0, 0}}});
      if (is_evicted) evicted_node = 1;
      return 0;
    };

    const auto request = overloaded_client.send_to_primary(
        1, {.method = "POST", .target = "/v1/readings"}, [](const auto&) {});
    // The periodic refresh of the routing comes after 10 s.
    for (int step = 0; step < 80 && asked_nodes.size() < 3; ++step)
      io_context.run_for(std::chrono::milliseconds(100));

    EXPECT_EQ(asked_nodes, (std::vector{1, 1, 0})) << is_evicted;
  }
}

TEST_F(ReadingWriterTest, OverloadedPrimaryIsAskedAgainAfterRetryAfter) {
  ClusterClient unhedged_client(
      io_context, {.urls = {nodes.front().get_url(), nodes.back().get_url()},
                   .hedge_delay = kMinute,
                   .standby_delay = kMinute});
  writer.emplace(unhedged_client, "test", [this](const WriteResult& result) {
    decided_count += result.readings.size();
  });
  retry_after = kSecond;
  std::vector<int> asked_nodes;
  choose_status = [&](int node) {
    asked_nodes.push_back(node);
    return asked_nodes.size() == 1 ? 503 : 200;
  };
  const auto start_time = std::chrono::steady_clock::now();

  EXPECT_TRUE(write_readings(10).ok());

  EXPECT_EQ(decided_count, 10);
  EXPECT_EQ(asked_nodes, (std::vector{0, 0}));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time,
            std::chrono::seconds(1));
}

TEST_F(ReadingWriterTest, NodeThatRejectsTheTokenIsBypassed) {
  choose_status = [](int node) { return node == 1 ? 401 : 200; };

  EXPECT_TRUE(write_readings(10).ok());

  EXPECT_EQ(decided_count, 10);
}

TEST(HedgedFetchTest, OnlyAMajorityRejectsTheToken) {
  boost::asio::io_context io_context;
  std::map<int, std::string> urls;
  std::list<MockNode> nodes;
  for (const int status : {200, 401, 403, 503}) {
    nodes.emplace_back(io_context, [status](const auto& /*request*/) {
      return ClientResponse{status, "{}"};
    });
    urls[status] = nodes.back().get_url();
  }
  const std::jthread server([&] { io_context.run(); });
  const auto fetch_status = [](std::vector<std::string> candidates) {
    return fetch_with_hedging({.urls = std::move(candidates)}, "/")
        .body.status();
  };

  EXPECT_TRUE(fetch_status({urls[401], urls[403], urls[200]}).ok());
  EXPECT_TRUE(absl::IsUnavailable(fetch_status({urls[401], urls[503]})));
  const absl::Status rejection =
      fetch_status({urls[401], urls[403], urls[503]});
  EXPECT_FALSE(rejection.ok() || absl::IsUnavailable(rejection));
  io_context.stop();
}

TEST(ClusterClientTest, ReturnsToItsLoadBalancerIfNoNodeIsReachable) {
  constexpr int kNodeCount = 40;
  boost::asio::io_context io_context;
  json routing = {{"epoch", 1}};
  int blocked_count = 0;
  std::list<MockNode> nodes;
  for (int index = 0; index < kNodeCount; ++index) {
    nodes.emplace_back(io_context, [&](const auto& /*request*/) {
      ++blocked_count;
      return std::nullopt;
    });
    routing["nodes"].push_back({{"index", index},
                                {"url", nodes.back().get_url()},
                                {"state", "active"}});
    routing["lp_primaries"].push_back(index);
    routing["lp_standbys"].push_back((index + 1) % kNodeCount);
  }
  std::optional<int> earlier_blocked_count;
  const MockNode load_balancer(io_context, [&](const auto& request) {
    if (request.target() == "/v1/commit") earlier_blocked_count = blocked_count;
    return ClientResponse{200, routing.dump()};
  });
  ClusterClient client(io_context, {.urls = {load_balancer.get_url()}});
  client.start_routing({});
  while (client.find_lp_primary(0) == 0) io_context.run_one();

  const auto request = client.send_to_primary(client.find_lp_primary(0),
                                              {.target = "/v1/commit"},
                                              [](const auto& /*response*/) {});
  while (!earlier_blocked_count && blocked_count < 6) io_context.run_one();

  EXPECT_TRUE(earlier_blocked_count.has_value());
}

TEST(LateReadingTest, IsSentUntilItIsArchivedAndReportedOnce) {
  boost::asio::io_context io_context;
  std::vector<json> bodies;
  const MockNode node(io_context, [&](const auto& request) {
    const json& body = bodies.emplace_back(json::parse(request.body()));
    json refused = json::array();
    for (const json& reading : body["readings"]) {
      refused.push_back(
          {{"index", refused.size()},
           {"code", "too_late"},
           {"message", ""},
           {"archived", bodies.size() > 1 || reading["time"] == 2}});
    }
    return ClientResponse{
        422,
        json{{"accepted", 0}, {"duplicates", 0}, {"refused", refused}}.dump()};
  });
  ClusterClient client(io_context, {.urls = {node.get_url()},
                                    .hedge_delay = kMinute,
                                    .standby_delay = kMinute});
  std::vector<Time> refused_times;
  ReadingWriter writer(client, "test", [&](const WriteResult& result) {
    EXPECT_EQ(result.readings.size(), result.refusals.size());
    for (const WriteRefusal& refusal : result.refusals)
      refused_times.push_back(result.readings[refusal.index].reading.time);
  });
  for (const Time time : {1, 2})
    writer.add_reading({{.sensor = "s", .time = time}});
  writer.flush_readings(10);
  writer.flush_readings(20);

  while (!writer.is_idle()) io_context.run_one();

  EXPECT_THAT(refused_times, testing::ElementsAre(2, 1));
  ASSERT_EQ(bodies.size(), 3);
  EXPECT_EQ(bodies[1]["watermark"], 20);
}

TEST(LateReadingTest, ResendIsReportedOnceWhicheverResponsesListIt) {
  boost::asio::io_context io_context;
  int request_count = 0;
  const MockNode node(io_context, [&](const auto& /*request*/) {
    const bool is_retry = ++request_count > 1;
    json body = {{"accepted", 0}, {"duplicates", 0}};
    for (const int index : {0, 1}) {
      body["refused"].push_back({{"index", index},
                                 {"code", "too_late"},
                                 {"message", ""},
                                 {"archived", is_retry}});
      // A retry does not list a resend in a sealed segment.
      if (is_retry && index == 0) continue;
      body["resent"].push_back(
          {{"index", index}, {"time", 10 + index}, {"sequence", 0}});
    }
    return ClientResponse{422, body.dump()};
  });
  ClusterClient client(io_context, {.urls = {node.get_url()},
                                    .hedge_delay = kMinute,
                                    .standby_delay = kMinute});
  std::vector<Time> resend_times;
  ReadingWriter writer(client, "test", [&](const WriteResult& result) {
    for (const OutgoingReading& resend : result.resends)
      resend_times.push_back(resend.reading.time);
  });
  for (const Time time : {1, 2})
    writer.add_reading({{.sensor = "s", .time = time}});
  writer.flush_readings(std::nullopt);

  while (!writer.is_idle()) io_context.run_one();

  EXPECT_THAT(resend_times, testing::ElementsAre(10, 11));
}

TEST_F(ReadingWriterTest, SplitsRequestsThatAProxyRefusesAsTooLarge) {
  choose_status = [](int /*node*/) { return 200; };
  max_body_bytes = 10'000;

  EXPECT_TRUE(write_readings(2000).ok());

  EXPECT_EQ(decided_count, 2000);
  EXPECT_THAT(undelivered_times, testing::IsEmpty());
  EXPECT_EQ(watermark, 2000);
}

TEST_F(ReadingWriterTest, PermanentErrorStopsTheWriter) {
  choose_status = [](int /*node*/) { return 401; };

  EXPECT_FALSE(write_readings(10).ok());

  EXPECT_EQ(decided_count, 0);
}

}  // namespace
}  // namespace twinwarp
