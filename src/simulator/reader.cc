#include "simulator/reader.h"

#include <algorithm>

namespace twinwarp::simulator {

void Reader::perform_action() {
  // A commit point that was announced to any node counts as reported.
  for (int count = 0; count < 3; ++count) {
    const NodeIndex node = get_cluster().draw_node();
    if (TwinService* service = get_cluster().get_machine(node).get_service()) {
      get_checker().record_committed_time(
          node, service->get_statistics().commit_point);
    }
  }
  const NodeIndex node = get_cluster().draw_node();
  const int choice = get_random().draw_index(10);
  if (choice < 5) {
    read_commit_point(node);
  } else if (choice < 9) {
    read_history(node);
  } else {
    read_speculative_state(node);
  }
}

void Reader::read_commit_point(NodeIndex node) {
  get_cluster().send_request<Time>(
      node, request_commit_point,
      [this, invocation = get_checker().begin_invocation(node)](
          absl::StatusOr<Time> result) {
        if (!result.ok()) return;
        get_cluster().get_environment().write_trace(
            TraceLevel::kClients, "node {} answers commit_point={}",
            invocation.node, format_offset(*result));
        get_checker().record_commit_point(invocation, *result);
      });
}

Time Reader::draw_query_time() const {
  Random& random = get_random();
  const Time commit_point =
      std::max(get_checker().get_commit_point(), kSimulationStart);
  const Duration segment_duration =
      get_cluster().get_parameters().settings.segment_duration();
  Time time = random.draw_uniform(kSimulationStart, commit_point);
  switch (random.draw_index(5)) {
    case 0:
      return commit_point;
    case 1:
      return commit_point + random.draw_log_uniform(1, 100 * kMillisecond);
    case 2:
      time += random.draw_uniform(-1, 1) -
              (time - kSimulationStart) % segment_duration;
      break;
    default:
      time = draw_rounded_time(time);
      break;
  }
  return std::max(time, kSimulationStart);
}

void Reader::read_history(NodeIndex node) {
  Random& random = get_random();
  HistoryQuery query{.function = kSummaryFunction, .to = draw_query_time()};
  query.from = query.to;
  if (random.draw_one_in(3)) {
    query.function = kReadingsFunction;
    query.from = std::max(
        kSimulationStart,
        query.to - random.draw_log_uniform(10 * kMillisecond, 2 * kSecond));
  }
  if (!random.draw_one_in(3)) {
    query.lps = {
        random.draw_index(get_cluster().get_model().partitioned.lp_count)};
  }
  get_cluster().send_request<HistoryResult>(
      node, create_history_request(query),
      [this, query, invocation = get_checker().begin_invocation(node)](
          const absl::StatusOr<HistoryResult>& result) {
        get_cluster().get_environment().write_trace(
            TraceLevel::kClients,
            "node {} answers {}(from={} to={} lps={}): {}", invocation.node,
            query.function, format_offset(query.from), format_offset(query.to),
            fmt::join(query.lps, ","), result.status().ToString());
        get_checker().record_query(invocation, query, result);
      });
}

void Reader::read_speculative_state(NodeIndex node) {
  const ObjectIndex object = get_random().draw_index(
      get_cluster().get_model().partitioned.model->get_object_count());
  get_cluster().send_request<SpeculativeState>(
      node,
      [object](TwinService& service, Callback<SpeculativeState> reply) {
        service.read_speculative_state(object, std::move(reply));
      },
      [this, node](const absl::StatusOr<SpeculativeState>& result) {
        if (!result.ok()) return;
        if (result->time < result->commit_point ||
            result->state.size() < kStateHeaderSize) {
          throw Violation(
              "P4: node {} returned a speculative state with time={}, "
              "commit_point={} and {} bytes",
              node, format_offset(result->time),
              format_offset(result->commit_point), result->state.size());
        }
        get_checker().record_committed_time(node, result->commit_point);
      });
}

}  // namespace twinwarp::simulator
