"""A robot's fault that stays set during its station's stop_for counts as repair time.

Each repair takes 5 minutes, as modeled. One fault lasts through a planned stop of 8 h.
--control applies the stop to the robot as well as to its station.
"""

import model_support as support
from model_support import create_object, create_reading


def check_promise() -> tuple[bool, str]:
    plant = support.create_single_station_plant(cycle_time="60s")
    plant["objects"].append(
        create_object("arm", "robot", station="weld", mtbf="exponential 55m", mttr="5m")
    )
    plant["sensors"] = [{"name": "arm.fault", "object": "arm", "kind": "fault"}]
    readings = [create_reading("arm.fault", 1, 0)]
    for hour in [*range(11), *range(19, 47)]:
        end_hour = 19 if hour == 10 else hour + 1
        readings.append(create_reading("arm.fault", 3600 * hour + 3300, 1))
        readings.append(create_reading("arm.fault", 3600 * end_hour, 0))
    readings += [
        create_reading(f"{name}:stop_for", 11 * 3600 - 120, "8h")
        for name in (["weld", "arm"] if support.IS_CONTROL else ["weld"])
    ]
    inputs = {"readings": readings, "sample_interval": "24h"}
    result = support.simulate_plant(
        plant, "48h", "--forecast-replications", 30, **inputs
    )
    job_counts = result["samples"][-1]["forecast_job_counts"]
    job_count = sum(job_counts) / len(job_counts)
    mttr = support.get_estimate(result.get("estimates", {}), "arm", "mttr")
    return (
        abs(job_count / 1320 - 1) < 0.04,
        (
            f"expected about 1320 forecast jobs and mttr=5m, actual {job_count:.0f} and"
            f" {mttr}"
        ),
    )


support.run_case(check_promise)
