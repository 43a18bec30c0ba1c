#include "http/http_server.h"

#include <gmock/gmock.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "client/http_client.h"
#include "http/limits.h"

namespace twinwarp {
namespace {

namespace asio = boost::asio;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::size_t kBodyLimit = 1000;

// Returns "b" once, and then `last`.
ChunkSource create_chunk_source(absl::StatusOr<std::string> last) {
  return [last, is_first = true](const Callback<std::string>& done) mutable {
    done(std::exchange(is_first, false) ? "b" : last);
  };
}

// Echoes the request body, except on the paths below.
class HttpServerTest : public testing::Test, public RequestDispatcher {
 protected:
  void SetUp() override {
    ASSERT_TRUE(server_.start_listening("127.0.0.1", 0, true).ok());
    port_ = server_.get_port();
    thread_ = std::thread([this] { io_context_.run(); });
  }

  void TearDown() override {
    io_context_.stop();
    thread_.join();
  }

  std::variant<RequestPolicy, HttpResponse> validate_headers(
      HttpRequest& /*request*/) override {
    return RequestPolicy{kBodyLimit};
  }

  void dispatch_request(HttpRequest& request,
                        std::function<void(HttpResponse)> deliver) override {
    if (request.path == "/until-cancelled" && !request.is_cancelled()) {
      return asio::post(io_context_, [this, request, deliver]() mutable {
        dispatch_request(request, deliver);
      });
    }
    const Responder responder(std::move(deliver));
    if (request.path == "/dropped") return;
    HttpResponse response{.body = request.body};
    if (request.path == "/stream") {
      response = {.body = "a", .chunk_source = create_chunk_source("")};
    } else if (request.path == "/endless") {
      response.body = "a";
      response.chunk_source = [this](Callback<std::string> done) {
        pending_chunk_ = std::move(done);
      };
    } else if (request.path == "/reserved") {
      response.body.assign(1 << 20, ' ');
      response.chunk_source =
          [this, is_first = true](const Callback<std::string>& done) mutable {
            done(std::exchange(is_first, false)
                     ? std::to_string(server_.get_body_bytes())
                     : "");
          };
    } else if (request.path == "/proxied") {
      response = {.content_type = "text/plain; end-marker=true", .body = "a{"};
    } else if (request.path == "/cancelled") {
      response.body = request.is_cancelled() ? "true" : "false";
    } else if (request.path == "/aborted") {
      response.chunk_source = create_chunk_source(absl::UnavailableError("x"));
    }
    responder.send_response(std::move(response));
  }

  HttpClient create_client() const {
    return HttpClient({.url = "http://127.0.0.1:" + std::to_string(port_)});
  }

  // Sends `text` and returns all that arrives until the connection closes.
  std::string exchange_text(
      const std::string& text,
      boost::system::error_code* last_error = nullptr) const {
    asio::io_context client_context;
    asio::ip::tcp::socket socket(client_context);
    socket.connect({asio::ip::address_v4::loopback(), port_});
    asio::write(socket, asio::buffer(text));
    // Fails if the server's reset has arrived already. The read reports that.
    boost::system::error_code ignored;
    socket.shutdown(asio::ip::tcp::socket::shutdown_send, ignored);
    std::string response;
    boost::system::error_code end_of_stream;
    asio::read(socket, asio::dynamic_buffer(response), end_of_stream);
    if (last_error != nullptr) *last_error = end_of_stream;
    return response;
  }

