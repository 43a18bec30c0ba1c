"""Open bugs of the operator's tools."""

from end_to_end.backup.test_restore_gaps import restore_cluster
from end_to_end.operations.test_tokens import PLANT, Site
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
