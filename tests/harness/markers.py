"""Conditions under which fault tests can run."""

import os
import subprocess

import pytest


def _can_virtualize_devices() -> bool:
    command = ["unshare", "--net", "--mount", "nft", "add", "table", "ip", "probe"]
    return (
        os.access("/dev/loop-control", os.W_OK)
        and subprocess.run(command, capture_output=True).returncode == 0
    )


CAN_VIRTUALIZE_DEVICES = _can_virtualize_devices()
requires_virtual_devices = pytest.mark.skipif(
    not CAN_VIRTUALIZE_DEVICES, reason="needs root, loop devices and nftables"
)
