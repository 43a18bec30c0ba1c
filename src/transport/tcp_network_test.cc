#include "transport/tcp_network.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <map>
#include <random>

#include "transport/connection.h"
#include "transport/port_reservation.h"
#include "transport/transport.pb.h"

namespace twinwarp {
namespace {

namespace asio = boost::asio;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct TestNode : NetworkHandler {
  void handle_message(NodeIndex sender, Lane lane,
                      std::string_view message) override {
    last_sender = sender;
    messages[static_cast<std::size_t>(lane)].emplace_back(message);
  }
  void handle_link_failure(NodeIndex peer, Lane) override {
    failed_peers.push_back(peer);
  }

  std::unique_ptr<TcpNetwork> network;
  NodeIndex last_sender = 0;
  std::array<std::vector<std::string>, kLaneCount> messages;
  std::vector<std::string>& live_messages = messages[0];
  std::vector<NodeIndex> failed_peers;
};

class TcpNetworkTest : public testing::Test {
 protected:
  TcpNetworkTest() {
    for (int index = 0; index < 3; ++index) {
      ports.push_back(PortReservation::reserve_free_port().value());
      options.addresses.push_back(
          format_host_port({"127.0.0.1", ports.back().get_port()}));
    }
    options.token = "token";
  }

  TestNode& start_node(NodeIndex index) {
    options.index = index;
    nodes[index].network = TcpNetwork::create(io_context, options).value();
    nodes[index].network->set_handler(nodes[index]);
    return nodes[index];
  }

  void run_until(const std::function<bool()>& condition) {
    const auto deadline =
        std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!condition()) {
      ASSERT_GT(io_context.run_one_until(deadline), 0);
    }
  }

  // Opens a connection to node 1 as node 0, and sends a hello and any
  // `message`.
  asio::ip::tcp::socket connect_with_sequence(std::uint64_t sequence,
                                              const std::string& message) {
    pb::LinkHello hello;
    hello.set_format_version(options.format_version);
    hello.set_token(options.token);
    hello.set_receiver(1);
    hello.set_session(7);
    hello.set_sequence(sequence);
    asio::ip::tcp::socket socket(io_context);
    socket.connect({asio::ip::address_v4::loopback(), ports[1].get_port()});
    write_frame(socket, hello.SerializeAsString());
    if (!message.empty()) write_frame(socket, message);
    return socket;
  }

  static void write_frame(asio::ip::tcp::socket& socket,
                          const std::string& frame) {
    std::string length(4, '\0');
    length[0] = static_cast<char>(frame.size());
    boost::system::error_code ignored;
    asio::write(socket, asio::buffer(length + frame), ignored);
  }

  asio::io_context io_context;
  std::vector<PortReservation> ports;
  TcpNetworkOptions options;
  std::array<TestNode, 3> nodes;
};

TEST_F(TcpNetworkTest, DeliversMessagesOfAllSizesInOrderOnEachLane) {
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  std::mt19937 random(1);
  std::array<std::vector<std::string>, kLaneCount> expected;
  for (int index = 0; index < 600; ++index) {
    const std::size_t lane = random() % kLaneCount;
    expected[lane].emplace_back(random() % (std::size_t{1} << random() % 22),
                                static_cast<char>(index));
    sender.network->send_message(1, static_cast<Lane>(lane),
                                 expected[lane].back());
    if (random() % 4 == 0) io_context.poll();
  }
  run_until([&] {
    return std::equal(
        expected.begin(), expected.end(), receiver.messages.begin(),
        [](auto& left, auto& right) { return left.size() == right.size(); });
  });
  EXPECT_TRUE(receiver.messages == expected);
  EXPECT_THAT(sender.failed_peers, IsEmpty());
}

class ReplacedDiskTest : public TcpNetworkTest {
 protected:
  // Node 0 knows that node 1's disk 0 was replaced at node 1's address.
  ReplacedDiskTest() {
    pb::DiskOwnerTable table;
    table.set_epoch(1);
    pb::DiskOwner& owner = *table.add_owners();
    owner.set_index(1);
    owner.set_address(options.addresses[1]);
    owner.add_replaced_disk_ids(0);
    start_node(0).network->get_disk_owners().adopt_table(table);
  }

