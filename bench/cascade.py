"""Failure scenarios that provoke rollback cascades."""

from typing import Any

from experiment import Experiment
from harness import faults
from harness.client import Client
from planners import Planners

FAULT_DURATION = 60


def _count_events(experiment: Experiment) -> list[float]:
    client = Client(experiment.cluster.endpoints)
    names = ["twinwarp_committed_events_total", "twinwarp_rolled_back_events_total"]
    nodes = [client.get_metrics(node) for node in experiment.cluster.indices]
    return [sum(metrics[name] for metrics in nodes) for name in names]


def _observe_cascade(experiment: Experiment) -> dict[str, Any]:
    options = experiment.options
    planners = Planners(experiment.cluster.endpoints, options.horizon, options.seed + 1)
    before = _count_events(experiment)
    planners.submit_scenario()
    commit = experiment.observe_commit(FAULT_DURATION)
    planners.poll_scenarios()
    committed, rolled_back = (b - a for a, b in zip(before, _count_events(experiment)))
    return {
        "commit": commit,
        "committed_event_count": committed,
        "rolled_back_count": rolled_back,
        "what_if_finished": planners.cancel_scenarios()["done_count"] == 1,
    }


def slow_one_node(experiment: Experiment) -> Any:
    """Gives one node 10% of the CPU time, and delays what it sends by 50 ms."""
    cluster = experiment.cluster
    nodes = [cluster.node_count - 1]
    links = faults.list_outbound_links(cluster, nodes)
    with cluster.network.delay_packets(links, 0.05), faults.throttle_nodes(
        cluster, nodes
    ):
        return _observe_cascade(experiment)


def slow_one_lp(experiment: Experiment) -> Any:
    return _observe_cascade(experiment)
