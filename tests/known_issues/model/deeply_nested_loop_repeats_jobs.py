"""An area counts a body more than once in 64 nested repair loops.

--control has 63.
"""

from model_support import IS_CONTROL, create_object, create_plant, run_case
from model_support import simulate_plant

DEPTH = 63 if IS_CONTROL else 64


def check_promise() -> tuple[bool, str]:
    objects = [create_object("source", "source", "s0", interval="1h", area="s0")]
    for index in range(2 * DEPTH):
        name = f"s{index}"
        entry = create_object(name, "inspection", f"s{index + 1}", cycle_time="1s")
        if index >= DEPTH:
            rate = 0.2 if index < DEPTH + 2 else 0.01
            entry |= {"rework": f"s{2 * DEPTH - 1 - index}", "rework_rate": rate}
        objects.append(entry | {"area": name})
    plant = create_plant(*objects, create_object(f"s{2 * DEPTH}", "sink"))
    kpis = simulate_plant(plant, "100h50m")["kpis"]
    assert kpis["plant"]["job_count"] == 100, kpis
    actual = {area["job_count"] for area in kpis["areas"].values()}
    return actual == {100}, f"expected job_count=100; actual {actual}"


run_case(check_promise)
