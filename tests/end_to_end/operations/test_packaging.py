"""The Debian packages, unpacked and used outside the checkout."""

import re
import shutil
import subprocess

import pytest

import local_cluster
from end_to_end.operations.test_upgrade import NEXT_BINARY, Installation
from local_cluster import BINARY, REPOSITORY


def run_tool(*arguments):
    return subprocess.run(
        list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True
    ).stdout


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    root = tmp_path_factory.mktemp("packages")
    run_tool("cpack", "--config", BINARY.parents[1] / "CPackConfig.cmake", "-B", root)
    for package in root.glob("*.deb"):
        run_tool("dpkg-deb", "--extract", package, root)
    yield root
    shutil.rmtree(root)


def test_packaged_program_runs_a_cluster(package_root, start_cluster, monkeypatch):
    (package,) = package_root.glob("twinwarp_*.deb")
    assert "librocksdb" in run_tool("dpkg-deb", "--field", package, "Depends")
    assert (package_root / "usr/lib/systemd/system/twinwarp@.service").exists()
    monkeypatch.setattr(local_cluster, "BINARY", package_root / "usr/bin/twinwarp")
    cluster = start_cluster()
    result = local_cluster.run_twinwarp_json("verify", "--url", cluster.url)
    cluster.stop()
    assert result["cluster_digest"] == result["replay_digest"]


def test_next_package_upgrades_a_running_cluster(package_root, start_cluster, tmp_path):
    """dpkg replaces the program in a root of its own, without the scripts."""
    (package,) = package_root.glob("twinwarp_*.deb")
    root, contents = tmp_path / "root", tmp_path / "contents"
    (root / "var/lib/dpkg").mkdir(parents=True)

    def install_package():
        run_tool("dpkg-deb", "-Znone", "--build", contents, tmp_path / "next.deb")
        run_tool(
            *("dpkg", f"--root={root}", "--force-depends", "--force-not-root"),
            *(f"--log={tmp_path}/dpkg.log", "--install", tmp_path / "next.deb"),
        )

    run_tool("dpkg-deb", "--raw-extract", package, contents)
    for script in ("postinst", "prerm", "postrm", "md5sums"):
        (contents / "DEBIAN" / script).unlink()
    install_package()
    cluster = start_cluster("--max-hold", "1m")
    installation = Installation(cluster, root / "usr/bin/twinwarp")
    shutil.copy(NEXT_BINARY, contents / "usr/bin/twinwarp")
    with installation.run_load():
        install_package()
        assert installation.list_upgraded_nodes() == []
        result = installation.run_upgrade()
        assert result.returncode == 0, result.stderr
    assert installation.list_upgraded_nodes() == [0, 1, 2, 3, 4]


def test_program_prints_the_version_of_its_package(package_root):
    (package,) = package_root.glob("twinwarp_*.deb")
    version = run_tool("dpkg-deb", "--field", package, "Version")
    output = run_tool(package_root / "usr/bin/twinwarp", "--version")
    assert output == f"twinwarp {version}"


def test_packaged_pages_link_only_to_packaged_files(package_root):
    directory = package_root / "usr/share/doc/twinwarp"
    unit = (package_root / "usr/lib/systemd/system/twinwarp@.service").read_text()
    targets = {package_root / re.findall("Documentation=file:/(.*)", unit)[0]}
    for page in directory.rglob("*.md"):
        for link in re.findall(r"\]\(([^)#:]+)[)#]", page.read_text()):
            targets.add((page.parent / link).resolve())
    assert directory / "examples/telegraf.conf" in targets
    assert [target for target in targets if not target.exists()] == []


def test_packaged_example_plants_are_valid(package_root):
    directory = package_root / "usr/share/doc/twinwarp/examples"
    for name in ("weld-line", "body-and-paint", "car-plant"):
        run_tool(BINARY, "validate", directory / f"{name}.json")


def test_example_model_builds_against_the_package(package_root, tmp_path):
    source = shutil.copytree(REPOSITORY / "examples/custom_model", tmp_path / "source")
    prefix = f"-DCMAKE_PREFIX_PATH={package_root}/usr"
    run_tool("cmake", "-S", source, "-B", tmp_path, "-G", "Ninja", prefix)
    run_tool("cmake", "--build", tmp_path)
    digests = dict(map(str.split, run_tool(tmp_path / "token_ring").splitlines()))
    assert digests["sequential"] == digests["time_warp"]
