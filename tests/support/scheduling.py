"""A pytest plugin that spreads the tests evenly under `--dist loadgroup`."""

import pytest


def get_group_name(test: pytest.Function) -> str:
    """Returns the same name for tests that can share a module-scoped fixture.

    The name is empty for a test without such a fixture, which any worker may run.
    """
    module_fixtures = [
        name
        for name, definitions in test._fixtureinfo.name2fixturedefs.items()
        if definitions[-1].scope == "module"
    ]
    if not module_fixtures:
        return ""
    indices = test.callspec.indices if hasattr(test, "callspec") else {}
    variants = [str(indices[name]) for name in module_fixtures if name in indices]
    return "-".join([test.path.stem, *variants])


# Precedes the hook with which xdist reads the marks.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(
    config: pytest.Config, items: list[pytest.Function]
) -> None:
    if not config.getoption("loadgroup", False):
        return
    for test in items:
        if name := get_group_name(test):
            test.add_marker(pytest.mark.xdist_group(name))
    # The longest work first: the long-running tests, then the groups.
    items.sort(
        key=lambda test: (
            not test.get_closest_marker("long_running"),
            not get_group_name(test),
        )
    )
