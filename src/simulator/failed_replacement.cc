#include "simulator/failed_replacement.h"

#include <memory>

#include "cluster/control.pb.h"
#include "cluster/genesis_store.h"
#include "placement/placement.h"
#include "placement/terms.h"
#include "replication/replication.pb.h"

namespace twinwarp::simulator {
namespace {

template <typename Message>
bool has_type(std::uint32_t type) {
  return type == Messenger::hash_type_name(Message().GetTypeName());
}

// Returns the members of a log, if there is one whose primary continues a term.
std::vector<NodeIndex> draw_continued_log(FaultContext& context) {
  const pb::Configuration& configuration =
      context.cluster.find_newest_configuration();
  std::vector<LpIndex> lps;
  for (LpIndex lp = 0; std::cmp_less(lp, configuration.lps_size()); ++lp) {
    if (get_lp_term(configuration, lp) < configuration.epoch())
      lps.push_back(lp);
  }
  if (lps.empty()) return {};
  return list_log_members(configuration, context.random.draw_element(lps));
}

void stop_member(FaultContext& context, NodeIndex preferred_node,
                 Duration duration) {
  const NodeIndex node = context.budget.begin_fault(preferred_node);
  context.cluster.get_machine(node).begin_outage(Machine::StopMode::kKill);
  context.cluster.get_environment().write_trace(TraceLevel::kFaults,
                                                "node {} stops for {}", node,
                                                format_duration(duration));
  schedule_return(context, duration, [&context, node] {
    context.cluster.get_machine(node).end_outage();
    context.budget.end_fault(node);
  });
}

// The new disk has the genesis already. Its copy would take long enough for an
// eviction, which ends the term.
void replace_disk(FaultContext& context, NodeIndex node) {
  Machine& machine = context.cluster.get_machine(node);
  WriteBatch batch;
  if (const TwinService* service = machine.get_service()) {
    write_genesis(service->get_genesis(), node, batch);
    write_disk_id(context.random.draw_bits(), batch);
  }
  context.cluster.get_environment().write_trace(
      TraceLevel::kFaults, "node {} restarts with a new disk", node);
  machine.begin_outage(Machine::StopMode::kPowerLoss);
  machine.get_disk().durable_contents.clear();
  apply_batch(std::move(batch), machine.get_disk().durable_contents);
  machine.end_outage();
}

void replace_primary(FaultContext& context, NodeIndex preferred_node) {
  const pb::Settings& settings = context.cluster.get_parameters().settings;
  const std::vector<NodeIndex> members = draw_continued_log(context);
  const NodeIndex node = context.budget.begin_fault(
      members.empty() ? preferred_node : members.front());
  const Duration absence = context.random.draw_uniform(
      settings.failure_timeout(), settings.grace_period());
  if (members.size() > 1) {
    stop_member(context,
                members[1 + context.random.draw_index(members.size() - 1)],
                absence);
  }
  replace_disk(context, node);

  const auto is_probed = std::make_shared<bool>(false);
  context.message_triggers[node] = [=, &context, &settings](
                                       NodeIndex sender, std::uint32_t type) {
    *is_probed |= has_type<pb::ProbeRequest>(type);
    if (!*is_probed ||
        !(has_type<pb::FenceRequest>(type) || has_type<pb::SyncRequest>(type)))
      return false;
    schedule_return(context, 0, [=, &context, &settings] {
      stop_member(context, node, absence);
      // The activation waits for this new primary.
      schedule_return(
          context, context.random.draw_uniform(0, settings.failure_timeout()),
          begin_pause(context, sender));
    });
    return true;
  };
  // The node stays faulty for as long as the trigger may stop it.
  schedule_return(context, settings.grace_period(), [&context, node] {
    context.message_triggers.erase(node);
    context.budget.end_fault(node);
  });
}

}  // namespace

FaultEnd begin_failed_replacement(FaultContext& context,
                                  NodeIndex preferred_node) {
  Duration delay = 0;
  // After a takeover, the other primaries continue their terms.
  if (draw_continued_log(context).empty()) {
    delay = context.cluster.get_parameters().settings.failure_timeout();
    schedule_return(context, delay, begin_pause(context, preferred_node));
  }
  schedule_return(context, delay * 5 / 4, [&context, preferred_node] {
    replace_primary(context, preferred_node);
  });
  return [] {};
}

}  // namespace twinwarp::simulator
