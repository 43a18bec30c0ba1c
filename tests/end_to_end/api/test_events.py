"""The feed of committed events, through each of its clients."""

import collections
import contextlib
import json
import signal
import subprocess
import time
from pathlib import Path

import twinwarp

from end_to_end.backup.test_backup import create_backup
from end_to_end.backup.test_restore_gaps import restore_cluster
from end_to_end.plant.test_edited_history import apply_plant, commit_reading
from local_cluster import BINARY, parse_time, run_twinwarp, wait_until
from mqtt_support import Peer, run_broker
from support.api_contract import SECOND


def create_plant(has_belt=True):
    """Parts pass `queue` and `out` in zero time, and each object has its own LP."""
    belt = {"type": "transfer", "capacity": 50, "travel_time": "700ms"}
    objects = [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "50ms", "next": ["queue"]},
        {"name": "queue", "type": "buffer", "capacity": 3, "next": ["seal"]},
        {"name": "seal", "type": "station", "cycle_time": "30ms", "area": "paint"}
        | {"next": ["belt" if has_belt else "out"]},
        *[{"name": "belt", **belt, "next": ["out"]}] * has_belt,
        {"name": "out", "type": "sink"},
    ]
    return {
        "format": 1,
        "objects": [entry | {"lp": index} for index, entry in enumerate(objects)],
        "sensors": [
            {"name": "weld.fault", "object": "weld", "kind": "fault"},
            {"name": "seal.body", "object": "seal", "kind": "body_id"},
        ],
    }


def remove_markers(events):
    return [event for event in events if event["type"] != "progress"]


def parse_lines(text):
    """Ignores an incomplete last line."""
    return [json.loads(line) for line in text.split("\n")[:-1]]


def read_events(cluster, query, node=0):
    response = cluster.send_until_decided("GET", f"/v1/events?{query}", node=node)
    assert response.status == 200, response.body
    return remove_markers(parse_lines(response.body.decode()))


def read_states(cluster, names, at):
    return {
        name: cluster.get_json(f"/v1/objects/{name}?at={at}")["state"] for name in names
    }


def apply_events(states, events):
    """Returns the parts, the status and the number of departures of each object."""
    parts = {name: {x["id"] for x in state["parts"]} for name, state in states.items()}
    statuses = {name: state["status"] for name, state in states.items()}
    counts = collections.Counter({x: states[x]["departed_count"] for x in states})
    for event in events:
        name = event["object"]
        if event["type"] == "departed":
            parts[name].remove(event["part"])
            counts[name] += "to" in event or name == "out"
        if "replaced_part" in event:
            parts[name].remove(event["replaced_part"])
        if event["type"] == "entered" or "replaced_part" in event:
            parts[name].add(event["part"])
        statuses[name] = event.get("status", statuses[name])
    return parts, statuses, counts


@contextlib.contextmanager
def run_consumer(output, *command):
    with output.open("a") as file:
        process = subprocess.Popen(list(map(str, command)), stdout=file)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def wait_for_events(read_received, end):
    """Returns the events through `end`, once a later line has arrived."""
    wait_until(lambda: any(parse_time(x["time"]) > end for x in read_received()))
    return [x for x in remove_markers(read_received()) if parse_time(x["time"]) <= end]


