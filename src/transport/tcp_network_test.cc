#include "transport/tcp_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>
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

  // Opens a connection to node 1 as node 0, and sends a hello and `message`.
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
    write_frame(socket, "M" + message);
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
  const std::vector<std::function<void()>> mistakes = {
      [&] { options.token = "other"; }, [&] { options.format_version = 2; },
      [&] { options.addresses[2] = options.addresses[1]; }};
  for (std::size_t index = 0; index < mistakes.size(); ++index) {
    options = valid;
    mistakes[index]();
    nodes[0].network.reset();
    start_node(0).network->send_message(index == 2 ? 2 : 1, Lane::kLive, "x");
    run_until([&] { return nodes[0].failed_peers.size() > index; });
  }
  EXPECT_THAT(receiver.live_messages, IsEmpty());
}

TEST_F(TcpNetworkTest, ClosesIdleConnectionsWithoutLoss) {
  options.idle_timeout = 200 * kMicrosecond;
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  std::vector<std::string> expected;
  for (int index = 0; index < 200; ++index) {
    expected.push_back(std::to_string(index));
    sender.network->send_message(1, Lane::kLive, expected.back());
    // The next message is sent while the close is unconfirmed.
    run_until([&] { return sender.network->get_connection_count() == 0; });
  }
  run_until([&] { return receiver.network->get_connection_count() == 0; });
  EXPECT_EQ(receiver.live_messages, expected);
  EXPECT_THAT(sender.failed_peers, IsEmpty());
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
  write_frame(first, "Mstale");
  auto second = connect_with_sequence(2, "second");
  run_until([&] { return second.available() > 0; });
  write_frame(third, "Mlast");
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
  original.network->send_message(2, Lane::kLive, "reply");
  run_until([&] { return !added.live_messages.empty(); });
  EXPECT_THAT(added.live_messages, ElementsAre("reply"));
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
