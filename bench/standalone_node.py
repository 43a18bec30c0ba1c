"""Runs the only node of a machine, for the scripts that inject faults into it."""

import argparse
import contextlib
import json
import signal
import sys
from pathlib import Path
from typing import Iterator

from harness.client import Endpoints
from node_process import NodeProcess, StandaloneNodeProcess


def add_node_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--node", type=int, required=True)
    parser.add_argument("--token-file", type=Path)
    parser.add_argument("--ca-file", type=Path)


def read_endpoints(options: argparse.Namespace) -> Endpoints:
    urls = [node["url"] for node in json.loads(options.config.read_text())["nodes"]]
    return Endpoints(urls, options.token_file, options.ca_file)


@contextlib.contextmanager
def run_standalone_node(options: argparse.Namespace) -> Iterator[NodeProcess]:
    """Kills the node on exit, which SIGTERM also causes."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    process = StandaloneNodeProcess(options.config, options.node)
    try:
        yield process
    finally:
        process.stop_process()
