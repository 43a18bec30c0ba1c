"""Merges the `twinwarp feed --json` reports of all shards, and prints JSON."""

import argparse
import json
from pathlib import Path

COUNTS = ("sent", "acknowledged", "refused", "unacknowledged", "retries")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path)
    reports = [json.loads(path.read_text()) for path in parser.parse_args().reports]
    totals = {name: sum(report[name] for report in reports) for name in COUNTS}
    latencies = [report["acknowledgement_latency_ms"] for report in reports]
    summary = {
        "shard_count": len(reports),
        **totals,
        "refused_share": totals["refused"] / totals["sent"],
        "rate": round(sum(x["acknowledged"] / x["wall_seconds"] for x in reports)),
        "worst_acknowledgement_latency_ms": max(latencies, key=lambda x: x["p99"]),
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
