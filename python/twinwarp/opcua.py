"""Forwards the values of an OPC UA server to a twinwarp cluster, until SIGTERM."""

import argparse
import contextlib
import json
import logging
import os
import signal
import sys
from functools import partial
from pathlib import Path
from urllib.parse import quote

import asyncua
from asyncua.crypto import security_policies, uacrypto
from cryptography import x509

from twinwarp import Client, Refusal, TwinwarpError, Writer
from twinwarp.opcua_bridge import OpcUaBridge
from twinwarp.opcua_client import ServerClient
from twinwarp.opcua_subscription import RECOVERY_SECONDS, SubscriptionSettings
from twinwarp.opcua_tags import read_tag_map

_POLICIES = ("Basic256Sha256", "Aes128Sha256RsaOaep", "Aes256Sha256RsaPss", "None")
# A hold starts with a watermark that is at most 2 s old; this leaves a margin.
_MAX_WATERMARK_AGE_SECONDS = 1.7
_MAX_FLUSH_INTERVAL_SECONDS = 0.1
# The server keeps the values that are not durable by then.
_CLOSE_TIMEOUT_SECONDS = 5


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="twinwarp-opcua", description=__doc__)
    add = parser.add_argument
    add("--url", action="append", required=True, help="of a node; may be repeated")
    add("--token-file", type=Path, help="default: the variable TWINWARP_TOKEN")
    add("--ca-file", help="of the cluster")
    add("--source", required=True, help="the name of this bridge")
    add("--server", required=True, help="such as opc.tcp://plc7:4840")
    add("--tag-map", type=Path, required=True, help="CSV with `tag` and `sensor`")
    add("--publishing-interval", type=float, default=0.1, help="in seconds")
    add("--sampling-interval", type=float, default=0, help="default: the fastest")
    add("--max-disorder", type=float, default=0.25, help="of source timestamps, in s")
    add("--security-policy", choices=_POLICIES, default=_POLICIES[0])
    add("--sign-only", action="store_true", help="sign messages, but do not encrypt")
    add("--certificate", type=Path, help="of this bridge, as PEM or in a .der file")
    add("--private-key", type=Path)
    add("--server-certificate", type=Path, help="the only one that is trusted")
    add("--user", help="its password is in the variable TWINWARP_OPCUA_PASSWORD")
    add("--state-directory", type=Path, default=Path.home() / ".local/state/twinwarp")
    options = parser.parse_args()
    files = (options.certificate, options.private_key, options.server_certificate)
    if options.security_policy != "None" and not all(files):
        parser.error(
            "--certificate, --private-key and --server-certificate are required, "
            "unless --security-policy=None"
        )
    if not 0 < options.publishing_interval <= 1:
        parser.error("--publishing-interval must be above 0 and at most 1 s")
    return options


def get_state_path(options: argparse.Namespace, extension: str) -> Path:
    return options.state_directory / f"{quote(options.source, safe='')}.{extension}"


def describe_key_file(path: Path) -> uacrypto.CertProperties:
    """The library would read files such as `bridge.key` and `plc.crt` as DER."""
    return uacrypto.CertProperties(path, "der" if path.suffix == ".der" else "pem")


async def create_server_client(options: argparse.Namespace) -> ServerClient:
    client = ServerClient(options.server)
    client.name = client.description = f"twinwarp {options.source}"
    client.session_timeout = RECOVERY_SECONDS * 1000
    client.session_state_path = get_state_path(options, "opcua-session")
    if options.user:
        client.set_user(options.user)
        client.set_password(os.environ.get("TWINWARP_OPCUA_PASSWORD", ""))
    if options.security_policy == "None":
        return client
    own_file = describe_key_file(options.certificate)
    certificate = await uacrypto.load_certificate(
        options.certificate, own_file.extension
    )
    client.application_uri = certificate.extensions.get_extension_for_class(
        x509.SubjectAlternativeName
    ).value.get_values_for_type(x509.UniformResourceIdentifier)[0]
    modes = asyncua.ua.MessageSecurityMode
    await client.set_security(
        getattr(security_policies, f"SecurityPolicy{options.security_policy}"),
        own_file,
        describe_key_file(options.private_key),
        server_certificate=describe_key_file(options.server_certificate),
        mode=modes.Sign if options.sign_only else modes.SignAndEncrypt,
    )
    return client


def run_bridge(options: argparse.Namespace) -> None:
    def record_refusal(refusal: Refusal) -> None:
        cause = f"refused {refusal.reading}: {refusal.message}"
        bridge.record_problem(f"refused_{refusal.code}", cause)

    token = os.environ.get("TWINWARP_TOKEN")
    if options.token_file:
        token = options.token_file.read_text().strip()
    client = Client(options.url, token=token, ca_file=options.ca_file)
    sensors = {sensor["name"]: sensor for sensor in client.list_sensors()}
    tags = read_tag_map(options.tag_map, sensors)
    options.state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    # The watermark is the time of the response before the last.
    max_keep_alive_interval = (_MAX_WATERMARK_AGE_SECONDS - options.max_disorder) / 2
    with Writer(
        client,
        options.source,
        max_disorder=options.max_disorder,
        flush_interval=min(options.publishing_interval, _MAX_FLUSH_INTERVAL_SECONDS),
        on_refusal=record_refusal,
        follows_clock=False,
        is_poll=False,
    ) as writer:
        bridge = OpcUaBridge(
            partial(create_server_client, options),
            tags,
            sensors,
            writer,
            SubscriptionSettings(
                options.publishing_interval,
                options.sampling_interval,
                max_keep_alive_interval,
            ),
            options.max_disorder,
            partial(get_state_path, options),
        )
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        with contextlib.suppress(KeyboardInterrupt):
            bridge.run_forever()
        bridge.wait_until_behind()
        client.timeout = _CLOSE_TIMEOUT_SECONDS
    print(json.dumps(bridge.get_counts()))


def main() -> None:
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("asyncua").setLevel(logging.CRITICAL)
    try:
        run_bridge(parse_options())
    except (OSError, ValueError, TwinwarpError, asyncua.ua.UaError) as error:
        sys.exit(f"twinwarp-opcua: {error}")


if __name__ == "__main__":
    main()
