#include "transport/link.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

namespace twinwarp {
namespace {

constexpr RetryPolicy kConnectRetryPolicy{.initial_delay = 5 * kMillisecond,
                                          .max_delay = 200 * kMillisecond};

}  // namespace

Link::Link(LinkContext& context, NodeIndex peer, Lane lane,
           const std::vector<HostPort>& addresses)
    : context_(context),
      peer_(peer),
      lane_(lane),
      addresses_(addresses),
      backoff_timer_(context.io_context),
      retry_schedule_(kConnectRetryPolicy) {}

Link::~Link() { reset(); }

void Link::send_message(std::string message) {
  if (is_failure_pending_) return;
  has_sent_ = true;
  if (is_open_) return connection_->send_frame(message);
  if (addresses_.empty()) return fail("the node's address is unknown");
  if (queue_.empty()) schedule_connect();
  queue_bytes_ += message.size();
  context_.queued_byte_total += message.size();
  queue_.push_back(std::move(message));
}

void Link::schedule_connect() {
  backoff_timer_.expires_after(std::chrono::nanoseconds(backoff_));
  backoff_timer_.async_wait(
      lifetime_.guard_callback([this](const boost::system::error_code& error) {
        if (!error && !connection_ && !queue_.empty()) connect_to_peer();
      }));
}

void Link::connect_to_peer() {
  const TcpNetworkOptions& options = context_.options;
  pb::LinkHello hello;
  hello.set_format_version(options.format_version);
  hello.set_model_version(options.model_version);
  hello.set_upgrade_id(options.upgrade_id);
  hello.set_token(options.token);
  hello.set_sender(options.index);
  hello.set_receiver(peer_);
  hello.set_lane(static_cast<std::uint32_t>(lane_));
  hello.set_session(context_.session);
  hello.set_sequence(context_.next_sequence++);
  hello.set_address(options.addresses[options.index]);
  hello.set_cluster_id(context_.disk_owners.get_table().cluster_id());
  hello.set_disk_id(context_.disk_owners.get_local_disk_id());
  connection_ = std::make_shared<Connection>(
      context_, Connection::Socket(context_.io_context));
  connection_->set_handler(*this);
  connection_->send_frame(hello.SerializeAsString());
  const HostPort& address = addresses_[address_index_ % addresses_.size()];
  peer_address_ = format_host_port(address);
  connection_->start_as_client(address);
}

void Link::retry_connection() {
  if (!connection_ || !connection_->is_connecting()) return;
  close_connection();
  connect_to_peer();
}

bool Link::adopt_connection(const std::shared_ptr<Connection>& connection,
                            const pb::LinkHello& hello) {
  // A former machine may have the host name of its replacement, so only a
  // connection to that address shows which one it is. The empty message opens
  // one, or exposes an open one as stale.
  if (context_.disk_owners.find_replacement(peer_, hello.disk_id()) !=
      nullptr) {
    if (queue_.empty()) send_message("");
    return false;
  }
  if (hello.session() == peer_session_ && hello.sequence() < peer_sequence_) {
    return false;
  }
  // If both ends have sent a hello, that of the lower index wins.
  if (!is_open_ && connection_ && connection_->is_connected() &&
      context_.options.index < peer_) {
    return false;
  }
  if (is_open_) fail("the peer has connected again");
  close_connection();
  peer_session_ = hello.session();
  peer_sequence_ = hello.sequence();
  peer_cluster_id_ = hello.cluster_id();
  peer_disk_id_ = hello.disk_id();
  peer_address_.clear();
  connection_ = connection;
  connection_->set_handler(*this);
  pb::LinkReply reply;
  reply.mutable_welcome()->set_session(context_.session);
  reply.mutable_welcome()->set_next_sequence(context_.next_sequence);
  reply.mutable_welcome()->set_cluster_id(
      context_.disk_owners.get_table().cluster_id());
  reply.mutable_welcome()->set_disk_id(
      context_.disk_owners.get_local_disk_id());
  *reply.mutable_disk_owners() = context_.disk_owners.get_table();
  connection_->send_frame(reply.SerializeAsString());
  open_link();
  return true;
}

void Link::handle_frame(Connection& /*connection*/, std::string_view frame) {
  if (!is_open_) return handle_reply(frame);
  if (refuse_former_machine()) return;
  context_.handler->handle_message(peer_, lane_, frame);
}

void Link::handle_failure(Connection& /*connection*/,
                          const std::string& cause) {
  fail(cause);
}

void Link::handle_reply(std::string_view frame) {
  pb::LinkReply reply;
  if (!reply.ParseFromArray(frame.data(), static_cast<int>(frame.size()))) {
    reply.Clear();
  }
  context_.disk_owners.adopt_table(reply.disk_owners());
  switch (reply.outcome_case()) {
    case pb::LinkReply::kWelcome:
      peer_session_ = reply.welcome().session();
      peer_sequence_ = reply.welcome().next_sequence();
      peer_cluster_id_ = reply.welcome().cluster_id();
      peer_disk_id_ = reply.welcome().disk_id();
      if (refuse_former_machine()) return;
      return open_link();
    case pb::LinkReply::kIsRedundant:
      // The peer's connection normally arrives before the next attempt.
      close_connection();
      increase_backoff();
      return schedule_connect();
    case pb::LinkReply::kRefusal:
      if (reply.refusal().ends_with(kSameReleaseRule))
        context_.options.on_other_release();
      return fail("refused: " + reply.refusal());
    case pb::LinkReply::OUTCOME_NOT_SET:
      return fail("the peer is not a twinwarp node");
  }
}

bool Link::refuse_former_machine() {
  const DiskOwners& owners = context_.disk_owners;
  const TcpNetworkOptions& options = context_.options;
  absl::Status status =
      owners.check_machine(peer_, peer_disk_id_, peer_address_);
  // The peer may not know that this machine is a former one.
  status.Update(owners.check_machine(options.index, owners.get_local_disk_id(),
                                     options.addresses[options.index]));
  status.Update(
      context_.successors.admit_frame(peer_, peer_cluster_id_, peer_disk_id_));
  if (!status.ok()) fail(std::string(status.message()));
  return !status.ok();
}

void Link::open_link() {
  is_open_ = true;
  retry_schedule_.reset_delay();
  backoff_ = 0;
  logged_cause_.clear();
  connection_->trust_peer();
  for (const std::string& message : queue_) connection_->send_frame(message);
  clear_queue();
}

void Link::increase_backoff() {
  // The schedule has no deadline, so the current time is irrelevant.
  backoff_ = retry_schedule_.take_next_delay(/*now=*/0).value();
}

void Link::close_connection() {
  if (connection_) std::exchange(connection_, nullptr)->close();
  is_open_ = false;
}

void Link::clear_queue() {
  queue_.clear();
  context_.queued_byte_total -= std::exchange(queue_bytes_, 0);
}

void Link::reset() {
  close_connection();
  clear_queue();
  has_sent_ = false;
}

void Link::fail(const std::string& cause) {
  if (!is_open_) {
    increase_backoff();
    ++address_index_;
  }
  if (std::exchange(logged_cause_, cause) != cause) {
    spdlog::info("link failed: peer={} lane={} cause={}", peer_,
                 static_cast<int>(lane_), cause);
  }
  const bool may_lose_message = has_sent_;
  reset();
  if (!may_lose_message) return;
  is_failure_pending_ = true;
  boost::asio::post(context_.io_context, lifetime_.guard_callback([this] {
    is_failure_pending_ = false;
    context_.handler->handle_link_failure(peer_, lane_);
  }));
}

std::size_t Link::get_queued_bytes() const {
  return is_open_ ? connection_->get_queued_bytes() : queue_bytes_;
}

}  // namespace twinwarp
