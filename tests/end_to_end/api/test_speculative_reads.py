"""A speculative read of one object is right, or says what it may omit."""

import time

from end_to_end.known_issues.plants import create_line, create_plant, create_station
from local_cluster import parse_time
from support.api_contract import ApiClient


def test_read_during_a_hold_has_the_parts_of_other_lps_or_is_marked(start_cluster):
    line = [x | {"lp": 0} for x in create_line(create_station("weld", "100ms"))]
    line[-1]["lp"] = 1
    # This line reaches the limit of uncommitted events within seconds.
    fast_line = create_line(create_station("glue", "400us"), prefix="fast-")
    plant = create_plant(line + [x | {"lp": 2} for x in fast_line])
    api = ApiClient(start_cluster("--forecast-horizon=0s", plant=plant, node_count=1))
    api.post_readings([], source="gateway", watermark=time.time_ns())
    reads = []
    for _ in range(18):
        reads.append(api.get_json("/v1/objects/out", consistency="speculative"))
        time.sleep(0.5)
    api.cluster.wait_for_commit(max(parse_time(read["time"]) for read in reads))

    assert "may_omit_other_lps" not in reads[0]
    for read in reads:
        expected = api.get_json("/v1/objects/out", at=read["time"])["state"]
        missing_count = expected["departed_count"] - read["state"]["departed_count"]
        assert missing_count <= 2 or read["may_omit_other_lps"]
