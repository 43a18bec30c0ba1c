"""Samples the ages of the commit point and of each holding source's watermark.

Prints one JSON line for each status, for time_profile.py.
"""

import argparse
import json
from pathlib import Path

from fault_trials import sleep_until
from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from machine_sampler import add_interval_options

# Coprime with the gateways' flush interval of 100 ms, so all phases are sampled.
_SAMPLE_INTERVAL = 61 * MILLISECOND


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True)
    parser.add_argument("--token-file", type=Path)
    parser.add_argument("--ca-file", type=Path)
    add_interval_options(parser)
    options = parser.parse_args()
    client = Client(Endpoints([options.url], options.token_file, options.ca_file))
    sleep_until(options.start * SECOND)
    while get_time() < (options.start + options.duration) * SECOND:
        reply = client.send_request("GET", "/v1/status", timeout=1)
        if reply.status == 200 and (status := reply.json)["confirmed"]:
            sources = (source for source in status["sources"] if source["holding"])
            sample = {
                "time": reply.start,
                "epoch": status["epoch"],
                "commit_age_s": status["commit_lag_seconds"],
                "source_ages_s": {
                    x["name"]: round(x["lag_seconds"], 3) for x in sources
                },
            }
            print(json.dumps(sample), flush=True)
        sleep_until(reply.start + _SAMPLE_INTERVAL)


if __name__ == "__main__":
    main()
