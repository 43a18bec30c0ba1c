#include "scripted/voter_load.h"

#include <google/protobuf/descriptor.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "placement/placement.h"
#include "table/table_keys.h"

namespace twinwarp::scripted {
namespace {

constexpr NodeIndex kZoneCount = 3;
constexpr Duration kPhaseTimeout = 30 * kSecond;
constexpr Duration kRecoveredLag = 400 * kMillisecond;
constexpr Duration kAuditTimeout = 2500 * kMillisecond;

ClusterOptions create_zoned_options(
    std::uint32_t node_count, LpIndex lp_count, double code_slowdown,
    std::optional<double> member_code_slowdown) {
  ClusterOptions options{.node_count = node_count,
                         .has_voter_table = true,
                         .lps_per_node = lp_count / node_count,
                         .voter_code_slowdown = code_slowdown,
                         .member_code_slowdown = member_code_slowdown};
  options.settings.set_lateness(0);
  for (NodeIndex node = 0; node < node_count; ++node)
    options.zones.push_back(std::to_string(node % kZoneCount));
  return options;
}

}  // namespace

std::string find_frame_type_name(std::uint32_t type) {
  for (const char* name :
       {"cluster/control.proto", "consensus/register.proto",
        "rpc/envelope.proto", "table/table.proto", "ingest/series.proto",
        "replication/replication.proto", "ingest/ingest.proto"}) {
    const auto* file =
        google::protobuf::DescriptorPool::generated_pool()->FindFileByName(
            name);
    for (int index = 0; index < file->message_type_count(); ++index) {
      const auto& message = *file->message_type(index);
      if (Messenger::hash_type_name(message.full_name()) == type)
        return message.name();
    }
  }
  return type == 0 ? "Reply" : std::to_string(type);
}

VoterLoad::VoterLoad(std::uint32_t node_count, LpIndex lp_count,
                     double code_slowdown,
                     std::optional<double> member_code_slowdown,
                     std::size_t gateway_count)
    : cluster_(create_zoned_options(node_count, lp_count, code_slowdown,
                                    member_code_slowdown)) {
  const std::vector<NodeIndex> nodes = cluster_.list_nodes();
  for (const NodeIndex node : nodes) start_node(node);
  TWINWARP_CHECK(cluster_.run_until(kMinute, [&] {
    return std::ranges::all_of(nodes, [this](NodeIndex node) {
      return cluster_.get_service(node).get_configuration().epoch() > 0;
    });
  }));
  load_.emplace(cluster_, gateway_count);
  run_phase("steady");
}

VoterLoad::Result VoterLoad::run_phase(const std::string& phase) {
  const Time start_time = cluster_.get_time();
  const std::vector<NodeIndex> nodes = cluster_.list_nodes();
  const NodeIndex coordinator = load_->get_configuration().coordinator();
  const NodeIndex primary = nodes.size() / 2 + 1;
  if (phase == "kill") {
    absent_nodes_.insert(primary);
    leases_.erase(primary);
    cluster_.stop_nodes({primary});
  } else if (phase == "restart") {
    absent_nodes_.erase(primary);
    start_node(primary);
  } else if (phase == "pause") {
    suspend_node(coordinator);
  } else if (phase == "stall") {
    suspend_node(nodes.size() - 7 * ++stall_count_);
  } else if (phase == "status") {
    for (std::size_t index = 1; index <= 10; ++index) {
      ++pending_request_count_;
      cluster_.get_service(nodes.size() - index)
          .get_status([this](const auto&) { --pending_request_count_; });
    }
  } else if (phase == "release") {
    for (std::size_t index = 0; index < load_->get_gateway_count(); index += 2)
      load_->stop_gateway(index);
    // The last requests end.
    while (cluster_.get_time() < start_time + 20 * kMillisecond) run_step();
    for (std::size_t index = 0; index < load_->get_gateway_count(); index += 2)
      close_source(load_->find_gateway_node(index), std::to_string(index));
  } else if (phase == "cut") {
    cut_zone(coordinator);
  } else if (phase == "heal") {
    cluster_.get_network().fail_cut_links();
    cluster_.get_network().heal_links();
    for (const NodeIndex node : std::exchange(absent_nodes_, {}))
      load_->set_reachable(node, true);
  } else if (phase == "close") {
    for (std::size_t index = 0; index < load_->get_gateway_count(); ++index)
      load_->stop_gateway(index);
    for (const NodeIndex node : nodes) {
      if (absent_nodes_.contains(node)) continue;
      close_source(node, std::to_string(node));
      close_source(node, std::to_string(node + nodes.size()));
    }
  } else {
    TWINWARP_CHECK(phase == "steady");
  }
  for (Time end_time = cluster_.get_time() + kSecond;
       cluster_.get_time() < std::min(end_time, start_time + kPhaseTimeout);) {
    run_step();
    result_.is_recovered = is_recovered();
    if (!result_.is_recovered) end_time = cluster_.get_time() + kSecond / 2;
  }
  result_.duration = cluster_.get_time() - start_time;
  for (const NodeIndex node : nodes) {
    auto& usages = VoterSet(load_->get_configuration()).contains_node(node)
                       ? result_.usages
                       : result_.member_usages;
    if (auto& processor = cluster_.get_machine(node).processor)
      usages[node] = processor->take_usage();
  }
  return std::exchange(result_, {});
}

void VoterLoad::start_node(NodeIndex node) {
  cluster_.start_nodes({node});
  Machine& machine = cluster_.get_machine(node);
  leases_.try_emplace(node, cluster_.get_service(node), machine,
                      *machine.table);
}

void VoterLoad::run_step() {
  load_->run_step();
  result_.max_lag = std::max(result_.max_lag, load_->get_lag());
  if (cluster_.get_time() % (100 * kMillisecond) == 0) log_progress();
  const std::uint64_t epoch = load_->get_configuration().epoch();
  if (std::exchange(epoch_, epoch) != epoch) ++result_.epoch_count;
}

void VoterLoad::log_progress() {
  std::vector<std::size_t> backlogs;
  for (const NodeIndex voter : load_->get_configuration().voters())
    backlogs.push_back(
        cluster_.get_machine(voter).processor->get_handshake_backlog());
  spdlog::info("time={} lag_ms={} handshake_backlogs=[{}]",
               format_duration(cluster_.get_time() - kStartTime),
               load_->get_lag() / kMillisecond, fmt::join(backlogs, ","));
}

bool VoterLoad::is_recovered() const {
  const pb::Configuration& configuration = load_->get_configuration();
  return load_->get_lag() < kRecoveredLag && pending_request_count_ == 0 &&
         std::ranges::all_of(configuration.members(), [&](const auto& member) {
           return absent_nodes_.contains(member.index()) ==
                  (member.state() == pb::Member::EVICTED);
         });
}

void VoterLoad::suspend_node(NodeIndex node) {
  const Time end_time = cluster_.get_time() + 3 * kSecond;
  cluster_.set_suspended(node, true);
  while (cluster_.get_time() < end_time) run_step();
  cluster_.set_suspended(node, false);
}

void VoterLoad::cut_zone(NodeIndex member) {
  std::vector<NodeIndex> others;
  for (const NodeIndex node : cluster_.list_nodes()) {
    if (node % kZoneCount == member % kZoneCount) {
      absent_nodes_.insert(node);
    } else {
      others.push_back(node);
    }
  }
  for (const NodeIndex node : absent_nodes_) {
    cluster_.get_network().cut_links(node, others);
    load_->set_reachable(node, false);
  }
}

// As in AccessService. The client repeats a request that fails.
void VoterLoad::close_source(NodeIndex node, const std::string& source) {
  ++pending_request_count_;
  VoterTable& table = *cluster_.get_machine(node).table;
  pb::TableRows rows;
  pb::TableRow& row = *rows.add_rows();
  row.set_key(encode_key(kAuditRowPrefix, {++audit_entry_count_}));
  row.set_version(1);
  row.mutable_value()->resize(80);
  const auto finish_request = [=, this, &table](const absl::Status& status) {
    pb::TableRows final_rows = rows;
    final_rows.mutable_rows(0)->set_version(2);
    table.forward_rows(final_rows, status.ok() ? kMinute : kAuditTimeout,
                       [this, status](const absl::Status&) {
                         if (status.ok()) --pending_request_count_;
                       });
    if (status.ok()) return;
    ++result_.failed_request_count;
    table.get_tasks().schedule_timer(100 * kMillisecond, [=, this] {
      --pending_request_count_;
      close_source(node, source);
    });
  };
  const auto finish_step = [=, this, step_count = std::make_shared<int>(2)](
                               const absl::Status& status) {
    if (!status.ok()) {
      if (std::exchange(*step_count, 0) > 0) finish_request(status);
    } else if (*step_count > 0 && --*step_count == 0) {
      cluster_.get_service(node).close_source(source, finish_request,
                                              absl::OkStatus);
    }
  };
  table.forward_rows(rows, kAuditTimeout, finish_step);
  leases_.at(node).renew_lease(finish_step);
}

}  // namespace twinwarp::scripted
