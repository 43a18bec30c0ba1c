"""Fixtures for the end-to-end tests, which drive the built twinwarp program."""

import contextlib
import json
import shutil

import pytest

from harness.markers import CAN_VIRTUALIZE_DEVICES
from harness.network import enter_private_namespaces
from local_cluster import LocalCluster, run_twinwarp
from support.api_contract import LINE_PLANT, ApiClient
from support.browser import start_browser
from support.browser_drivers import BROWSERS

pytest_plugins = ["support.scheduling"]


@pytest.fixture(scope="session", autouse=True)
def private_network():
    """Keeps parallel workers from taking the port of a node that is restarting."""
    if CAN_VIRTUALIZE_DEVICES:
        enter_private_namespaces()


@pytest.fixture(scope="session")
def generated_plant(tmp_path_factory):
    """The path of a generated plant with 600 objects in 10 LPs."""
    path = tmp_path_factory.mktemp("plant") / "plant.json"
    run_twinwarp(
        "generate", "--objects", 600, "--lps", 10, "--seed", 1, "--output", path
    )
    return path


@contextlib.contextmanager
def create_cluster_factory(tmp_path_factory, default_plant):
    with contextlib.ExitStack() as cleanup:

        def start_cluster(*options, plant=default_plant, node_count=5, backup=None):
            directory = tmp_path_factory.mktemp("cluster")
            if isinstance(plant, dict):
                (directory / "plant.json").write_text(json.dumps(plant))
                plant = directory / "plant.json"
            cluster = LocalCluster(
                directory / "cluster",
                None if backup else plant,
                *options,
                node_count=node_count,
            )
            # The logs stay for diagnosis; the databases are large.
            cleanup.callback(
                shutil.rmtree, cluster.directory / "data", ignore_errors=True
            )
            cleanup.callback(cluster.check_for_crashes)
            cleanup.callback(cluster.stop)
            if backup:
                cluster.run_command(
                    "up", "--backup", backup, "--nodes", node_count, *options
                )
            else:
                cluster.start()
            return cluster

        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory, generated_plant):
    """start_cluster(*options, plant=PATH_OR_DICT, node_count=5, backup=None)."""
    with create_cluster_factory(tmp_path_factory, generated_plant) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory, generated_plant):
    """Like start_cluster, for a fixture that a module's tests share."""
    with create_cluster_factory(tmp_path_factory, generated_plant) as factory:
        yield factory


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Five nodes with the generated plant; tests must leave them running."""
    return start_module_cluster()


@pytest.fixture(scope="module")
def line_api(start_module_cluster):
    """An ApiClient of five nodes with LINE_PLANT; segments are sealed quickly."""
    return ApiClient(start_module_cluster("--segment-duration=2s", plant=LINE_PLANT))


@pytest.fixture(scope="module", params=BROWSERS)
def module_browser(request):
    with start_browser(request.param) as result:
        yield result


@pytest.fixture
def browser(module_browser):
    """Chromium, then Firefox. An uncaught error in the page fails the test."""
    yield module_browser
    module_browser.open_page("about:blank")
    assert module_browser.take_page_errors() == []
