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
        "unknown wire format_version={}; node {} supports version {}; {}",
        hello.format_version(), options.index, options.format_version,
        kSameReleaseRule));
  }
  if (hello.model_version() != options.model_version) {
    return absl::FailedPreconditionError(
        fmt::format("node {} runs model_version={}, and node {} runs {}; {}",
                    hello.sender(), hello.model_version(), options.index,
                    options.model_version, kSameReleaseRule));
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

LinkListener::LinkListener(LinkContext& context, AdoptFunction adopt_connection)
    : context_(context),
      adopt_connection_(std::move(adopt_connection)),
      acceptor_(context.io_context),
      retry_timer_(context.io_context) {}

LinkListener::~LinkListener() {
  for (const auto& connection : connections_) connection->close();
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
  acceptor_.async_accept(lifetime_.guard_callback(
      [this](const error_code& error, Connection::Socket socket) {
        if (error) {
          // Without a free file descriptor, accept fails again at once.
          retry_timer_.expires_after(kAcceptRetryDelay);
          return retry_timer_.async_wait(lifetime_.guard_callback(
              [this](const error_code&) { accept_connections(); }));
        }
        const auto connection =
            std::make_shared<Connection>(context_, std::move(socket));
        connections_.insert(connection);
        connection->set_handler(*this);
        connection->start_as_server();
        accept_connections();
      }));
}

void LinkListener::handle_frame(Connection& connection,
                                std::string_view frame) {
  pb::LinkHello hello;
  absl::Status status =
      hello.ParseFromArray(frame.data(), static_cast<int>(frame.size()))
          ? validate_hello(hello, context_.options)
          : absl::InvalidArgumentError("the first frame is not a hello");
  context_.options.on_upgrade_id(hello.upgrade_id());
  pb::LinkReply reply;
  if (const DiskOwners& owners = context_.disk_owners;
      status.ok() &&
      owners.find_replacement(hello.sender(), hello.disk_id()) != nullptr) {
    *reply.mutable_disk_owners() = owners.get_table();
    status =
        owners.check_machine(hello.sender(), hello.disk_id(), hello.address());
  }
  if (status.ok()) {
    status = context_.successors.admit_frame(hello.sender(), hello.cluster_id(),
                                             hello.disk_id());
  }
  if (status.ok() && adopt_connection_(connection.shared_from_this(), hello)) {
    connections_.erase(&connection);
    return;
  }
  if (status.ok()) {
    reply.set_is_redundant(true);
  } else {
    reply.set_refusal(std::string(status.message()));
  }
  // The peer closes the connection, so that a reset cannot overtake the reply.
  connection.send_frame(reply.SerializeAsString());
  connection.refuse_frames();
}

void LinkListener::handle_failure(Connection& connection,
                                  const std::string& /*cause*/) {
  connections_.erase(&connection);
}

}  // namespace twinwarp
