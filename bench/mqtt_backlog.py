"""Sends the reference load through Mosquitto, with one backlog of all gateways.

Each gateway publishes its analog readings every 100 ms with QoS 1, except during
the outage. Compares the committed history with what was sent.
"""

import argparse
import contextlib
import gc
import itertools
import json
import tempfile
import time
from pathlib import Path
from typing import Any

from commit_sampler import CommitSampler
from harness.client import MILLISECOND, SECOND, Endpoints
from ingest_support import export_readings
from local_cluster import LocalCluster, run_twinwarp
from mqtt_support import Broker, Peer, run_bridge, run_broker
from percentiles import compute_percentiles

GATEWAY_COUNT = 80
FLUSH_INTERVAL = 100 * MILLISECOND
# Before the outage, and after it.
STEADY_DURATION = 10 * SECOND

Reading = tuple[str, int, Any]


class Gateway:
    def __init__(self, broker: Broker, index: int, sensors: list[Any]) -> None:
        self.topic = f"plant/gateway-{index}"
        self.sensors = itertools.cycle(sensors)
        self.payloads: list[str] = []
        self.client = Peer(broker).client

    def sample_sensors(self, end_time: int, reading_count: int) -> list[Reading]:
        interval = FLUSH_INTERVAL // reading_count
        readings = [
            (sensor["name"], end_time - index * interval, sensor.get("min", 0))
            for index, sensor in zip(reversed(range(reading_count)), self.sensors)
        ]
        entries = ('{"sensor":"%s","time":%d,"value":%r}' % x for x in readings)
        self.payloads.append(f"[{','.join(entries)}]")
        return readings

    def flush_readings(self) -> None:
        for payload in self.payloads:
            self.client.publish(self.topic, payload, qos=1)
        self.payloads.clear()


def send_readings(gateways: list[Gateway], rate: int, outage: range) -> list[Reading]:
    readings = []
    flush_size = rate * FLUSH_INTERVAL // SECOND
    start_time, end_time = outage.start - STEADY_DURATION, outage.stop + STEADY_DURATION
    for flush_time in range(start_time, end_time, FLUSH_INTERVAL):
        time.sleep(max(flush_time - time.time_ns(), 0) / SECOND)
        for index, gateway in enumerate(gateways):
            reading_count = (flush_size + index) // len(gateways)
            readings += gateway.sample_sensors(flush_time, reading_count)
            if flush_time not in outage:
                gateway.flush_readings()
    for gateway in gateways:
        gateway.client.publish(f"{gateway.topic}/status", "offline", qos=1)
    return readings


def measure_backlog(
    cluster: LocalCluster, broker: Broker, options: argparse.Namespace
) -> dict[str, Any]:
    sensors = cluster.get_json("/v1/sensors")["sensors"]
    sensors = [sensor for sensor in sensors if sensor["kind"] == "analog"]
    size = len(sensors) // GATEWAY_COUNT
    gateways = [
        Gateway(broker, index, sensors[index * size : (index + 1) * size])
        for index in range(GATEWAY_COUNT)
    ]
    with CommitSampler(Endpoints(cluster.urls)) as sampler:
        start_time = time.time_ns() + STEADY_DURATION
        end_time = start_time + options.outage_seconds * SECOND
        sent = send_readings(gateways, options.rate, range(start_time, end_time))
        lags = sampler.list_lags(start_time - STEADY_DURATION // 2, start_time)
        recovery = sampler.measure_recovery(end_time, sent[-1][1], SECOND)
    exported = export_readings(cluster, min(x[1] for x in sent), sent[-1][1])
    stored = [reading for reading in exported if reading[2] is not None]
    return {
        "sent_count": len(sent),
        "backlog_count": options.rate * options.outage_seconds,
        "stored_count": len(stored),
        "missing_count": len(set(sent) - set(stored)),
        "steady_lag_ms": compute_percentiles(lags, MILLISECOND),
        "lag_under_1s_after_s": round(recovery / SECOND, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=30000)
    parser.add_argument("--outage-seconds", type=int, default=5)
    options = parser.parse_args()
    # A collection of the sent readings would delay the gateways.
    gc.disable()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        plant = directory / "plant.json"
        run_twinwarp("generate", "--objects", 60000, "--lps", 400, "--output", plant)
        cluster = stack.enter_context(
            LocalCluster(directory / "cluster", plant, "--lateness=0s")
        )
        broker = stack.enter_context(run_broker(directory))
        will_option = "--will-topic=plant/+/status"
        with run_bridge(cluster, broker, will_option, timing_options=()):
            print(json.dumps(measure_backlog(cluster, broker, options)))


if __name__ == "__main__":
    main()
