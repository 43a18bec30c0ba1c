"""Line protocol: the series that owns a sensor, and the order of its values."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from ingest_support import INGEST_PLANT, SECOND, export_readings, get_future_time
from local_cluster import run_twinwarp

NAMES = [f"Temperature{index}" for index in range(40)]
SENSORS = [{"name": name, "object": "weld", "kind": "analog"} for name in NAMES]
PLANT = INGEST_PLANT | {"sensors": INGEST_PLANT["sensors"] + SENSORS}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(plant=PLANT)


def write_point(cluster, point, query="", node=0):
    """Returns whether the sensor of `point` belongs to its series."""
    line = f"{point} {get_future_time(30 * SECOND)}".encode()
    path = f"/api/v2/write?{query}"
    response = cluster.send_until_decided("POST", path, line, node=node)
    assert response.status == 204 or "would merge" in response.json["message"]
    return response.status == 204


def test_concurrent_series_get_one_owner(cluster):
    def write_oven(name, oven, node):
        return write_point(cluster, f"modbus,device={oven} {name}=1", node=node)

    with ThreadPoolExecutor(2) as executor:
        for name in NAMES[2:]:
            list(executor.map(write_oven, [name] * 2, (1, 4), (1, 4)))
            owners = {x for x in (1, 4) for node in (1, 4) if write_oven(name, x, node)}
            assert len(owners) <= 1


def test_ignore_fields_does_not_release_a_sensor(cluster):
    def write_tags(tags, ignored):
        point = f"modbus,{tags} Temperature0=1"
        return write_point(cluster, point, f"ignore_fields={ignored}")

    assert write_tags(r"device=1,host=a,shift=early\ shift", "host,uptime")
    assert not write_tags(r"device=2,host=a,shift=early\ shift", "uptime,host")
    assert not write_tags("device=2,host=a,shift=late", "shift")
    assert not write_tags("device=1,host=a,shift=late", "host")
    assert write_tags("device=1,host=b,shift=late", "shift")


def test_node_id_beside_a_sensor_tag_may_change(cluster):
    def write_tags(tags):
        return write_point(cluster, f"opcua,{tags} value=1")

    assert write_tags(r"id=ns\=3;s\=Voltage,sensor=weld.current")
    assert write_tags(r"id=ns\=3;s\=Current,sensor=weld.current")
    assert not write_tags(r"device=2,id=ns\=3;s\=Current,sensor=weld.current")
    assert write_tags("id=1,sensor=Temperature1")
    assert not write_tags("id=2,sensor=Temperature1")


@pytest.mark.parametrize(
    "requests, expected",
    [
        (["01", "0", "0"], [0, 1, 0]),
        (["0", "1", "0", "1"], [0, 1, 0, 1]),
        # Telegraf's retry also has the lines that were added meanwhile.
        (["0", "01", "01"], [0, 1]),
    ],
)
def test_last_value_of_a_timestamp_counts(cluster, requests, expected):
    time = get_future_time(6 * SECOND)
    for values in requests:
        body = "".join(f"weld fault={value}i {time}\n" for value in values)
        path = "/api/v2/write?source=ordered&max_disorder=1s"
        cluster.send_until_decided("POST", path, body.encode())
    cluster.send_until_decided("DELETE", "/v1/sources/ordered")

    assert [value for *_, value in export_readings(cluster, time, time)] == expected


def test_value_returns_within_a_second_and_precedes_the_close(start_cluster):
    cluster = start_cluster("--max-hold=5m", plant=INGEST_PLANT, node_count=1)
    second = get_future_time(2 * SECOND) // SECOND
    time = second * SECOND
    hold = {"source": "holder", "watermark": get_future_time(0), "readings": []}
    assert cluster.send_until_decided("POST", "/v1/readings", hold).status == 200
    path = "/api/v2/write?precision=s&source=telegraf&max_disorder=1s"
    for values in ("01", "0"):
        body = "".join(f"weld fault={value}i {second}\n" for value in values)
        assert cluster.send_until_decided("POST", path, body.encode()).status == 204
    for source in ("telegraf", "holder"):
        cluster.send_until_decided("DELETE", f"/v1/sources/{source}")

    *readings, mark = export_readings(cluster, time, max(time + 1, get_future_time()))
    assert readings == [("weld.fault", time, value) for value in (0, 1, 0)]
    assert (mark[0], mark[2]) == ("weld.fault", None) and mark[1] > time
    state = cluster.get_json(f"/v1/objects/weld?at={time}")["state"]
    assert state["sensors"]["weld.fault"]["value"] == 0
    assert state["status"] != "down"


def test_delayed_request_restores_no_value(cluster):
    def write_values(values, heartbeat_time):
        body = "".join(f"weld fault={value}i {time}\n" for value in values)
        body += f"twinwarp_heartbeat alive=1i {heartbeat_time}"
        path = "/api/v2/write?source=delayed&max_disorder=1s"
        cluster.send_until_decided("POST", path, body.encode())
        cluster.send_until_decided("DELETE", "/v1/sources/delayed")
        end_time = max(time, get_future_time(0))
        readings = export_readings(cluster, time, end_time, is_source_closed=True)
        return [value for sensor, _, value in readings if sensor == "weld.fault"]

    time = get_future_time(6 * SECOND)
    assert write_values("10", time) == [1, 0]
    assert write_values("1", time - 1) == [1, 0]
    # A later heartbeat shows that the request is no copy. It follows a close.
    assert write_values("1", get_future_time(30 * SECOND)) == [1, 0, None, 1]


def test_telegraf_gets_no_status_that_delays_its_retry(start_cluster):
    cluster = start_cluster(plant=PLANT)
    for index in range(1, 5):
        cluster.kill_node(index)

    for agent, status in (("Telegraf/1.42.0 Go/1.26", 500), ("curl/8", 503)):
        line = f"weld current=1 {get_future_time()}".encode()
        headers = {"User-Agent": agent}
        response = cluster.send_request("POST", "/api/v2/write", line, headers=headers)
        assert response.status == status


def test_restored_cluster_knows_the_owner(start_cluster, tmp_path):
    cluster = start_cluster(plant=PLANT, node_count=1)
    assert write_point(cluster, "modbus,device=1 Temperature0=1")
    run_twinwarp("backup", "--url", cluster.url, "--output", tmp_path)
    cluster.stop()

    cluster = start_cluster(backup=tmp_path)
    assert not write_point(cluster, "modbus,device=2 Temperature0=1")
    assert write_point(cluster, "modbus,device=1 Temperature0=1")


def test_conflict_before_a_duplicate_is_not_resent(cluster):
    time = get_future_time(6 * SECOND)
    readings = [{"sensor": "weld.fault", "time": time, "value": x} for x in (0, 1, 0)]
    body = {"readings": readings, "resend_late": True}
    cluster.send_until_decided("POST", "/v1/readings", body)

    assert export_readings(cluster, time, time) == [("weld.fault", time, 0)]
