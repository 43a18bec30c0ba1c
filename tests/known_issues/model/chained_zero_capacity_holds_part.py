"""Exits with 1 if a split of capacity 0 behind a buffer of capacity 0 holds parts.

--control gives the first buffer capacity=1.
"""

import json
import sys
import tempfile

from local_cluster import run_twinwarp_json

OBJECTS = [
    {"name": "in", "type": "source", "next": "weld"},
    {"name": "weld", "type": "station", "cycle_time": "35s"}
    | {"next": ["first", "slow"], "routing": "first_free"},
    {"name": "first", "type": "buffer", "next": "split"}
    | {"capacity": int("--control" in sys.argv)},
    {"name": "split", "type": "buffer", "capacity": 0, "area": "split"}
    | {"next": ["fast", "slow"], "routing": "color", "routes": {"red": "slow"}},
    {"name": "fast", "type": "station", "cycle_time": "40s"}
    | {"next": ["out", "slow"], "routing": "variant", "routes": {"suv": "slow"}},
    {"name": "slow", "type": "station", "cycle_time": "150s", "next": "out"},
    {"name": "out", "type": "sink"},
]
MIXES = {"colors": {"red": 1, "white": 1}, "variants": {"suv": 1, "sedan": 1}}

with tempfile.NamedTemporaryFile("w", suffix=".json") as plant_file:
    json.dump({"format": 1, "objects": OBJECTS, **MIXES}, plant_file)
    plant_file.flush()
    result = run_twinwarp_json("simulate", plant_file.name, "--duration=12h")
actual = result["kpis"]["areas"]["split"]["work_in_progress"]
print(f"work_in_progress: expected=0 actual={actual}")
sys.exit(int(actual > 0.02))