  // Starts node 1 with disk 0 and `options`, beside its replacement.
  void expect_former_machine_refused() {
    nodes[1].network->get_disk_owners().set_local_disk(0, 7);
    TestNode& former = nodes[2];
    former.network = TcpNetwork::create(io_context, options).value();
    former.network->set_handler(former);
    former.network->send_message(0, Lane::kLive, "former");
    run_until([&] {
      return !nodes[0].live_messages.empty() ||
             former.network->get_disk_owners().find_replacement(1, 0) !=
                 nullptr;
    });
    nodes[1].network->send_message(0, Lane::kLive, "replacement");
    run_until([&] { return !nodes[0].live_messages.empty(); });
    EXPECT_THAT(nodes[0].live_messages, ElementsAre("replacement"));
  }
};

TEST_F(ReplacedDiskTest, IsRefusedAtAnotherAddress) {
  start_node(1);
  options.addresses[1] = options.addresses[2];
  expect_former_machine_refused();
}

TEST_F(ReplacedDiskTest, IsRefusedIfItsAddressLeadsToTheReplacement) {
  start_node(1);
  options.listen_host = "127.0.0.2";
  expect_former_machine_refused();
}

TEST_F(ReplacedDiskTest, IsAcceptedInTheMachineThatHasTheAddress) {
  start_node(1).network->send_message(0, Lane::kLive, "old disk");
  run_until([&] { return !nodes[0].live_messages.empty(); });
  EXPECT_THAT(nodes[1].failed_peers, IsEmpty());
}

TEST_F(ReplacedDiskTest, ClosesItsLinksToANodeThatDoesNotKnowIt) {
  TestNode& peer = start_node(2);
  options.addresses[1] = format_host_port({"localhost", ports[1].get_port()});
  TestNode& former = start_node(1);
  former.network->get_disk_owners().adopt_table(
      nodes[0].network->get_disk_owners().get_table());
  peer.network->send_message(1, Lane::kLive, "join");
  run_until([&] {
    return !former.live_messages.empty() || !peer.failed_peers.empty();
  });
  EXPECT_THAT(former.live_messages, IsEmpty());
}

TEST_F(TcpNetworkTest, AnEmptyNodeLearnsALargeTableFromAnyConnection) {
  constexpr std::uint64_t kClusterId = 9;
  pb::DiskOwnerTable table;
  table.set_cluster_id(kClusterId);
  table.set_epoch(1);
  for (NodeIndex index = 0; index < 1000; ++index) {
    pb::DiskOwner& owner = *table.add_owners();
    owner.set_index(index);
    owner.add_replaced_disk_ids(5);
  }
  DiskOwners& informed = start_node(0).network->get_disk_owners();
  informed.set_local_disk(kClusterId, 0);
  informed.adopt_table(table);
  TestNode& empty = start_node(2);
  empty.network->send_message(0, Lane::kLive, "genesis");
  run_until([&] {
    return !nodes[0].live_messages.empty() || !empty.failed_peers.empty();
  });
  empty.network->get_disk_owners().set_local_disk(kClusterId, 7);
  EXPECT_NE(empty.network->get_disk_owners().find_replacement(999, 5), nullptr);
}

TEST_F(TcpNetworkTest, PrefersANewDiskToTheMemberThatItWillReplace) {
  std::chrono::steady_clock::time_point now;
  options.get_successor_time = [&now] { return now; };
  TestNode& receiver = start_node(0);
  receiver.network->get_disk_owners().set_member_disk(1, 0);
  TestNode& former = start_node(1);
  options.addresses[1] = options.addresses[2];
  TestNode& successor = nodes[2];
  successor.network = TcpNetwork::create(io_context, options).value();
  successor.network->set_handler(successor);
  successor.network->get_disk_owners().set_local_disk(0, 7);
  successor.network->send_message(0, Lane::kLive, "successor");
  run_until([&] { return !receiver.live_messages.empty(); });
  now += std::chrono::seconds(1);
  former.network->send_message(0, Lane::kLive, "former");
  run_until([&] {
    return receiver.live_messages.size() > 1 || !former.failed_peers.empty();
  });
  EXPECT_THAT(receiver.live_messages, ElementsAre("successor"));
}

TEST_F(TcpNetworkTest, BothEndsRetransmitWellWithinTheSilenceTimeout) {
  start_node(1);
  start_node(0).network->send_message(1, Lane::kLive, "message");
  run_until([&] { return !nodes[1].live_messages.empty(); });
  std::vector<int> timeouts_us;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    int timeout_us = 0;
    socklen_t size = sizeof(timeout_us);
    if (getsockopt(descriptor, IPPROTO_TCP, kTcpRtoMinUsOption, &timeout_us,
                   &size) == 0) {
      timeouts_us.push_back(timeout_us);
    }
  }
  if (timeouts_us.empty()) GTEST_SKIP() << "the kernel lacks TCP_RTO_MIN_US";
  EXPECT_THAT(timeouts_us, testing::Contains(testing::Le(30'000)).Times(2));
}

TEST_F(TcpNetworkTest, DeliversToItselfOutsideTheCall) {
  TestNode& node = start_node(2);
  node.network->send_message(2, Lane::kLive, "self");
  EXPECT_THAT(node.live_messages, IsEmpty());
  io_context.poll();
  EXPECT_THAT(node.live_messages, ElementsAre("self"));
  EXPECT_EQ(node.last_sender, 2);
}

TEST_F(TcpNetworkTest, ReportsRefusalAndResetThenReconnects) {
  TestNode& sender = start_node(0);
  sender.network->send_message(1, Lane::kLive, "refused");
  run_until([&] { return sender.failed_peers.size() == 1; });

  TestNode& receiver = start_node(1);
  sender.network->send_message(1, Lane::kLive, "delivered");
  run_until([&] { return !receiver.live_messages.empty(); });
  receiver.network.reset();
  run_until([&] { return sender.failed_peers.size() == 2; });
  EXPECT_THAT(receiver.live_messages, ElementsAre("delivered"));
}

TEST_F(TcpNetworkTest, RefusesAnotherTokenVersionOrIndex) {
  const TcpNetworkOptions valid = options;
  TestNode& receiver = start_node(1);
  const std::vector<std::function<void()>> misconfigurations = {
      [&] { options.token = "other"; }, [&] { options.format_version = 2; },
      [&] { options.model_version = 2; },
      [&] { options.addresses[2] = options.addresses[1]; }};
  for (std::size_t index = 0; index < misconfigurations.size(); ++index) {
    options = valid;
    misconfigurations[index]();
    nodes[0].network.reset();
    start_node(0).network->send_message(index == 3 ? 2 : 1, Lane::kLive, "x");
    run_until([&] { return nodes[0].failed_peers.size() > index; });
  }
  EXPECT_THAT(receiver.live_messages, IsEmpty());
}

TEST_F(TcpNetworkTest, BothEndsShareOneConnectionInEitherConnectOrder) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    for (TestNode& node : nodes) {
      node.network.reset();
      node.live_messages.clear();
    }
    start_node(0);
    start_node(1);
    std::array<std::vector<std::string>, 2> expected;
    for (int step = 0; step < 30; ++step) {
      const NodeIndex receiver = random() % 2;
      expected[receiver].push_back(std::to_string(step));
      nodes[1 - receiver].network->send_message(receiver, Lane::kLive,
                                                expected[receiver].back());
      for (auto count = random() % 6; count > 0; --count) io_context.poll_one();
    }
    run_until([&] {
      return nodes[0].live_messages.size() + nodes[1].live_messages.size() ==
             30;
    });
    for (const NodeIndex node : {0, 1}) {
      ASSERT_EQ(nodes[node].live_messages, expected[node]);
      ASSERT_THAT(nodes[node].failed_peers, IsEmpty());
      ASSERT_EQ(nodes[node].network->get_connection_count(), 1);
    }
  }
}

TEST_F(TcpNetworkTest, EachGapFollowsAResetOrAReportedFailure) {
  start_node(0);
  start_node(1);
  std::mt19937 random(2);
  // A message is (period, number); resets and failures begin a new period.
  std::array<std::size_t, 2> reset_counts{};
  std::array<std::map<std::size_t, int>, 2> sent_counts;
  const auto get_period = [&](NodeIndex node) {
    return reset_counts[node] + nodes[node].failed_peers.size();
  };
  const auto send_next = [&](NodeIndex node) {
    const std::size_t period = get_period(node);
    std::string text =
        fmt::format("{:06} {}", period, sent_counts[node][period]++);
    nodes[node].network->send_message(1 - node, Lane::kLive, text);
    return text;
  };
  for (int step = 0; step < 20000; ++step) {
    const NodeIndex node = random() % 2;
    if (random() % 40 == 0) {
      nodes[node].network->reset_link(1 - node);
      ++reset_counts[node];
    }
    send_next(node);
    for (auto count = random() % 4; count > 0; --count) io_context.poll_one();
  }
  for (const NodeIndex node : {0, 1}) {
    const std::vector<std::string>& received = nodes[1 - node].live_messages;
    for (bool has_arrived = false; !has_arrived;) {
      const std::size_t period = get_period(node);
      const std::string last = send_next(node);
      run_until([&] {
        has_arrived = !received.empty() && received.back() == last;
        return has_arrived || get_period(node) != period;
      });
    }
    std::pair<int, int> previous = {-1, 0};
    for (const std::string& text : received) {
      const std::pair current = {std::stoi(text), std::stoi(text.substr(7))};
      ASSERT_GT(current, previous);
      ASSERT_EQ(current.second,
                current.first == previous.first ? previous.second + 1 : 0);
      previous = current;
    }
  }
}

TEST_F(TcpNetworkTest, OverflowFailsOnlyTheLongestQueue) {
  options.queue_limit_bytes = 10000;
  TestNode& sender = start_node(0);
  TestNode& overflowed = start_node(1);
  TestNode& unaffected = start_node(2);
  sender.network->send_message(2, Lane::kLive, "small");
  for (int index = 0; index < 100; ++index) {
    sender.network->send_message(1, Lane::kLive, std::string(1000, 'x'));
  }
  EXPECT_EQ(sender.network->get_queued_bytes(1, Lane::kLive), 0);
  EXPECT_THAT(sender.failed_peers, IsEmpty());
  run_until([&] { return !unaffected.live_messages.empty(); });
  EXPECT_THAT(sender.failed_peers, ElementsAre(1));
  EXPECT_THAT(overflowed.live_messages, IsEmpty());
}

TEST_F(TcpNetworkTest, ResetDropsTheQueueSilently) {
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  sender.network->send_message(1, Lane::kLive, "dropped");
  sender.network->reset_link(1);
  sender.network->send_message(1, Lane::kLive, "delivered");
  run_until([&] { return !receiver.live_messages.empty(); });
  EXPECT_THAT(receiver.live_messages, ElementsAre("delivered"));
  EXPECT_THAT(sender.failed_peers, IsEmpty());
}

TEST_F(TcpNetworkTest, NewerConnectionSupersedesOlderInEitherArrivalOrder) {
  TestNode& receiver = start_node(1);
  auto first = connect_with_sequence(1, "first");
  run_until([&] { return receiver.live_messages.size() == 1; });
  auto third = connect_with_sequence(3, "third");
  run_until([&] { return receiver.live_messages.size() == 2; });
  write_frame(first, "stale");
  auto second = connect_with_sequence(2, "");
  run_until([&] { return second.available() > 0; });
  write_frame(second, "refused");
  write_frame(third, "last");
  run_until([&] { return receiver.live_messages.size() == 3; });
  EXPECT_THAT(receiver.live_messages, ElementsAre("first", "third", "last"));
}

TEST_F(TcpNetworkTest, LearnsTheAddressOfAnUnlistedNodeFromItsHello) {
  TestNode& added = start_node(2);
  options.addresses.pop_back();
  TestNode& original = start_node(0);
  original.network->send_message(2, Lane::kLive, "lost");
  added.network->send_message(0, Lane::kLive, "request");
  run_until([&] { return !original.live_messages.empty(); });
  original.network->send_message(2, Lane::kBulk, "reply");
  run_until([&] { return !added.messages[1].empty(); });
  EXPECT_THAT(added.messages[1], ElementsAre("reply"));
  EXPECT_THAT(original.failed_peers, ElementsAre(2));
}

TEST_F(TcpNetworkTest, NamesAPortThatIsInUse) {
  start_node(0);
  EXPECT_THAT(
      std::string(TcpNetwork::create(io_context, options).status().message()),
      HasSubstr("cannot listen on " + options.addresses[0]));
}

TEST(AddressTest, ParsesAndFormatsHostAndPort) {
  for (const char* text : {"twin-1.example:7400", "[::1]:1", "127.0.0.1:80"}) {
    EXPECT_EQ(format_host_port(parse_host_port(text).value()), text);
  }
  for (const char* text :
       {"", "host", "host:", ":1", "host:0", "host:65536", "::1:2", "a:1x"}) {
    EXPECT_FALSE(parse_host_port(text).ok()) << text;
  }
}

}  // namespace
}  // namespace twinwarp
