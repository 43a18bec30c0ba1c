#include "transport/outgoing_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "transport/transport.pb.h"

namespace twinwarp {
namespace {

constexpr Duration kMinBackoff = 5 * kMillisecond;
constexpr Duration kMaxBackoff = 200 * kMillisecond;
constexpr Duration kCloseTimeout = 3 * kSecond;

}  // namespace

OutgoingLink::OutgoingLink(LinkContext& context, NodeIndex peer, Lane lane,
                           const std::vector<HostPort>& addresses)
    : context_(context),
      peer_(peer),
      lane_(lane),
      addresses_(addresses),
      backoff_timer_(context.io_context) {}

OutgoingLink::~OutgoingLink() { reset(); }

void OutgoingLink::send_message(std::string_view message) {
  if (is_failure_pending_) return;
  if (addresses_.empty()) return fail("the node's address is unknown");
  if (!connection_) create_connection();
  connection_->send_frame(kMessageTag, message);
  is_recently_used_ = true;
}

void OutgoingLink::create_connection() {
  connection_ = std::make_shared<Connection>(
      Connection::Socket(context_.io_context), context_.get_tls_context(),
      context_.queued_byte_total,
      Connection::Callbacks{
          .on_frame = [this](std::string_view frame) { handle_reply(frame); },
          .on_failure = [this](const std::string& cause) { fail(cause); }});
  const TcpNetworkOptions& options = context_.options;
  pb::LinkHello hello;
  hello.set_format_version(options.format_version);
  hello.set_token(options.token);
  hello.set_sender(options.index);
  hello.set_receiver(peer_);
  hello.set_lane(static_cast<std::uint32_t>(lane_));
  hello.set_session(context_.session);
  hello.set_sequence(context_.next_sequence++);
  hello.set_address(options.addresses[options.index]);
  connection_->send_frame(hello.SerializeAsString());
  is_connect_pending_ = true;
  schedule_connect();
}

void OutgoingLink::schedule_connect() {
  if (!is_connect_pending_ || closing_connection_) return;
  backoff_timer_.expires_after(std::chrono::nanoseconds(backoff_));
  backoff_timer_.async_wait(
      [this, link = weak_from_this()](const boost::system::error_code& error) {
        if (error || link.expired() || !is_connect_pending_) return;
        is_connect_pending_ = false;
        connection_->start_as_client(
            addresses_[address_index_ % addresses_.size()]);
      });
}

void OutgoingLink::handle_reply(std::string_view frame) {
  if (frame == kWelcomeTag && connection_) {
    connection_->clear_timeout();
    is_established_ = true;
    backoff_ = 0;
    logged_cause_.clear();
  } else if (frame == kCloseTag && closing_connection_) {
    std::exchange(closing_connection_, nullptr)->close();
    schedule_connect();
  } else if (frame.starts_with(kRefusalTag)) {
    fail(fmt::format("refused: {}", frame.substr(kRefusalTag.size())));
  } else {
    fail("the peer is not a twinwarp node");
  }
}

void OutgoingLink::reset() {
  if (connection_) std::exchange(connection_, nullptr)->close();
  if (closing_connection_) std::exchange(closing_connection_, nullptr)->close();
  is_connect_pending_ = false;
  is_established_ = false;
}

void OutgoingLink::fail(const std::string& cause) {
  if (!is_established_) {
    backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
    ++address_index_;
  }
  if (std::exchange(logged_cause_, cause) != cause) {
    spdlog::info("link failed: peer={} lane={} cause={}", peer_,
                 static_cast<int>(lane_), cause);
  }
  reset();
  if (std::exchange(is_failure_pending_, true)) return;
  boost::asio::post(context_.io_context, [this, link = weak_from_this()] {
    if (link.expired()) return;
    is_failure_pending_ = false;
    context_.handler->handle_link_failure(peer_, lane_);
  });
}

void OutgoingLink::cancel_backoff() {
  if (std::exchange(backoff_, 0) != 0) schedule_connect();
}

void OutgoingLink::close_if_idle() {
  if (std::exchange(is_recently_used_, false) || !is_established_ ||
      get_queued_bytes() != 0) {
    return;
  }
  closing_connection_ = std::exchange(connection_, nullptr);
  is_established_ = false;
  closing_connection_->send_frame(kCloseTag);
  closing_connection_->set_timeout(kCloseTimeout);
}

std::size_t OutgoingLink::get_queued_bytes() const {
  return connection_ ? connection_->get_queued_bytes() : 0;
}

}  // namespace twinwarp
