"""An area's job_count counts a body again when a later area's repair leads back to it.

Every fifth inspection sends the body through the paint booth again. With --control, the
inspection belongs to the booth's area.
"""

import model_support as support
from model_support import create_object


def check_promise() -> tuple[bool, str]:
    inspection_area = "paint" if support.IS_CONTROL else "quality"
    inspection = {"cycle_time": "40s", "rework": "repair", "rework_rate": 0.2}
    plant = support.create_plant(
        create_object("source", "source", "booth", interval="2m", area="paint"),
        create_object("booth", "station", "check", cycle_time="40s", area="paint"),
        create_object(
            "check", "inspection", "sink", area=inspection_area, **inspection
        ),
        create_object(
            "repair",
            "conveyor",
            "booth",
            capacity=50,
            travel_time="10m",
            area="quality",
        ),
        create_object("sink", "sink", area="quality"),
    )
    result = support.simulate_plant(plant, "80h")
    body_count = result["parts"]["entered"]
    job_count = result["kpis"]["areas"]["paint"]["job_count"]
    return (
        job_count <= body_count,
        (
            f"expected a job_count of at most the {body_count} entered bodies, actual"
            f" {job_count}"
        ),
    )


support.run_case(check_promise)
