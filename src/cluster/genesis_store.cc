#include "cluster/genesis_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "absl/strings/numbers.h"
#include "base/compression.h"
#include "cluster/settings.h"
#include "rpc/message_codec.h"

namespace twinwarp {
namespace {

constexpr const char* kFormatKey = "gf";
constexpr const char* kNodeKey = "gn";
constexpr const char* kDiskKey = "gd";
constexpr const char* kGenesisKey = "gg";

constexpr Duration kProbeInterval = 50 * kMillisecond;
constexpr Duration kProbeTimeout = 500 * kMillisecond;
constexpr Duration kFetchTimeout = 20 * kSecond;
// The definition can be large, so it spreads over a tree of the node indexes.
constexpr NodeIndex kDistributionFanOut = 8;
// Node 0 is always a voter, so one of these has the genesis from the start.
constexpr NodeIndex kRootCount = 5;
constexpr Duration kParentTimeoutPerIndex = 100 * kMillisecond;

absl::StatusOr<pb::Genesis> decode_genesis(std::string_view compressed) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string bytes,
                            decompress_bytes(compressed));
  pb::Genesis genesis;
  if (!genesis.ParseFromString(bytes)) {
    return absl::DataLossError("the genesis is not a valid Protobuf message");
  }
  return genesis;
}

}  // namespace

void write_genesis(const pb::Genesis& genesis, NodeIndex node,
                   WriteBatch& batch) {
  batch.put(kFormatKey, std::to_string(genesis.format_version()));
  batch.put(kNodeKey, std::to_string(node));
  batch.put(kGenesisKey, compress_bytes(serialize_message(genesis)));
}

absl::StatusOr<std::optional<pb::Genesis>> read_genesis(Storage& storage,
                                                        NodeIndex node) {
  const std::optional<std::string> format = storage.read(kFormatKey);
  if (!format) return std::nullopt;
  std::uint64_t format_version = 0;
  if (!absl::SimpleAtoi(*format, &format_version)) {
    return absl::FailedPreconditionError(fmt::format(
        "the data directory has the unknown format_version=\"{}\"", *format));
  }
  TWINWARP_RETURN_IF_ERROR(
      check_format_version("the data directory", format_version));
  const std::string owner =
      storage.read(kNodeKey).value_or(std::to_string(node));
  if (owner != std::to_string(node)) {
    return absl::FailedPreconditionError(fmt::format(
        "the data directory belongs to node {}, not to node {}", owner, node));
  }
  absl::StatusOr<pb::Genesis> genesis =
      decode_genesis(storage.read(kGenesisKey).value_or(""));
  // A damaged genesis is fetched from a peer, like an absent one.
  if (!genesis.ok()) return std::nullopt;
  return *std::move(genesis);
}

std::optional<NodeIndex> read_node_index(Storage& storage) {
  NodeIndex node = 0;
  if (absl::SimpleAtoi(storage.read(kNodeKey).value_or(""), &node)) return node;
  return std::nullopt;
}

void write_disk_id(std::uint64_t disk_id, WriteBatch& batch) {
  batch.put(kDiskKey, std::to_string(disk_id));
}

std::uint64_t read_disk_id(Storage& storage) {
  return std::stoull(storage.read(kDiskKey).value_or("0"));
}

void serve_genesis(
    Messenger& messenger, Storage& storage,
    std::function<void(NodeIndex, bool is_probe, StatusCallback)> admit_node) {
  messenger.register_service<pb::GenesisRequest, pb::GenesisReply>(
      [&storage, admit_node = std::move(admit_node)](
          Peer peer, pb::GenesisRequest& request,
          const Callback<pb::GenesisReply>& reply) {
        const bool is_probe = request.is_probe();
        admit_node(peer.index, is_probe,
                   [&storage, is_probe, reply](const absl::Status& status) {
                     if (!status.ok()) return reply(status);
                     pb::GenesisReply result;
                     if (!is_probe) {
                       result.set_compressed_genesis(
                           storage.read(kGenesisKey).value_or(""));
                     }
                     reply(std::move(result));
                   });
      });
}

GenesisFetcher::GenesisFetcher(Messenger& messenger, TaskQueue& tasks,
                               NodeIndex self, std::uint32_t node_count,
                               std::function<void(pb::Genesis)> on_fetched)
    : messenger_(messenger),
      tasks_(tasks),
      self_(self),
      node_count_(node_count),
      on_fetched_(std::move(on_fetched)),
      parent_reply_time_(tasks.get_running_time()) {
  if (node_count > 1) probe_next_peer();
}

void GenesisFetcher::probe_next_peer() {
  // A parent is silent while it loads the model. The deeper a node is, the
  // longer it waits before it turns to the roots.
  const bool asks_parent =
      self_ >= kRootCount && tasks_.get_running_time() - parent_reply_time_ <
                                 self_ * kParentTimeoutPerIndex;
  // The links to all roots may be cut, so every other attempt goes to
  // any node.
  ++attempt_count_;
  const NodeIndex peer =
      asks_parent ? (self_ - kRootCount) / kDistributionFanOut
                  : (self_ + attempt_count_ / 2) %
                        (attempt_count_ % 2 == 0 ? kRootCount : node_count_);
  pb::GenesisRequest request;
  request.set_is_probe(true);
  messenger_.call_peer<pb::GenesisReply>(
      peer, Lane::kLive, request, kProbeTimeout,
      lifetime_.guard_callback(
          [this, peer](const absl::StatusOr<pb::GenesisReply>& reply) {
            if (absl::IsNotFound(reply.status())) {
              parent_reply_time_ = tasks_.get_running_time();
            }
            if (!reply.ok()) return schedule_retry();
            fetch_genesis(peer);
          }));
}

void GenesisFetcher::fetch_genesis(NodeIndex peer) {
  messenger_.call_peer<pb::GenesisReply>(
      peer, lane_, pb::GenesisRequest(), kFetchTimeout,
      lifetime_.guard_callback(
          [this](const absl::StatusOr<pb::GenesisReply>& reply) {
            if (const std::string cause(reply.status().message());
                absl::IsFailedPrecondition(reply.status()) &&
                logged_refusals_.insert(cause).second) {
              spdlog::warn("node {} cannot join: {}", self_, cause);
            }
            if (absl::IsUnavailable(reply.status()))
              lane_ = lane_ == Lane::kBulk ? Lane::kLive : Lane::kBulk;
            if (!reply.ok()) return schedule_retry();
            auto genesis = decode_genesis(reply->compressed_genesis());
            if (!genesis.ok()) return schedule_retry();
            on_fetched_(*std::move(genesis));
          }));
}

void GenesisFetcher::schedule_retry() {
  tasks_.schedule_timer(
      kProbeInterval, lifetime_.guard_callback([this] { probe_next_peer(); }));
}

}  // namespace twinwarp
