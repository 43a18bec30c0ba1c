"""Commands whose requests, output or credentials meet an ordinary failure."""

import contextlib
import http.server
import json
import resource
import signal
import subprocess
import threading

import pytest

from local_cluster import BINARY, REPOSITORY, run_twinwarp

WELD_LINE = REPOSITORY / "examples/weld-line.json"
NODE = {"address": "127.0.0.1:7400", "url": "https://127.0.0.1:7443"}


@pytest.fixture
def node(start_cluster):
    options = ("--forecast-horizon=0s", "--lateness=3s")
    return start_cluster(*options, plant=WELD_LINE, node_count=1)


@contextlib.contextmanager
def start_failing_relay(cluster, path_prefixes, status=503):
    """Executes each request. The first with each method and target, if that starts
    with one of `path_prefixes`, gets `status`; with None, no response."""
    requests = set()

    class Handler(http.server.BaseHTTPRequestHandler):
        def relay_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = cluster.send_until_decided(self.command, self.path, body or None)
            request = (self.command, self.path)
            if self.path.startswith(path_prefixes) and request not in requests:
                requests.add(request)
                if status is None:
                    return
                response.status, response.body = status, b""
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(response.body)))
            self.end_headers()
            self.wfile.write(response.body)

        do_GET = do_POST = do_DELETE = relay_request

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.fixture
def change_file(tmp_path):
    path = tmp_path / "change.json"
    path.write_text('[{"object": "seal", "set": {"cycle_time": "+5s"}}]')
    return path


@pytest.mark.parametrize("status", [503, None])
def test_change_waits_through_an_outage(node, change_file, status):
    with start_failing_relay(node, ("/v1/commit", "/v1/objects"), status) as url:
        run_twinwarp("change", change_file, "--url", url)
    state = node.get_json("/v1/objects/seal")["state"]
    assert state["parameters"]["cycle_time"] == "1m"


@pytest.mark.parametrize(
    "path, status, expected",
    [
        ("/v1/commit", 401, "is accepted for time="),
        ("/v1/objects", 401, "is accepted for time="),
        ("/v1/changes", None, "the outcome is unknown"),
    ],
)
def test_failed_change_states_its_outcome(node, change_file, path, status, expected):
    with start_failing_relay(node, path, status) as url:
        result = run_twinwarp("change", change_file, "--url", url, check=False)
    assert result.returncode == 1
    assert expected in result.stderr


@pytest.mark.idle_cores
def test_what_if_command_repeats_each_request(node, tmp_path):
    csv_file = tmp_path / "result.csv"
    with start_failing_relay(node, "/v1/scenarios") as url:

        def run_what_if(*options):
            result = run_twinwarp("what-if", "--url", url, "--json", *options)
            return json.loads(result.stdout)

        scenario_id = run_what_if("--horizon=1m", "--no-wait")["id"]
        run_what_if("--id", scenario_id, "--csv", csv_file)
        assert run_what_if("--id", scenario_id, "--cancel")["status"] == "done"
        scenarios = run_what_if("--list")["scenarios"]
    assert [scenario["id"] for scenario in scenarios] == [scenario_id]
    assert "job_count" in csv_file.read_text()


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


def test_command_fails_if_its_output_is_lost(tmp_path):
    with open(tmp_path / "result.json", "w") as output:
        result = subprocess.run(
            [BINARY, "simulate", WELD_LINE, "--duration=1m", "--json"],
            stdout=output,
            stderr=subprocess.PIPE,
            preexec_fn=limit_file_size,
        )
    assert result.returncode == 1
    assert b"cannot write to standard output" in result.stderr


@pytest.mark.parametrize("name", ["plant.json", "link.json"])
def test_output_file_changes_no_other_file(tmp_path, name):
    (tmp_path / "link.json").symlink_to("plant.json")
    (tmp_path / f"{name}.new").write_text("edited")
    run_twinwarp("generate", "--objects=400", "--output", tmp_path / name)
    assert json.loads((tmp_path / "plant.json").read_text())["objects"]
    assert (tmp_path / f"{name}.new").read_text() == "edited"
    assert len(list(tmp_path.iterdir())) == 3


