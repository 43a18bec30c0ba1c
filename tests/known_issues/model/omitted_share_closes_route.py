"""`validate` accepts `shares` without a successor, which then gets no parts.

The plant names only the 5% share of an audit. --control also names the main route's
95%.
"""

import model_support as support
from model_support import create_object


def check_promise() -> tuple[bool, str]:
    shares = {"audit": 5, "main": 95} if support.IS_CONTROL else {"audit": 5}
    routing = {"routing": "percentage", "shares": shares}
    plant = support.create_plant(
        create_object("source", "source", "weld"),
        create_object("weld", "station", "main", "audit", cycle_time="60s", **routing),
        create_object("main", "station", "sink", cycle_time="30s", area="main"),
        create_object("audit", "station", "sink", cycle_time="30s"),
        create_object("sink", "sink"),
    )
    if not support.IS_CONTROL and support.validate_plant(plant).returncode != 0:
        return True, "expected jobs on the main route or a refusal, actual a refusal"
    job_count = support.simulate_plant(plant, "8h")["kpis"]["areas"]["main"][
        "job_count"
    ]
    return (
        job_count > 0,
        f"expected jobs on the main route or a refusal, actual job_count={job_count}",
    )


support.run_case(check_promise)
