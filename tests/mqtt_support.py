"""A Mosquitto broker on loopback, a client of it, and twinwarp mqtt-bridge."""

import contextlib
import getpass
import json
import queue
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import paho.mqtt.client as mqtt

from ingest_support import list_holding_sources
from local_cluster import BINARY, LocalCluster, wait_until

# The bridge holds the commit point through every outage of these tests.
CLUSTER_OPTIONS = ("--lateness", "0s", "--max-hold", "2m")
TOPICS = ("plant/#", "spBv1.0/#")
# A wait for publishers would hide a watermark that advances too early.
TIMING_OPTIONS = ("--max-disorder=1500ms", "--max-publisher-wait=0s")


class Broker:
    def __init__(self, directory: Path, settings: str = "allow_anonymous true") -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        self.directory = directory
        self.config = directory / "mosquitto.conf"
        self.config.write_text(
            f"listener {self.port} 127.0.0.1\n{settings}\n"
            f"user {getpass.getuser()}\nlog_dest none\nmax_queued_messages 0\n"
            f"persistence true\npersistence_location {directory}/\n"
        )
        self.database = directory / "mosquitto.db"
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen(["/usr/sbin/mosquitto", "-c", self.config])
        wait_until(self.is_listening)

    def is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def save_database(self) -> None:
        """Mosquitto keeps its queues in memory between saves."""
        self.database.unlink(missing_ok=True)
        self.process.send_signal(signal.SIGUSR1)
        wait_until(self.database.exists)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Peer:
    """A gateway that publishes, and receives refusals and commands."""

    def __init__(
        self, broker: Broker, protocol: int = mqtt.MQTTv311, username: str = ""
    ) -> None:
        self.messages: queue.Queue[Any] = queue.Queue()
        self.client = mqtt.Client(protocol=protocol)
        if username:
            self.client.username_pw_set(username)
        self.client.on_message = lambda _, __, message: self.messages.put(message)
        self.client.on_subscribe = lambda *_: self.messages.put(None)
        self.client.connect("127.0.0.1", broker.port)
        self.client.subscribe([("twinwarp/+/refusals", 1), ("spBv1.0/+/NCMD/+", 0)])
        self.client.loop_start()
        assert self.messages.get(timeout=60) is None

    def publish(self, topic: str, payload: Any, qos: int = 1, **options: Any) -> None:
        if not isinstance(payload, bytes):
            payload = json.dumps(payload)
        info = self.client.publish(topic, payload, qos=qos, **options)
        info.wait_for_publish(60)
        assert info.is_published()

    def publish_series(self, count: int) -> list[tuple[str, int, int]]:
        """Returns the readings, once the broker has acknowledged them."""
        readings = []
        for index in range(count):
            sensor, now = ("weld.current", "seal.flow")[index % 2], time.time_ns()
            self.publish(f"plant/{sensor}", {"time": now, "value": index})
            readings.append((sensor, now, index))
        return readings

    def receive_refusals(self, count: int) -> list[Any]:
        refusals: list[Any] = []
        while len(refusals) < count:
            refusals += json.loads(self.messages.get(timeout=60).payload)["refused"]
        return refusals

    def close(self) -> None:
        self.client.disconnect()
        self.client.loop_stop()


class Bridge:
    def __init__(
        self,
        cluster: LocalCluster,
        broker: Broker,
        *options: str,
        topics: Sequence[str] = TOPICS,
    ) -> None:
        self.command = [str(BINARY), "mqtt-bridge", "--json", "--url", *cluster.urls]
        self.command += ["--broker=127.0.0.1", f"--broker-port={broker.port}"]
        self.command += ["--topic", *topics, *options]
        self.command += [f"--state-file={broker.directory}/arrivals"]
        self.log_path = broker.directory / "bridge.log"
        self.start()

    def start(self) -> None:
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                self.command, stdout=subprocess.PIPE, stderr=log
            )

    def read_log(self) -> str:
        return self.log_path.read_text()

    def kill(self) -> None:
        self.process.kill()
        self.process.communicate()

    def stop(self) -> Any:
        self.process.terminate()
        output = self.process.communicate(timeout=60)[0]
        assert self.process.returncode == 0
        return json.loads(output)


@contextlib.contextmanager
def run_broker(directory: Path, settings: str = "") -> Iterator[Broker]:
    broker = Broker(directory, f"allow_anonymous true\n{settings}")
    try:
        yield broker
    finally:
        broker.kill()


@contextlib.contextmanager
def run_bridge(
    cluster: LocalCluster,
    broker: Broker,
    *options: str,
    topics: Sequence[str] = TOPICS,
    timing_options: Sequence[str] = TIMING_OPTIONS,
) -> Iterator[Bridge]:
    bridge = Bridge(cluster, broker, *timing_options, *options, topics=topics)
    try:
        if "--no-hold" in options:
            wait_until(lambda: "subscribed" in bridge.read_log())
        else:
            wait_until(lambda: "mqtt" in list_holding_sources(cluster))
        yield bridge
    finally:
        bridge.process.kill()
        bridge.process.wait()
        print(bridge.read_log(), file=sys.stderr)
        cluster.send_until_decided("DELETE", "/v1/sources/mqtt")
