"""Records tests/data/stored-cluster.tar.xz, which later releases must read.

Run `python3 tests/stored_cluster.py` only when a release raises the format version
or the model version.
"""

import hashlib
import json
import shutil
import tarfile
import tempfile
from pathlib import Path
from typing import Any

from local_cluster import (
    REPOSITORY,
    LocalCluster,
    parse_time,
    run_twinwarp,
    run_twinwarp_json,
)

ARCHIVE = REPOSITORY / "tests/data/stored-cluster.tar.xz"


def read_answers(cluster: LocalCluster, first_time: int, last_time: int) -> Any:
    """Returns what the cluster says about the interval, reduced to digests."""
    export = f"/v1/readings?from={first_time}&to={last_time}"
    readings = cluster.send_until_decided("GET", export).body
    return {
        "reading_count": len(readings.splitlines()),
        "readings_sha256": hashlib.sha256(readings).hexdigest(),
        "digests": [
            cluster.get_json(f"/v1/summary?at={time}")["digest"]
            for time in range(last_time, first_time, -(10**9))
        ],
    }


def record_cluster(root: Path) -> None:
    plant = REPOSITORY / "examples/body-and-paint.json"
    options = ("--segment-duration", "2s", "--forecast-horizon", "0s")
    with LocalCluster(root / "cluster", plant, *options) as cluster:
        run_twinwarp("feed", "--url", cluster.url, "--rate", 100, "--duration", "5s")
        backup = run_twinwarp_json(
            "backup", "--url", cluster.url, "--output", root / "backup"
        )
        interval = [parse_time(backup[name]) for name in ("first_time", "last_time")]
        expected = {"interval": interval, "answers": read_answers(cluster, *interval)}
    (root / "expected.json").write_text(json.dumps(expected))
    shutil.rmtree(cluster.directory / "logs")
    (cluster.directory / "cluster.json").unlink()
    ARCHIVE.parent.mkdir(exist_ok=True)
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        archive.add(root, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        record_cluster(Path(directory))
