#include "simulator/abandoned_request.h"

#include <memory>
#include <string>

#include "cluster/settings.h"

namespace twinwarp::simulator {
namespace {

constexpr Duration kAbandonedMaxHold = kSecond;
constexpr Duration kCorrectedMaxHold = 2 * kSecond;

class AbandonedRequest : public std::enable_shared_from_this<AbandonedRequest> {
 public:
  AbandonedRequest(FaultContext& context, NodeIndex node)
      : context_(context),
        node_(node),
        source_(fmt::format("abandoned{}", ++context.abandoned_request_count)) {
  }

  void send_request() {
    set_max_hold(
        node_, kAbandonedMaxHold, [](const auto&) {},
        std::bind_front(&AbandonedRequest::check_and_abandon,
                        shared_from_this()));
  }

  void end_delay() {
    is_abandoned_ = true;
    if (end_isolation_) std::exchange(end_isolation_, nullptr)();
  }

 private:
  void set_max_hold(NodeIndex node, Duration max_hold,
                    Callback<pb::Settings> done,
                    const RequestCheck& check_awaited) {
    pb::SettingsChange change;
    (*change.mutable_source_max_holds())[source_] = max_hold;
    context_.cluster.send_request<pb::Settings>(
        node,
        [change, check_awaited](TwinService& service,
                                Callback<pb::Settings> reply) {
          service.change_settings(change, std::move(reply), check_awaited);
        },
        std::move(done));
  }

  absl::Status check_and_abandon() {
    if (std::exchange(is_abandoned_, true))
      return absl::UnavailableError("the request is abandoned");
    end_isolation_ = begin_isolation(context_, node_);
    set_max_hold(context_.cluster.draw_node(), kCorrectedMaxHold,
                 std::bind_front(&AbandonedRequest::finish_correction,
                                 shared_from_this()),
                 absl::OkStatus);
    return absl::OkStatus();
  }

  void finish_correction(const absl::StatusOr<pb::Settings>& settings) {
    if (settings.ok())
      context_.correction_versions[source_] = settings->version();
    end_delay();
  }

  FaultContext& context_;
  const NodeIndex node_;
  const std::string source_;
  bool is_abandoned_ = false;
  FaultEnd end_isolation_;
};

}  // namespace

FaultEnd begin_abandoned_request(FaultContext& context, NodeIndex node) {
  const auto request = std::make_shared<AbandonedRequest>(context, node);
  request->send_request();
  return [request] { request->end_delay(); };
}

void verify_corrected_sources(const FaultContext& context) {
  const pb::Settings& settings =
      context.cluster.find_newest_configuration().settings();
  for (const auto& [source, version] : context.correction_versions) {
    if (settings.version() >= version &&
        get_max_hold(settings, source) == kAbandonedMaxHold) {
      throw Violation(
          "an abandoned request has undone the max_hold of source {} in "
          "settings version {}",
          source, version);
    }
  }
}

}  // namespace twinwarp::simulator
