#include "http/handshake_queue.h"

#include <gmock/gmock.h>

#include <boost/asio/write.hpp>
#include <vector>

namespace twinwarp {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::ElementsAre;

class HandshakeQueueTest : public testing::Test {
 protected:
  static constexpr std::size_t kMaxSocketCount = 3;

  // Returns the client's socket, after the server's has received `input`.
  tcp::socket connect_client(const std::string& input) {
    tcp::socket client(io_context_);
    client.connect(acceptor_.local_endpoint());
    tcp::socket server = acceptor_.accept();
    if (!input.empty()) {
      asio::write(client, asio::buffer(input));
      server.wait(tcp::socket::wait_read);
    }
    queue_.add_socket(std::move(server));
    return client;
  }

  void run_until_socket_count(std::size_t socket_count) {
    while (queue_.get_socket_count() > socket_count) io_context_.run_one();
  }

  // Each handshake has one later step.
  void start_handshake(const tcp::socket& /*socket*/,
                       std::string_view input_view) {
    const std::string input(input_view);
    steps_.push_back("start " + input);
    HandshakePacer::Executor{&pacer_}.execute(
        [this, input] { steps_.push_back("finish " + input); });
  }

  asio::io_context io_context_;
  tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  HandshakePacer& pacer_ = asio::use_service<HandshakePacer>(io_context_);
  HandshakeQueue queue_{
      pacer_, kMaxSocketCount,
      std::bind_front(&HandshakeQueueTest::start_handshake, this)};
  std::vector<std::string> steps_;
};

TEST_F(HandshakeQueueTest, FinishesTheNewestHandshakeBeforeItStartsAnother) {
  const tcp::socket older = connect_client("a");
  const tcp::socket newer = connect_client("b");

  io_context_.run();

  EXPECT_THAT(steps_,
              ElementsAre("start b", "finish b", "start a", "finish a"));
}

TEST_F(HandshakeQueueTest, SilentClientDelaysNoOther) {
  const tcp::socket older = connect_client("a");
  const tcp::socket silent = connect_client("");

  run_until_socket_count(1);

  EXPECT_EQ(steps_.at(0), "start a");
}

TEST_F(HandshakeQueueTest, DropsASocketThatItsClientHasClosed) {
  connect_client("a").close();

  run_until_socket_count(0);

  EXPECT_THAT(steps_, ElementsAre());
}

TEST_F(HandshakeQueueTest, ClosesTheOldestSocketBeyondItsLimit) {
  std::vector<tcp::socket> clients;
  for (std::size_t index = 0; index <= kMaxSocketCount; ++index)
    clients.push_back(connect_client(""));

  EXPECT_EQ(queue_.get_socket_count(), kMaxSocketCount);
  std::array<char, 1> buffer{};
  boost::system::error_code error;
  clients.front().read_some(asio::buffer(buffer), error);
  EXPECT_EQ(error, asio::error::eof);
}

}  // namespace
}  // namespace twinwarp
