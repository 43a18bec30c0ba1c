"""`simulate` ignores an edited time_zone if the file has another zone's utc_offsets.

The file is the download of GET /v1/plant, with Asia/Tokyo in place of UTC. The
simulated hours are outside the shift in Tokyo. --control also deletes utc_offsets.
"""

import model_support as support


def check_promise() -> tuple[bool, str]:
    plant = support.create_single_station_plant(cycle_time="60s")
    plant.update(
        calendar="day", calendars=[support.create_calendar("day", "06:00", "14:00")]
    )
    with support.start_cluster(plant, node_count=1) as cluster:
        plant = cluster.get_json("/v1/plant")
    plant["calendars"][0]["time_zone"] = "Asia/Tokyo"
    if support.IS_CONTROL:
        del plant["calendars"][0]["utc_offsets"]
    elif support.validate_plant(plant).returncode != 0:
        return True, "expected job_count=0 or a refusal, actual a refusal"
    job_count = support.simulate_plant(plant, "8h")["kpis"]["plant"]["job_count"]
    return job_count == 0, f"expected job_count=0 or a refusal, actual {job_count}"


support.run_case(check_promise)
