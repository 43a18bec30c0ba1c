"""One node whose growth is compared with its memory_budget."""

from scale_support import Cluster, run_case

from end_to_end.ingest.test_ingest_memory import BUDGET_MIB, PLANT
from local_cluster import read_peak_memory_mib, wait_until


def post_readings(cluster, source, watermark, keys=()):
    """Sends a reading for each (time, sequence) in `keys`, and retries after 503."""
    template = b'{"sensor":"weld.current","time":%d,"sequence":%d,"value":1}'
    fields = (source.encode(), watermark, b",".join(template % key for key in keys))
    body = b'{"source":"%s","watermark":%d,"readings":[%s]}' % fields

    def attempt_request():
        response = cluster.try_request(0, "POST", "/v1/readings", body, timeout=60)
        return response and response.status != 503 and response

    response = wait_until(attempt_request, 300)
    assert response.status == 200, response.body[:300]


def run_memory_case(send_load):
    """Calls send_load(cluster), which returns the last watermark."""

    def check_promise(directory):
        with Cluster(
            directory, PLANT, 1, {"max_hold": "5m"}, memory_budget=f"{BUDGET_MIB}MiB"
        ) as cluster:
            cluster.create_cluster()
            initial_mib = read_peak_memory_mib(cluster.processes[0].pid)
            assert cluster.wait_for_commit(send_load(cluster), 300)
            growth_mib = read_peak_memory_mib(cluster.processes[0].pid) - initial_mib
        return (
            growth_mib <= BUDGET_MIB,
            f"expected: growth of at most {BUDGET_MIB} MiB; actual: {growth_mib} MiB",
        )

    run_case(check_promise)
