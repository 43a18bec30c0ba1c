"""A transfer whose parts are all in transit counts as starved, and its area has oee 0.

--control uses a conveyor with the same capacity and travel_time.
"""

import model_support as support
from model_support import create_object


def check_promise() -> tuple[bool, str]:
    link_type = "conveyor" if support.IS_CONTROL else "transfer"
    plant = support.create_plant(
        create_object("source", "source", "weld"),
        create_object("weld", "station", "link", cycle_time="60s"),
        create_object(
            "link", link_type, "sink", capacity=30, travel_time="5m", area="link"
        ),
        create_object("sink", "sink"),
    )
    kpis = support.simulate_plant(plant, "8h")["kpis"]["areas"]["link"]
    assert kpis["job_count"] > 400, kpis
    return (
        kpis["starved_share"] < 0.05,
        (
            "expected starved_share near 0 with"
            f" work_in_progress={kpis['work_in_progress']:.1f}, actual"
            f" {kpis['starved_share']:.2f} and oee={kpis['oee']}"
        ),
    )


support.run_case(check_promise)
