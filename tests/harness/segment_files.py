"""Reads the tables of segment files; docs/internals/formats.md has the layout."""

import struct
from pathlib import Path

from local_cluster import LocalCluster, wait_until

TABLE_FORMAT = "<256Q"


def list_first_files(cluster: LocalCluster) -> list[tuple[int, Path]]:
    """Returns the node and the first segment file of each replica."""
    return [
        (node, Path(cluster.nodes[node]["data_dir"], f"database/segments/{lp}/0"))
        for lp, entry in enumerate(cluster.get_json("/v1/status")["lps"])
        for node in entry["replicas"]
    ]


def list_offsets(path: Path) -> tuple[int, ...]:
    return struct.unpack_from(TABLE_FORMAT, path.read_bytes())[::2]


def is_compacted(path: Path) -> bool:
    try:
        offsets = list_offsets(path)
    except (FileNotFoundError, struct.error):
        return False
    return all(offsets) and len(set(offsets)) < 16


def wait_for_blocks(cluster: LocalCluster) -> None:
    wait_until(lambda: all(is_compacted(x) for _, x in list_first_files(cluster)))
