"""The `utc_offsets` of Dubai override a `time_zone` that is edited to Moscow.

Moscow once had that offset. --control leaves the field out.
"""

from model_support import IS_CONTROL, create_calendar, create_single_station_plant
from model_support import run_case, simulate_plant


def check_promise() -> tuple[bool, str]:
    # The simulation starts at 09:00 in Moscow.
    calendar = create_calendar("days", "09:00", "10:00", "Europe/Moscow")
    if not IS_CONTROL:
        calendar["utc_offsets"] = [[0, 4 * 3600]]
    plant = create_single_station_plant(cycle_time="1m", calendar="days")
    result = simulate_plant(plant | {"calendars": [calendar]}, "1h")
    actual = result["kpis"]["plant"]["off_shift_share"]
    return actual == 0, f"expected off_shift_share=0; actual {actual}"


run_case(check_promise)
