"""The rows of GET /v1/kpis/stations across edits of the plant."""

from end_to_end.known_issues.plants import (
    commit_request,
    create_line,
    create_plant,
    create_station,
    get_start_time,
)
from support.api_contract import MILLISECOND, ApiClient


def test_station_row_covers_the_former_type(start_cluster):
    conveyor = {"name": "seal", "type": "conveyor", "capacity": 1, "travel_time": "1s"}
    plant = create_plant(create_line(conveyor))
    options = ("--forecast-horizon=0s", "--initial-downtime=1m")
    api = ApiClient(start_cluster(*options, plant=plant, node_count=1))
    edited_plant = create_plant(create_line(create_station("seal", "1s")))
    end = commit_request(api, "/v1/plant", edited_plant) + MILLISECOND
    interval = {"from_": get_start_time(api), "to": end}

    (row,) = api.get_json("/v1/kpis/stations", **interval)["rows"]

    kpis = api.get_json("/v1/kpis", object="seal", **interval)["object"]
    assert kpis["job_count"] > 50
    assert row["job_count"] == kpis["job_count"]
