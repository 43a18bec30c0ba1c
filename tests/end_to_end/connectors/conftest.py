"""Fixtures for the tests of the MQTT bridge."""

import contextlib

import pytest

from mqtt_support import Peer, run_broker


@pytest.fixture
def broker(tmp_path):
    with run_broker(tmp_path) as broker:
        yield broker


@pytest.fixture
def peer(broker):
    with contextlib.closing(Peer(broker)) as peer:
        yield peer
