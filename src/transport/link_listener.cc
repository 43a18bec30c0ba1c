#include "transport/link_listener.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

namespace twinwarp {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr std::chrono::milliseconds kAcceptRetryDelay(50);

absl::Status validate_hello(const pb::LinkHello& hello,
                            const TcpNetworkOptions& options) {
  if (hello.format_version() != options.format_version) {
    return absl::FailedPreconditionError(fmt::format(
        "unknown wire format_version={}; node {} supports version {}",
        hello.format_version(), options.index, options.format_version));
  }
  if (hello.token().size() != options.token.size() ||
      CRYPTO_memcmp(hello.token().data(), options.token.data(),
                    options.token.size()) != 0) {
    return absl::PermissionDeniedError("the cluster token differs");
  }
  if (hello.receiver() != options.index) {
    return absl::FailedPreconditionError(
        fmt::format("this address belongs to node {}, not to node {}",
                    options.index, hello.receiver()));
  }
  if (hello.lane() >= kLaneCount) {
    return absl::InvalidArgumentError(
        fmt::format("unknown lane={}", hello.lane()));
  }
  return absl::OkStatus();
}

}  // namespace

LinkListener::LinkListener(LinkContext& context, HelloCallback on_hello)
    : context_(context),
      on_hello_(std::move(on_hello)),
      acceptor_(context.io_context),
      retry_timer_(context.io_context) {}

LinkListener::~LinkListener() {
  for (const IncomingLink& link : links_) link.connection->close();
}

absl::Status LinkListener::listen(const HostPort& address) {
  try {
    // This constructor sets SO_REUSEADDR, binds and listens.
    acceptor_ = asio::ip::tcp::acceptor(
        context_.io_context,
        {asio::ip::make_address(address.host), address.port});
  } catch (const boost::system::system_error& error) {
    return absl::FailedPreconditionError(fmt::format("cannot listen on {}: {}",
                                                     format_host_port(address),
                                                     error.code().message()));
  }
  accept_connections();
  return absl::OkStatus();
}

void LinkListener::accept_connections() {
  acceptor_.async_accept(
      [this, listener = weak_from_this()](const error_code& error,
                                          Connection::Socket socket) {
        if (listener.expired()) return;
        if (!error) {
          add_link(std::move(socket));
          return accept_connections();
        }
        // Without a free file descriptor, accept fails again at once.
        retry_timer_.expires_after(kAcceptRetryDelay);
        retry_timer_.async_wait([this, listener](const error_code&) {
          if (!listener.expired()) accept_connections();
        });
      });
}

void LinkListener::add_link(Connection::Socket socket) {
  const auto link = links_.emplace(links_.end());
  link->connection = std::make_shared<Connection>(
      std::move(socket), context_.get_tls_context(), context_.queued_byte_total,
      Connection::Callbacks{
          .on_frame =
              [this, link](std::string_view frame) {
                handle_frame(link, frame);
              },
          .on_failure = [this,
                         link](const std::string&) { remove_link(link); }});
  link->connection->start_as_server();
}

void LinkListener::remove_link(LinkIterator link) {
  if (link->state == IncomingLink::State::kOpen) {
    newest_links_[{link->sender, link->lane}].link.reset();
  }
  link->connection->close();
  links_.erase(link);
}

// The sender closes the connection after a refusal or a confirmed close, so
// that a reset cannot overtake the reply.
void LinkListener::handle_frame(LinkIterator link, std::string_view frame) {
  switch (link->state) {
    case IncomingLink::State::kAwaitingHello:
      if (const absl::Status status = accept_hello(link, frame); !status.ok()) {
        link->state = IncomingLink::State::kRefused;
        link->connection->send_frame(kRefusalTag,
                                     std::string(status.message()));
      }
      return;
    case IncomingLink::State::kOpen:
      if (frame.starts_with(kMessageTag)) {
        context_.handler->handle_message(link->sender, link->lane,
                                         frame.substr(kMessageTag.size()));
      } else if (frame == kCloseTag) {
        link->connection->send_frame(kCloseTag);
      } else {
        remove_link(link);
      }
      return;
    case IncomingLink::State::kRefused:
      return;
  }
}

absl::Status LinkListener::accept_hello(LinkIterator link,
                                        std::string_view frame) {
  pb::LinkHello hello;
  if (!hello.ParseFromArray(frame.data(), static_cast<int>(frame.size()))) {
    return absl::InvalidArgumentError("the first frame is not a hello");
  }
  TWINWARP_RETURN_IF_ERROR(validate_hello(hello, context_.options));
  link->sender = hello.sender();
  link->lane = static_cast<Lane>(hello.lane());
  NewestLink& newest = newest_links_[{link->sender, link->lane}];
  if (hello.session() == newest.session && hello.sequence() < newest.sequence) {
    return absl::AbortedError("a newer connection supersedes this one");
  }
  if (newest.link) remove_link(*newest.link);
  newest = {hello.session(), hello.sequence(), link};
  link->state = IncomingLink::State::kOpen;
  link->connection->clear_timeout();
  link->connection->set_frame_limit(Connection::kMaxFrameBytes);
  link->connection->send_frame(kWelcomeTag);
  on_hello_(hello);
  return absl::OkStatus();
}

}  // namespace twinwarp
