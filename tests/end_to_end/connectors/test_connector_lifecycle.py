"""Takes each connector through the same faults, and compares history with its input."""

import contextlib
import signal
import subprocess
import sys
import time

import pytest

import twinwarp
from end_to_end.connectors import test_opcua_bridge
from ingest_support import MILLISECOND, MIN_OUTAGE_SEQUENCE, list_holding_sources
from local_cluster import REPOSITORY, wait_until
from mqtt_support import TIMING_OPTIONS, Bridge, Peer, run_broker
from pausable_proxy import start_proxy

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "1s", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [{"name": "counter", "object": "weld", "kind": "counter"}],
}
# Both programs take a count from each line of stdin, and print its timestamp.
WRITER_PROGRAM = """
import sys, twinwarp
client = twinwarp.Client(sys.argv[1], timeout=120)
with twinwarp.Writer(client, "plc", max_disorder=1) as writer:
    for line in sys.stdin:
        print(writer.write("counter", int(line)).time, flush=True)
"""
# Like Telegraf, it repeats its buffer with a new heartbeat until that is stored.
LINE_PROGRAM = """
import contextlib, http.client, select, sys, time, twinwarp
from urllib.request import urlopen
url = sys.argv[1] + "/api/v2/write?source=plc&max_disorder=1s"
lines = ""
while True:
    if select.select([sys.stdin], [], [], 0.1)[0]:
        if not (count := sys.stdin.readline().strip()):
            break
        print(now := time.time_ns(), flush=True)
        lines += f"counter value={count} {now}\\n"
    body = f"{lines}twinwarp_heartbeat value=1 {time.time_ns()}"
    with contextlib.suppress(OSError, http.client.HTTPException):
        urlopen(url, body.encode(), timeout=10).close()
        lines = ""
twinwarp.Client(sys.argv[1]).close_source("plc")
"""


def get_source_time():
    return time.time_ns() // MILLISECOND * MILLISECOND


class ProgramConnector:
    """Its device is in the same process, so it has no values while it is down."""

    has_queue = False

    def __init__(self, program, start_cluster, directory, cleanup):
        self.program, self.cleanup = program, cleanup
        self.cluster = start_cluster("--max-hold=2m", plant=PLANT, node_count=1)
        self.proxy = cleanup.enter_context(start_proxy(self.cluster.url))

    def start_process(self):
        self.process = subprocess.Popen(
            [sys.executable, "-c", self.program, self.proxy.url],
            env={"PYTHONPATH": str(REPOSITORY / "python")},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.cleanup.enter_context(self.process)
        self.cleanup.callback(self.process.kill)

    def send_count(self, count):
        print(count, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())

    def stop_process(self):
        self.process.stdin.close()


class MqttConnector:
    has_queue = True

    def __init__(self, start_cluster, directory, cleanup):
        self.cleanup = cleanup
        self.cluster = start_cluster("--max-hold=2m", plant=PLANT, node_count=1)
        self.broker = cleanup.enter_context(run_broker(directory))
        self.peer = cleanup.enter_context(contextlib.closing(Peer(self.broker)))
        url = f"mqtt://127.0.0.1:{self.broker.port}"
        self.proxy = cleanup.enter_context(start_proxy(url))
        self.broker.port = self.proxy.server_address[1]

    def start_process(self):
        self.process = Bridge(self.cluster, self.broker, *TIMING_OPTIONS).process
        self.cleanup.enter_context(self.process)
        self.cleanup.callback(self.process.kill)

    def send_count(self, count):
        source_time = time.time_ns()
        self.peer.publish("plant/counter", {"time": source_time, "value": count})
        return source_time

    def stop_process(self):
        self.process.send_signal(signal.SIGTERM)
        self.process.wait(60)
        # The bridge leaves its hold to a successor, here for 2 minutes.
        self.cluster.send_until_decided("DELETE", "/v1/sources/mqtt")


class OpcUaConnector:
    has_queue = True

    def __init__(self, start_cluster, directory, cleanup):
        self.site = test_opcua_bridge.Site(
            start_cluster, directory, cleanup, 1, ["counter"], "2m"
        )
        self.cluster = self.site.cluster
        url = f"opc.tcp://127.0.0.1:{self.site.port}"
        self.proxy = cleanup.enter_context(start_proxy(url))

    def start_process(self):
        url = self.proxy.url.replace("http", "opc.tcp")
        self.process = self.site.start_bridge("--server", url)

    def send_count(self, count):
        source_time = get_source_time()
        self.site.set_tag("counter", count, source_time)
        return source_time

    def stop_process(self):
        self.process.send_signal(signal.SIGTERM)


@pytest.fixture(
    params=[
        pytest.param((ProgramConnector, WRITER_PROGRAM), id="python"),
        pytest.param((ProgramConnector, LINE_PROGRAM), id="line_protocol"),
        pytest.param((MqttConnector,), id="mqtt"),
        pytest.param((OpcUaConnector,), id="opcua", marks=test_opcua_bridge.pytestmark),
    ]
)
def connector(request, start_cluster, tmp_path):
    create_connector, *arguments = request.param
    with contextlib.ExitStack() as cleanup:
        yield create_connector(*arguments, start_cluster, tmp_path, cleanup)


def test_history_and_observed_share_equal_what_was_sent(connector):
    cluster, sent = connector.cluster, []
    client = twinwarp.Client(cluster.url, timeout=60)

    def send_counts():
        for _ in range(3):
            sent.append((connector.send_count(len(sent) + 1), len(sent) + 1))

    def commit_current_time():
        # KPIs have a resolution of 1 ms.
        cluster.wait_for_commit(now := time.time_ns() + 2 * MILLISECOND)
        return now

    def start_connector():
        connector.start_process()
        wait_until(lambda: list_holding_sources(cluster))
        commit_current_time()

    def get_observed_share(start, end):
        kpis = cluster.get_json(f"/v1/kpis?object=weld&from={start}&to={end}")
        return kpis["object"]["observed_share"]

    start_connector()
    send_counts()
    connector.proxy.drops_next_request.set()
    send_counts()
    commit_current_time()

    connector.process.kill()
    connector.process.wait()
    if connector.has_queue:
        send_counts()
    start_connector()

    cluster.kill_node(0)
    send_counts()
    cluster.start_node(0)
    send_counts()
    stop_time = commit_current_time()
    assert get_observed_share(sent[0][0], stop_time) == 1

    connector.stop_process()
    assert connector.process.wait(60) == 0
    gap_start = commit_current_time()
    assert get_observed_share(gap_start, commit_current_time()) == 0

    start_connector()
    send_counts()
    end = commit_current_time()
    assert get_observed_share(sent[-3][0], end) == 1

    readings = list(client.iterate_readings(sent[0][0] - 1, end, sensor="counter"))
    (mark,) = [x for x in readings if x.value is None]
    assert mark.sequence >= MIN_OUTAGE_SEQUENCE and stop_time < mark.time <= gap_start
    # After its start, the OPC UA bridge stores the current value again.
    changes = {x.value: x.time for x in reversed(readings) if x is not mark}
    assert sorted((time_ns, value) for value, time_ns in changes.items()) == sent
    values = [x.value for x in readings if x is not mark]
    assert values == sorted(values)
    assert isinstance(connector, OpcUaConnector) or len(values) == len(sent)
