"""Open bugs of the operator's tools."""

import time

from end_to_end.backup.test_restore_gaps import restore_cluster
from end_to_end.operations.test_tokens import PLANT, Site
from local_cluster import wait_until
from support.known_issues import check_promise, expected_failure


# Known issue: A restore after the loss of all disks revives a revoked token.
@expected_failure
def test_token_that_was_revoked_after_the_backup_stays_invalid(start_cluster, tmp_path):
    site = Site(start_cluster("--tls", plant=PLANT, node_count=1))
    site.back_up(tmp_path)
    site.create_python_client("admin").revoke_token("ingest")

    restore_cluster(site.cluster, tmp_path)

    status = site.get_decided_status("ingest", 0)
    check_promise(status == 401, f"{status=}")


# Known issue: A token that replaces one with more areas cannot continue its hold.
@expected_failure
def test_replacing_token_continues_the_hold_of_a_revoked_one(start_cluster):
    site = Site(start_cluster("--tls", "--max-hold=10m", plant=PLANT, node_count=1))
    site.add_token("paint", "ingest", "--area=paint")

    def send_watermark(token):
        body = {"source": "gateway", "watermark": time.time_ns(), "readings": []}
        return site.connect(token).send_until_decided("POST", "/v1/readings", body)

    def is_holding():
        assert send_watermark("ingest").status == 200
        sources = site.connect("admin").get_json("/v1/status")["sources"]
        return any(source["holding"] for source in sources)

    wait_until(is_holding)
    site.create_python_client("admin").revoke_token("ingest")

    status = send_watermark("paint").status
    check_promise(status == 200, f"{status=}")
