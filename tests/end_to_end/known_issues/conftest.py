import pytest

from support.api_contract import ApiClient


@pytest.fixture
def start_api(start_cluster):
    """Returns an ApiClient of a new cluster, by default of one node. No forecast."""

    def start_without_forecast(plant, *options, node_count=1):
        options = ("--forecast-horizon=0s", *options)
        return ApiClient(start_cluster(*options, plant=plant, node_count=node_count))

    return start_without_forecast
