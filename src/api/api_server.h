#pragma once

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "api/metrics.h"
#include "base/clock.h"
#include "formats/series/tag_map.h"
#include "http/access_control.h"
#include "http/router.h"

namespace twinwarp {

class AccessService;
struct ApiContext;
class TwinService;

struct ApiServerOptions {
  // An IP address or host name to listen on.
  std::string host = "127.0.0.1";
  // 0 selects a free port.
  std::uint16_t port = 0;
  // PEM files. If both are empty the server uses plain HTTP.
  std::string certificate_file;
  std::string private_key_file;
  // If unset, no token is needed, `host` must be a loopback address, and
  // requests for other host names or from other origins are refused.
  TokenLookup find_token;
  // Tells a revoked token from one that this node may have missed.
  std::function<bool(std::string_view secret)> is_token_revoked = [](auto) {
    return false;
  };
  // See HttpServer::limit_body_quotas.
  std::size_t max_body_quota_bytes = SIZE_MAX;
};

// The HTTP API of one node process. All calls are on the protocol thread, which
// is the only thread that runs `io_context`. Handlers call the TwinService, so
// a StorageError may propagate from the io_context, and
// TwinNode::run_pending_work is due after each group of handlers.
class ApiServer {
 public:
  // `io_context` and `clock` must outlive the server.
  ApiServer(ApiServerOptions options, boost::asio::io_context& io_context,
            const Clock& clock);
  ~ApiServer();

  // Starts to listen.
  absl::Status start();
  std::uint16_t get_port() const;
  // See HttpServer.
  std::size_t get_body_bytes() const;

  // For routes that last as long as the process and need no TwinService.
  Router& get_router();

  // Adds to GET /metrics for as long as the process lasts.
  void add_metric_source(MetricSource source);

  // Sets the tag map for line protocol. Call it before attach_service.
  void set_tag_map(TagMap tag_map);

  // Starts to serve the twin's routes; before this they answer 503. Call it
  // from TwinNodeOptions::on_service_created. Further routes may be added to
  // the result, which is valid until detach_service.
  ApiContext& attach_service(TwinService& service, AccessService& access);

  // Call before the TwinNode, or anything that an added route refers to, is
  // destroyed, and run no handler of `io_context` in between. Requests in
  // progress get 503. Does nothing if no service is attached.
  void detach_service();

  // Sets the 503 message while no service is attached, in place of "not part
  // of a cluster yet". An empty `cause` restores that.
  void set_detached_cause(std::string cause);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp
