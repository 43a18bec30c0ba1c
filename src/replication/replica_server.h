#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "replication/replica_store.h"
#include "replication/tail_prefetcher.h"

namespace twinwarp {

// Serves primaries from this node's replicas, and fences them by epoch.
class ReplicaServer {
 public:
  // `on_fenced` runs when an epoch begins here, before any replica changes.
  ReplicaServer(const NodeContext& context, ReplicaStore& replicas,
                std::function<void()> on_fenced);

  // Ends all epochs before `epoch` on this node. Returns false if a later one
  // has begun.
  bool begin_epoch(std::uint64_t epoch);

 private:
  // Serves `Request` as a background task, if its target is this incarnation
  // in its current epoch.
  template <typename Request, typename Reply>
  void register_recovery_service(void (ReplicaServer::*serve)(Request&,
                                                              Callback<Reply>));
  template <typename Request, typename Reply>
  void post_request(void (ReplicaServer::*serve)(Request&, Callback<Reply>),
                    Request request, Callback<Reply> reply);
  // Seals a valid replica through the commit time, in several tasks if it is
  // large, and then calls `kServe`.
  template <auto kServe, typename Request, typename Reply>
  void seal_and_serve(Request& request, Callback<Reply> reply);
  void serve_append(pb::Append& append, Callback<pb::Empty> reply);
  void serve_prefetch(pb::PrefetchRequest& request, Callback<pb::Empty> reply);
  void serve_fence(pb::FenceRequest& request, Callback<pb::FenceReply> reply);
  void describe_replica(pb::FenceRequest& request,
                        Callback<pb::FenceReply> reply);
  void serve_tail(pb::TailRequest& request, Callback<pb::TailReply> reply);
  void send_page(pb::TailRequest& request, Callback<pb::TailReply> reply);
  void serve_install(pb::InstallRequest& request, Callback<pb::Empty> reply);
  void apply_page(pb::InstallRequest& request);
  const Replica* find_valid_replica(const pb::RecoveryTarget& target) const;
  absl::Status get_epoch_error(std::uint64_t epoch) const;

  const NodeContext& context_;
  ReplicaStore& replicas_;
  const std::function<void()> on_fenced_;
  // The last epoch that installed a replica since this node started.
  std::uint64_t installed_epoch_ = 0;
  // The pages that the current epoch has installed for each LP.
  std::map<LpIndex, std::uint32_t> page_counts_;
  TailPrefetcher prefetcher_{context_, replicas_};
};

}  // namespace twinwarp
