"""An edit that follows another one from the same revision."""

import copy
import json

from ingest_support import get_future_time
from local_cluster import parse_time, run_twinwarp_json
from support.api_contract import LINE_PLANT, SECOND


def rename_source(name):
    plant = copy.deepcopy(LINE_PLANT)
    source = plant["objects"][0]
    source.update(renamed_from=source["name"], name=name)
    for sensor in plant["sensors"]:
        if sensor["object"] == source["renamed_from"]:
            sensor["object"] = name
    return plant


def test_repeated_apply_waits_for_the_commit(start_cluster, tmp_path):
    node = start_cluster(plant=LINE_PLANT, node_count=1)
    # The switch follows this change.
    changes = [{"object": "weld", "stop_for": "1s"}]
    body = {"time": get_future_time(6 * SECOND), "changes": changes}
    node.send_until_decided("POST", "/v1/changes", body)
    plant = rename_source("first")
    assert node.send_until_decided("POST", "/v1/plant", plant).status == 200
    path = tmp_path / "plant.json"
    path.write_text(json.dumps(plant))
    outcome = run_twinwarp_json("plant", "apply", path, "--url", node.url)
    assert (outcome["revision"], outcome["difference_count"]) == (1, 0)
    assert node.get_commit_point() > parse_time(outcome["after"])


def test_stale_rename_is_a_conflict(start_cluster):
    node = start_cluster(plant=LINE_PLANT, node_count=1)
    statuses = [
        node.send_until_decided(
            "POST", f"/v1/plant?base_revision={revision}", rename_source(name)
        ).status
        for revision, name in ((0, "first"), (0, "first"), (0, "other"), (1, "other"))
    ]
    assert statuses == [200, 200, 409, 400]