def test_events_give_the_states_across_an_edit(start_cluster):
    cluster = start_cluster("--segment-duration", "1s", plant=create_plant())
    names = [entry["name"] for entry in create_plant()["objects"]]
    start = cluster.get_commit_point()
    commit_reading(cluster, "weld.fault", 1)
    commit_reading(cluster, "weld.fault", 0)
    commit_reading(cluster, "seal.body", "VIN1")
    plant = create_plant()
    plant["objects"][4]["travel_time"] = "300ms"
    switch_time = apply_plant(cluster, plant)
    cluster.wait_for_commit(switch_time + SECOND)

    for end in (switch_time, switch_time + 1, switch_time + SECOND):
        events = read_events(cluster, f"from={start}&to={end}")
        assert apply_events(read_states(cluster, names, start), events) == apply_events(
            read_states(cluster, names, end), []
        )
    assert [x["active"] for x in events if x["type"] == "alarm"] == [True, False]
    assert any(x.get("part") == "VIN1" for x in events)
    assert any(x["object"] == "queue" for x in events)
    cursors = [event["cursor"] for event in events]
    assert cursors == sorted(set(cursors))
    for index in range(0, len(events), len(events) // 7):
        query = f"cursor={cursors[index]}&to={end}"
        assert read_events(cluster, query, node=index % 5) == events[index + 1:]
    assert read_events(cluster, f"from={start}&to={end}&area=paint&types=status") == [
        x for x in events if (x["object"], x["type"]) == ("seal", "status")
    ]
    with twinwarp.Client(cluster.url) as client:
        assert remove_markers(client.iterate_events(start, end, object_name="out")) == [
            x for x in events if x["object"] == "out"
        ]


def test_followers_have_no_gap_and_no_repeat_through_failures(start_cluster, tmp_path):
    cluster = start_cluster(plant=create_plant())
    start = cluster.get_commit_point()
    paths = [tmp_path / "eventsource", tmp_path / "command"]
    with run_consumer(
        paths[0],
        *("node", Path(__file__).with_name("print_events.cjs")),
        f"{cluster.url}/v1/events?follow=true&from={start}",
    ), run_consumer(
        paths[1], BINARY, "events", "--url", cluster.url, "--follow", "--from", start
    ), twinwarp.Client(cluster.url) as client:
        iterator = client.iterate_events(start, follow=True)
        iterated = [next(iterator)]
        wait_until(lambda: all(path.read_text() for path in paths))
        # Node 4 reads the history for the others, and node 0 serves the consumers.
        for node in (4, 0):
            cluster.kill_node(node)
            cluster.wait_for_commit(time.time_ns(), node=1)
            cluster.start_node(node)
        cluster.signal_node(4, signal.SIGSTOP)
        end = time.time_ns() + SECOND
        cluster.wait_for_commit(end)
        expected = read_events(cluster, f"from={start}&to={end}")
        for path in paths:
            events = wait_for_events(lambda: parse_lines(path.read_text()), end)
            assert events == expected
        while parse_time((event := next(iterator))["time"]) <= end:
            iterated.append(event)
        cluster.signal_node(4, signal.SIGCONT)
    assert len(expected) > 100
    assert remove_markers(iterated) == expected


def test_publisher_resumes_from_its_saved_cursor(start_cluster, tmp_path):
    cluster = start_cluster(plant=create_plant(), node_count=1)
    start = cluster.get_commit_point()
    cursor_file = tmp_path / "cursor"
    received = {}
    with run_broker(tmp_path) as broker, contextlib.closing(Peer(broker)) as peer:
        peer.client.subscribe("twinwarp/events/#", 1)
        assert peer.messages.get(timeout=60) is None

        def read_received():
            while not peer.messages.empty():
                message = peer.messages.get()
                event = json.loads(message.payload)
                assert message.topic.split("/")[2:] == [
                    event[name] for name in ("type", "object") if name in event
                ]
                received.setdefault(event["cursor"], event)
            return list(received.values())

        for _ in range(2):
            end = time.time_ns() + SECOND // 2
            with run_consumer(
                tmp_path / "output",
                *(BINARY, "events", "--url", cluster.url, "--follow", "--from", start),
                *("--broker", "127.0.0.1", "--broker-port", broker.port),
                *("--cursor-file", cursor_file),
            ):
                events = wait_for_events(read_received, end)
    assert events == read_events(cluster, f"from={start}&to={end}")
    assert cursor_file.read_text().strip() > events[0]["cursor"]


def test_cursor_file_advances_without_a_matching_event(start_cluster, tmp_path):
    cluster = start_cluster(plant=create_plant(), node_count=1)
    cluster.wait_for_commit(time.time_ns())
    path = tmp_path / "cursor"
    arguments = ("--url", cluster.url, "--types", "alarm", "--cursor-file", path)

    assert run_twinwarp("events", *arguments).stdout == ""
    first_cursor = path.read_text()
    cluster.wait_for_commit(time.time_ns())
    assert run_twinwarp("events", *arguments).stdout == ""

    assert path.read_text() > first_cursor


def test_refuses_invalid_requests_and_outdated_cursors(start_cluster, tmp_path):
    options = ("--retention", "4s", "--segment-duration", "500ms")
    cluster = start_cluster(*options, plant=create_plant(), node_count=1)

    def get_status_code(query):
        return cluster.send_until_decided("GET", f"/v1/events?{query}").status

    def get_cursor():
        output = run_twinwarp("events", "--url", cluster.url).stdout
        return parse_lines(output)[-1]["cursor"]

    cursor = get_cursor()
    for query in ("cursor=x", f"cursor={cursor}&from=0", "types=x", "area=x"):
        assert get_status_code(query) == 400
    assert get_status_code("follow=true&to=0") == 400
    assert get_status_code("object=x") == 404
    assert get_status_code(f"follow=true&from={time.time_ns() + 60 * SECOND}") == 409
    wait_until(lambda: get_status_code(f"cursor={cursor}") == 410)
    create_backup(cluster, tmp_path / "backup")
    cursor = get_cursor()
    restore_cluster(cluster, tmp_path / "backup")
    response = cluster.send_until_decided("GET", f"/v1/events?cursor={cursor}")
    assert response.status == 410 and b"restored" in response.body


def test_command_follows_a_quiet_plant(start_cluster, tmp_path):
    cluster = start_cluster(plant=create_plant(), node_count=1)
    path = tmp_path / "output"
    command = (BINARY, "events", "--url", cluster.url, "--types", "alarm")
    with run_consumer(path, *command, "--follow"):
        wait_until(path.read_text)
        commit_reading(cluster, "weld.fault", 1)
        end = cluster.get_commit_point()
        events = wait_for_events(lambda: parse_lines(path.read_text()), end)
    assert [(x["sensor"], x["active"]) for x in events] == [("weld.fault", True)]
    # Both clients ask for markers, and drop them.
    assert parse_lines(run_twinwarp(*command[1:]).stdout) == events
    with twinwarp.Client(cluster.url) as client:
        assert list(client.iterate_events(types=["alarm"])) == events


def test_cursor_stays_valid_after_its_object_is_removed(start_cluster):
    cluster = start_cluster(plant=create_plant(), node_count=1)
    end = apply_plant(cluster, create_plant(has_belt=False)) + SECOND
    cluster.wait_for_commit(end)
    cursor = read_events(cluster, f"to={end}")[-1]["cursor"]
    assert read_events(cluster, f"cursor={cursor}&object=belt") == []
