"""KPIs state the share of their interval that sensors observed."""

import time

import pytest

from local_cluster import parse_time, run_twinwarp, wait_until
from support.api_contract import MILLISECOND, SECOND, ApiClient, create_reading

STATION = {"type": "station", "cycle_time": "200ms"}
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "area": "body", "next": ["weld"]},
        {"name": "weld", **STATION, "area": "body", "next": ["seal"]},
        {"name": "seal", **STATION, "area": "paint", "next": ["out"]},
        {"name": "out", "type": "sink", "area": "yard"},
    ],
    "sensors": [
        {"name": "weld.fault", "object": "weld", "kind": "fault"},
        {"name": "seal.running", "object": "seal", "kind": "running"},
    ],
}


def get_observed_shares(report):
    scopes = {"plant": report["plant"], **report["areas"]}
    return {name: kpis["observed_share"] for name, kpis in scopes.items()}


def test_fault_sensor_observes_nothing_after_a_lost_hold(start_cluster):
    api = ApiClient(start_cluster("--max-hold=1s", plant=PLANT, node_count=1))
    begin = time.time_ns() + SECOND
    api.post_readings([create_reading("seal.running", begin, 1)])
    readings = [create_reading("weld.fault", begin + x, 0) for x in (0, SECOND)]
    fields = {"source": "plc", "watermark": begin}
    wait_until(lambda: api.post_readings(readings, **fields).status == 200)
    end = begin + 2 * SECOND
    api.cluster.wait_for_commit(end)

    report = api.get_json("/v1/kpis", from_=begin, to=end, step="1s")
    assert list(map(get_observed_shares, [report, *report["steps"]])) == [
        {"plant": 0.75, "body": 0.5, "paint": 1, "yard": None},
        {"plant": 1, "body": 1, "paint": 1, "yard": None},
        {"plant": 0.5, "body": 0, "paint": 1, "yard": None},
    ]

    def get_warning(*options):
        return run_twinwarp(
            *("query", "--kpis", "--url", api.cluster.url),
            *("--from", begin, "--to", end, *options),
        ).stderr

    assert "observed_share=0.750: the plant was not wholly" in get_warning()
    assert "observed_share=0.500: the object" in get_warning("--object=weld")
    assert "observed_share=null" in get_warning("--object=out")
    assert get_warning("--object=seal") == ""


def test_share_follows_edits_of_sensors_and_areas(start_cluster):
    api = ApiClient(start_cluster(plant=PLANT, node_count=1))
    begin = time.time_ns() + SECOND
    api.post_readings(
        [create_reading(name, begin, 1) for name in ("weld.fault", "seal.running")]
    )
    api.cluster.wait_for_commit(begin + 500 * MILLISECOND)
    plant = api.get_json("/v1/plant")
    plant["objects"][1]["area"] = "frame"
    plant["sensors"][1] = {"name": "seal.fault", "object": "seal", "kind": "fault"}
    edit_time = parse_time(api.send_request("POST", "/v1/plant", plant).json["after"])
    end = edit_time + 500 * MILLISECOND
    api.cluster.wait_for_commit(end)

    share = (edit_time - begin) / (end - begin)
    assert get_observed_shares(api.get_json("/v1/kpis", from_=begin, to=end)) == {
        "plant": pytest.approx((1 + share) / 2, abs=0.005),
        "body": 1,
        "frame": 1,
        "paint": pytest.approx(share, abs=0.005),
        "yard": None,
    }
