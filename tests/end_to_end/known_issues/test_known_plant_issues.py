"""Open bugs of edits, corrections and queries."""

import time

from end_to_end.known_issues.plants import (
    create_line,
    create_plant,
    create_station,
)
from local_cluster import parse_time
from support.known_issues import (
    check_promise,
    timing_dependent_failure,
)


# Known issue: During a long hold, a speculative read can lack parts from other LPs.
@timing_dependent_failure
def test_speculative_read_has_the_parts_of_other_lps(start_api):
    line = [x | {"lp": 0} for x in create_line(create_station("weld", "100ms"))]
    line[-1]["lp"] = 1
    # This line reaches the limit of uncommitted events within seconds.
    fast_line = create_line(create_station("glue", "400us"), prefix="fast-")
    api = start_api(create_plant(line + [x | {"lp": 2} for x in fast_line]))
    api.post_readings([], source="gateway", watermark=time.time_ns())
    reads = []
    for _ in range(18):
        time.sleep(0.5)
        reads.append(api.get_json("/v1/objects/out", consistency="speculative"))
    api.cluster.wait_for_commit(max(parse_time(read["time"]) for read in reads))

    for read in reads:
        expected = api.get_json("/v1/objects/out", at=read["time"])["state"]
        missing_count = expected["departed_count"] - read["state"]["departed_count"]
        check_promise(missing_count <= 2, f"{missing_count=}")
