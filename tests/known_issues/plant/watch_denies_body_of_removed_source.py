"""A what-if reports a shipped body of a removed source as `unknown`.

An edit replaces the source. GET /v1/parts/ID still finds the body. With --control, the
edit changes the source's interval instead.
"""

from local_cluster import wait_until
from plant_support import IS_CONTROL, edit_object, run_check, start_cluster

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "500ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
}


def check_watch_status():
    fields = {"interval": "1s"} if IS_CONTROL else {"name": "supply"}
    with start_cluster(PLANT, node_count=1) as cluster:
        wait_until(lambda: cluster.get_totals()["shipped"] >= 3)
        cluster.apply_plant(edit_object(PLANT, "in", **fields))
        start_time = cluster.run_for(1)
        assert not cluster.get_json("/v1/parts/P0-1")["present"]
        request = {"at": start_time, "horizon": "1m", "changes": [{"watch": "P0-1"}]}
        response = cluster.send_until_decided("POST", "/v1/scenarios", request)
        assert response.status == 202, response.body
        path = f"/v1/scenarios/{response.json['id']}"
        wait_until(lambda: cluster.get_json(path)["status"] == "done")
        status = cluster.get_json(path)["result"]["departures"][0]["status"]
    return status == "left", "status=left", f"status={status}"


run_check(check_watch_status)
