"""Runs the script in the first argument; an uncaught exception is a failed setup."""

import runpy
import sys
import traceback
from pathlib import Path

del sys.argv[0]
sys.path[0] = str(Path(sys.argv[0]).parent)
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except Exception:
    traceback.print_exc()
    sys.exit(2)