 private:
  asio::io_context io_context_;
  HttpServer server_{io_context_, *this};
  std::uint16_t port_ = 0;
  std::thread thread_;
  Callback<std::string> pending_chunk_;
};

TEST_F(HttpServerTest, AnswersPipelinedRequestsInOrder) {
  const std::string response = exchange_text(
      "POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst"
      "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
      "3\r\nsec\r\n3\r\nond\r\n0\r\n\r\n");

  EXPECT_THAT(response, HasSubstr("firstHTTP/1.1 200"));
  EXPECT_THAT(response, EndsWith("\r\n\r\nsecond"));
}

TEST_F(HttpServerTest, RefusesOversizedBodyBeforeItIsSent) {
  EXPECT_THAT(exchange_text("POST / HTTP/1.1\r\nExpect: 100-continue\r\n"
                            "Content-Length: 1001\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, RefusesOversizedChunkedBody) {
  EXPECT_THAT(exchange_text("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"
                            "\r\nffffffff\r\n" +
                            std::string(kBodyLimit + 1, 'x')),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, ClientThatSendsOversizedBodyReceivesTheRefusal) {
  HttpClient client = create_client();

  EXPECT_EQ(client.send_request("POST", "/", std::string(8 << 20, 'x'))->status,
            413);
  EXPECT_EQ(client.send_request("POST", "/", "next")->body, "next");
}

TEST_F(HttpServerTest, RefusesOversizedHeaderAndMalformedRequest) {
  EXPECT_THAT(exchange_text("GET / HTTP/1.1\r\nA: " +
                            std::string(2 * kMaxHeaderBytes, 'x') + "\r\n\r\n"),
              StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(exchange_text("hello\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, StreamReleasesTheQuotaOfItsFirstChunk) {
  const std::string body =
      create_client().send_request("GET", "/reserved")->body;

  EXPECT_EQ(body.substr(1 << 20), "0");
}

TEST_F(HttpServerTest, OmitsTheBodyForHead) {
  EXPECT_THAT(exchange_text("HEAD /stream HTTP/1.1\r\n\r\n"),
              EndsWith("chunked\r\n\r\n"));
}

TEST_F(HttpServerTest, DroppedResponderAnswers503) {
  EXPECT_EQ(create_client().send_request("GET", "/dropped")->status, 503);
}

TEST_F(HttpServerTest, RequestIsCancelledOnceItsClientCloses) {
  EXPECT_EQ(create_client().send_request("GET", "/cancelled")->body, "false");
  EXPECT_THAT(exchange_text("GET /until-cancelled HTTP/1.1\r\n\r\n"),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, ClientDetectsAnAbortedStream) {
  HttpClient client = create_client();

  EXPECT_EQ(client.send_request("GET", "/stream")->body, "ab");
  EXPECT_TRUE(absl::IsUnavailable(client.stream_body(
      "/aborted", [](std::string_view) { return absl::OkStatus(); })));
}

TEST_F(HttpServerTest, ClientReceivesAChunkBeforeTheNextOneExists) {
  EXPECT_TRUE(absl::IsCancelled(
      create_client().stream_body("/endless", [](std::string_view piece) {
        return piece == "a" ? absl::CancelledError() : absl::OkStatus();
      })));
}

TEST_F(HttpServerTest, ClientRequiresAndRemovesTheEndMarker) {
  std::string body;
  const auto append_piece = [&](std::string_view piece) {
    body += piece;
    return absl::OkStatus();
  };

  EXPECT_THAT(exchange_text("GET /stream HTTP/1.0\r\n"
                            "Accept: */*; end-marker=true\r\n\r\n"),
              EndsWith("\r\n\r\nab{\"end\":true}\n"));
  EXPECT_TRUE(create_client().stream_body("/stream", append_piece).ok());
  EXPECT_EQ(body, "ab");
  EXPECT_TRUE(absl::IsUnavailable(
      create_client().stream_body("/proxied", append_piece)));
}

TEST_F(HttpServerTest, AbortedStreamWithoutChunksResetsItsConnection) {
  boost::system::error_code error;

  exchange_text("GET /stream HTTP/1.0\r\n\r\n", &error);
  EXPECT_EQ(error, asio::error::eof);
  exchange_text("GET /aborted HTTP/1.0\r\n\r\n", &error);
  EXPECT_EQ(error, asio::error::connection_reset);
}

TEST_F(HttpServerTest, EventSourceGetsAnEmptyStreamInsteadOf503) {
  const std::string rest =
      " /dropped HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n";

  EXPECT_THAT(
      exchange_text("GET" + rest),
      testing::AllOf(StartsWith("HTTP/1.1 200"), EndsWith("retry: 500\n\n")));
  EXPECT_THAT(exchange_text("POST" + rest), StartsWith("HTTP/1.1 503"));
}

}  // namespace
}  // namespace twinwarp
