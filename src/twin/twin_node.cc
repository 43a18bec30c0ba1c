#include "twin/twin_node.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

#include "cluster/genesis_store.h"
#include "membership/join_check.h"
#include "twin/live_twin.h"

namespace twinwarp {
namespace {

constexpr Duration kTaskSliceDuration = kMillisecond;
constexpr int kMaxSliceTaskCount = 16;

}  // namespace

class TwinNode::Implementation {
 public:
  Implementation(TwinNodeOptions options, const Clock& clock, Network& network,
                 Storage& storage)
      : options_(std::move(options)),
        clock_(clock),
        network_(network),
        storage_(storage),
        tasks_(clock),
        messenger_(network, tasks_, options_.incarnation),
        models_(genesis_, options_.model_loader, tasks_),
        versions_(genesis_, options_.index, storage, messenger_, models_) {
    messenger_.set_identity(options_.index, options_.is_tiebreaker);
  }

  absl::Status start() {
    serve_genesis(messenger_, storage_,
                  std::bind_front(&Implementation::admit_empty_node, this));
    TWINWARP_ASSIGN_OR_RETURN(std::optional<pb::Genesis> genesis,
                              read_genesis(storage_, options_.index));
    if (genesis) {
      TWINWARP_RETURN_IF_ERROR(adopt_genesis(*std::move(genesis)));
      disk_id_ = read_disk_id(storage_);
      start_twin();
      return absl::OkStatus();
    }
    network_.get_disk_owners().set_local_disk(0, options_.incarnation);
    serve_empty_voter(messenger_);
    fetcher_.emplace(messenger_, tasks_, options_.index, options_.node_count,
                     [this](pb::Genesis fetched) {
                       WriteBatch batch;
                       disk_id_ = options_.incarnation;
                       write_disk_id(disk_id_, batch);
                       store_genesis(std::move(fetched), std::move(batch),
                                     [](const absl::Status& status) {
                                       if (!status.ok())
                                         spdlog::error("{}", status.ToString());
                                     });
                     });
    return absl::OkStatus();
  }

  void create_cluster(const pb::Genesis& genesis, StatusCallback done) {
    if (genesis_.cluster_id() == genesis.cluster_id()) {
      return storage_.write(
          {}, [done = std::move(done)] { done(absl::OkStatus()); });
    }
    if (genesis_.cluster_id() != 0) {
      return done(absl::AlreadyExistsError(
          fmt::format("node {} belongs to cluster {:016x}", options_.index,
                      genesis_.cluster_id())));
    }
    WriteBatch batch;
    write_initial_register(genesis, genesis.start_time(), {}, batch);
    store_genesis(genesis, std::move(batch), std::move(done));
    if (genesis_.cluster_id() != 0) fetcher_.reset();
  }

  TwinService* get_service() { return twin_ ? &*twin_ : nullptr; }
  bool has_started() const { return twin_ && twin_->has_started(); }
  Messenger& get_messenger() { return messenger_; }

  void handle_message(NodeIndex sender, Lane lane, std::string_view message) {
    // Until a peer runs this release too, the node stores nothing that would
    // keep the previous release from opening its disk.
    if (twin_ && sender != options_.index) versions_.upgrade_format();
    messenger_.handle_message(sender, lane, message);
  }

  void tick() {
    tasks_.run_due_timers();
    messenger_.expire_calls();
    models_.tick();
    if (twin_) twin_->tick();
    log_replacement();
  }

  bool run_pending_work() {
    bool has_events = twin_ && twin_->run_slice();
    flush_buffers(has_events);
    if (!tasks_.has_tasks()) return has_events;
    const Time end_time = clock_.get_monotonic_time() + kTaskSliceDuration;
    for (int count = 0; count < kMaxSliceTaskCount && tasks_.has_tasks() &&
                        clock_.get_monotonic_time() < end_time;
         ++count) {
      tasks_.run_next_task();
    }
    // The effects of admitted readings so share their packets and their sync.
    has_events = has_events || (twin_ && twin_->run_slice());
    flush_buffers(has_events);
    return has_events || tasks_.has_tasks();
  }

 private:
  void flush_buffers(bool has_events) {
    constexpr Duration kMaxFlushDelay = 8 * kMillisecond;
    // A node that ingest saturates saves packets and syncs until it is idle.
    const Time now = clock_.get_monotonic_time();
    if ((has_events || tasks_.has_tasks()) && storage_.is_pacing()) {
      flush_deadline_ = std::min(flush_deadline_, now + kMaxFlushDelay);
      if (now < flush_deadline_) return messenger_.flush_peer(options_.index);
    }
    flush_deadline_ = kMaxTime;
    if (twin_) twin_->flush_buffers();
    // In a saturated cluster, packets cost more than the wait for them.
    constexpr Duration kMinSendInterval = 6 * kMillisecond;
    if (backoff_.is_saturated() && storage_.is_pacing() &&
        now - send_time_ < kMinSendInterval)
      return messenger_.flush_peer(options_.index);
    send_time_ = now;
    messenger_.flush_messages();
  }

