"""An outside client that samples the nodes' metrics and the cluster's status."""

import math
import os
import statistics
import time
from typing import Any, Callable

from harness.client import MILLISECOND, SECOND, Client, Endpoints
from harness.faulty_cluster import CONTROL_NODE_COUNT
from harness.workers import Workers
from local_cluster import parse_time

_MAX_SAMPLED_NODE_COUNT = 16
_MEMORY = "process_resident_memory_bytes"
_STORAGE = "twinwarp_storage_bytes"
_CPU_TIME = "process_cpu_seconds_total"


class NodeSampler:
    """Samples the first coordinator and up to _MAX_SAMPLED_NODE_COUNT nodes."""

    def __init__(
        self, endpoints: Endpoints, workers: Workers, metrics_interval: float = 5
    ) -> None:
        self._metrics_client, self._status_client = Client(endpoints), Client(endpoints)
        self._coordinator = self._status_client.get_json("/v1/status")["coordinator"]
        nodes = {self._coordinator, *endpoints.select_nodes(_MAX_SAMPLED_NODE_COUNT)}
        self._nodes = sorted(nodes)
        # For each round, the metrics of each node that answered.
        self._rounds: list[dict[int, dict[str, float]]] = []
        self._process_cpu_times = {node: [0.0] for node in nodes}
        self._epochs: list[dict[str, Any]] = []
        self._clock_offsets: list[int] = []
        workers.start_periodic(self._sample_metrics, metrics_interval)
        workers.start_periodic(self._sample_status, 1)

    def get_report(self) -> dict[str, Any]:
        cpu_shares = self._compute_rates(_CPU_TIME)
        storage_rates = self._compute_rates(_STORAGE)
        memory = self._list_maxima(lambda metrics: metrics[_MEMORY] / 2**20)
        chunk_size = math.ceil(len(memory) / 10)
        # An epoch number is its round times CONTROL_NODE_COUNT, plus a voter rank.
        rounds = [entry["epoch"] // CONTROL_NODE_COUNT for entry in self._epochs]
        return {
            "largest_node_memory_mib_over_time": [
                round(max(memory[index : index + chunk_size]))
                for index in range(0, len(memory), chunk_size)
            ],
            "coordinator_cpu_share": round(cpu_shares[self._coordinator], 3),
            "median_cpu_share": round(statistics.median(cpu_shares.values()), 3),
            "max_peer_connections": max(
                self._list_maxima(lambda metrics: metrics["twinwarp_peer_connections"])
            ),
            "largest_node_storage_mib": round(
                max(self._list_maxima(lambda metrics: metrics[_STORAGE] / 2**20))
            ),
            "mean_storage_bytes_per_s": round(statistics.mean(storage_rates.values())),
            "cluster_clock_offset_ms": statistics.median(self._clock_offsets)
            // MILLISECOND,
            "new_epoch_count": rounds[-1] - rounds[0],
            "epochs": self._epochs,
        }

    def _list_maxima(self, measure: Callable[[Any], float]) -> list[float]:
        return [max(map(measure, nodes.values())) for nodes in self._rounds if nodes]

    def _compute_rates(self, name: str) -> dict[int, float]:
        """Returns each node's growth of a metric per second."""
        rates = dict.fromkeys(self._nodes, 0.0)
        for node in self._nodes:
            samples = [nodes[node] for nodes in self._rounds if node in nodes] or [{}]
            first, last = samples[0], samples[-1]
            if first is not last:
                duration = last["time"] - first["time"]
                rates[node] = (last[name] - first[name]) / duration
        return rates

    def _sample_metrics(self) -> None:
        nodes = {}
        for node in self._nodes:
            if metrics := self._metrics_client.get_metrics(node):
                metrics["time"] = time.monotonic()
                metrics[_CPU_TIME] = self._accumulate_cpu_time(node, metrics[_CPU_TIME])
                nodes[node] = metrics
        self._rounds.append(nodes)

    def _accumulate_cpu_time(self, node: int, cpu_time: float) -> float:
        """Returns the total over all of the node's processes so far."""
        cpu_times = self._process_cpu_times[node]
        if cpu_time < cpu_times[-1]:
            cpu_times.append(0)
        cpu_times[-1] = cpu_time
        return sum(cpu_times)

    def _sample_status(self) -> None:
        reply = self._status_client.send_request("GET", "/v1/status")
        if reply.status != 200:
            return
        status = reply.json
        self._clock_offsets.append(parse_time(status["now"]) - reply.start)
        if self._epochs and status["epoch"] <= self._epochs[-1]["epoch"]:
            return
        nodes = status["nodes"]
        self._epochs.append(
            {
                "epoch": status["epoch"],
                "unix_time": reply.end // SECOND,
                "coordinator": status["coordinator"],
                "inactive": {
                    x["index"]: x["state"] for x in nodes if x["state"] != "active"
                },
                "load_average": round(os.getloadavg()[0], 1),
            }
        )