@pytest.mark.parametrize("mode", [0o600, 0o664])
def test_replaced_output_file_keeps_its_mode(tmp_path, mode):
    path = tmp_path / "plant.json"
    path.touch()
    path.chmod(mode)
    run_twinwarp("generate", "--objects=400", "--output", path)
    assert path.stat().st_mode & 0o777 == mode


def test_failed_output_leaves_only_the_former_file(tmp_path):
    path = tmp_path / ("x" * 255)
    command = [BINARY, "generate", "--objects=400", "--output", path]
    subprocess.run(command, check=True)
    result = subprocess.run(command, capture_output=True, preexec_fn=limit_file_size)
    assert result.returncode == 1
    assert list(tmp_path.iterdir()) == [path]
    assert json.loads(path.read_text())["objects"]


@pytest.fixture
def stdout_link(tmp_path):
    """A link like /dev/stdout, which a test that runs as root must not replace."""
    (tmp_path / "stdout").symlink_to("/proc/self/fd/1")
    return tmp_path / "stdout"


@pytest.mark.idle_cores
def test_what_if_csv_follows_the_report_in_redirected_output(
    node, tmp_path, stdout_link
):
    command = [BINARY, "what-if", "--url", node.url, "--horizon=1m", "--json"]
    with open(tmp_path / "output", "w") as output:
        subprocess.run([*command, f"--csv={stdout_link}"], stdout=output, check=True)
    report, header, *_ = (tmp_path / "output").read_text().splitlines()
    assert json.loads(report)["status"] == "done"
    assert "scenario,area,period" in header


@pytest.mark.idle_cores
def test_what_if_csv_follows_the_report_in_a_pipe(node, stdout_link):
    command = [BINARY, "what-if", "--url", node.url, "--horizon=1m", "--json"]
    output = subprocess.check_output([*command, f"--csv={stdout_link}"], text=True)
    report, header, *_ = output.splitlines()
    assert json.loads(report)["status"] == "done"
    assert "scenario,area,period" in header


def create_credentials(directory, **fields):
    config = {"format": 1, "credentials": ".", "nodes": [NODE]} | fields
    path = directory / "cluster.json"
    path.write_text(json.dumps(config))
    return run_twinwarp("credentials", "create", "--config", path, check=False)


def run_openssl(directory, arguments):
    command = ["openssl", *arguments.split()]
    return subprocess.check_output(command, cwd=directory, text=True)


def test_missing_node_key_is_created(tmp_path):
    create_credentials(tmp_path)
    (tmp_path / "node-0.key").unlink()
    create_credentials(tmp_path)
    expected = run_openssl(tmp_path, "x509 -in node-0.pem -noout -pubkey")
    assert run_openssl(tmp_path, "pkey -in node-0.key -pubout") == expected


@pytest.mark.parametrize(
    "options, algorithm",
    [
        ("-newkey ed25519", "ED25519"),
        (
            "-newkey rsa:2048 -addext subjectKeyIdentifier=none "
            "-addext authorityKeyIdentifier=none",
            "sha256WithRSAEncryption",
        ),
    ],
)
def test_supplied_authority_issues_certificates(tmp_path, options, algorithm):
    run_openssl(
        tmp_path, f"req -x509 {options} -nodes -keyout ca.key -out ca.pem -subj /CN=a"
    )
    assert create_credentials(tmp_path).returncode == 0
    run_openssl(tmp_path, "verify -CAfile ca.pem node-0.pem")
    assert algorithm in run_openssl(tmp_path, "x509 -in node-0.pem -noout -text")


@pytest.mark.parametrize(
    "extension",
    [
        "extendedKeyUsage=serverAuth",
        "extendedKeyUsage=clientAuth",
        "keyUsage=digitalSignature",
    ],
)
def test_authority_that_cannot_certify_a_node_is_refused(tmp_path, extension):
    run_openssl(
        tmp_path,
        "req -x509 -newkey ed25519 -nodes -keyout ca.key -out ca.pem -subj /CN=a "
        f"-addext {extension}",
    )
    result = create_credentials(tmp_path)
    assert result.returncode == 1 and "cannot certify a node" in result.stderr
    assert not (tmp_path / "node-0.pem").exists()


def test_fault_field_needs_a_loopback_url(tmp_path):
    nodes = [NODE | {"url": "https://twin0.example:7443"}]
    result = create_credentials(tmp_path, nodes=nodes, unbounded_optimism=True)
    assert "this field is for fault tests" in result.stderr