  void log_replacement() {
    const pb::DiskOwner* owner =
        network_.get_disk_owners().find_replacement(options_.index, disk_id_);
    if (!std::exchange(is_replaced_, owner != nullptr) && is_replaced_) {
      spdlog::error("{}", describe_replacement(*owner));
    }
  }

  void admit_empty_node(NodeIndex node, bool is_probe, StatusCallback done) {
    if (!twin_) return done(absl::NotFoundError("this node has no genesis"));
    // A control node that copied the genesis during `cluster init` would miss
    // the initial register. With kNotFound it would ask no other node.
    if (context_->voters.contains_node(node) && !twin_->has_started()) {
      return done(absl::UnavailableError("the cluster has not started"));
    }
    if (is_probe) return done(absl::OkStatus());
    check_cluster_joinable(*context_, std::move(done));
  }

  absl::Status adopt_genesis(pb::Genesis genesis) {
    TWINWARP_RETURN_IF_ERROR(
        check_model_support(genesis, options_.model_loader.version));
    genesis_ = std::move(genesis);
    absl::Status status = models_.update_newest_model();
    if (!status.ok()) genesis_.Clear();
    return status;
  }

  void store_genesis(pb::Genesis genesis, WriteBatch batch,
                     StatusCallback done) {
    if (absl::Status status = adopt_genesis(std::move(genesis)); !status.ok()) {
      return done(status);
    }
    write_genesis(genesis_, options_.index, batch);
    storage_.write(std::move(batch), [this, done = std::move(done)] {
      start_twin();
      done(absl::OkStatus());
    });
  }

  void start_twin() {
    pb::Member self;
    self.set_index(options_.index);
    self.set_incarnation(options_.incarnation);
    self.set_disk_id(disk_id_);
    self.set_address(options_.address);
    self.set_url(options_.url);
    self.set_zone(options_.zone);
    self.set_is_tiebreaker(options_.is_tiebreaker);
    context_.emplace(NodeContext{
        std::move(self), options_.node_count, options_.memory_budget_bytes,
        options_.block_source_bytes, options_.has_unbounded_optimism, genesis_,
        models_.get_newest_model(), clock_, network_, storage_, messenger_,
        tasks_, backoff_, versions_, models_, options_.configured_zones,
        options_.core_count, options_.is_token_revoked});
    if (genesis_.node_count() == 1) versions_.upgrade_format();
    messenger_.set_cluster_id(genesis_.cluster_id());
    network_.get_disk_owners().set_local_disk(genesis_.cluster_id(), disk_id_);
    messenger_.register_receiver<pb::SetAsideRequest>(
        [this](Peer, pb::SetAsideRequest& request) {
          if (request.disk_id() == disk_id_) options_.on_declared_lost();
        });
    LiveTwin& twin = twin_.emplace(*context_);
    if (options_.on_service_created) options_.on_service_created(twin);
  }

  const TwinNodeOptions options_;
  const Clock& clock_;
  Network& network_;
  Storage& storage_;
  TaskQueue tasks_;
  Messenger messenger_;
  TimeoutBackoff backoff_;
  std::optional<GenesisFetcher> fetcher_;
  // Its cluster_id is 0 until it is known.
  pb::Genesis genesis_;
  ModelStore models_;
  VersionRecorder versions_;
  std::uint64_t disk_id_ = 0;
  bool is_replaced_ = false;
  Time flush_deadline_ = kMaxTime;
  Time send_time_ = kInfinitePast;
  std::optional<NodeContext> context_;
  std::optional<LiveTwin> twin_;
};

TwinNode::TwinNode(TwinNodeOptions options, const Clock& clock,
                   Network& network, Storage& storage)
    : implementation_(std::make_unique<Implementation>(
          std::move(options), clock, network, storage)) {}

TwinNode::~TwinNode() = default;

absl::Status TwinNode::start() { return implementation_->start(); }

void TwinNode::create_cluster(const pb::Genesis& genesis, StatusCallback done) {
  implementation_->create_cluster(genesis, std::move(done));
}

TwinService* TwinNode::get_service() { return implementation_->get_service(); }

bool TwinNode::has_started() const { return implementation_->has_started(); }

void TwinNode::handle_message(NodeIndex sender, Lane lane,
                              std::string_view message) {
  implementation_->handle_message(sender, lane, message);
}

void TwinNode::handle_link_failure(NodeIndex peer, Lane lane) {
  implementation_->get_messenger().handle_link_failure(peer, lane);
}

void TwinNode::tick() { implementation_->tick(); }

bool TwinNode::run_pending_work() {
  return implementation_->run_pending_work();
}

}  // namespace twinwarp
