"""A gateway's collector_listen accepts and serves connections of other members and of groups.

--control connects with a certificate from an authority outside the consortium.
"""

import base64
import contextlib
import socket
import ssl
import struct

from consortium_harness import BASE_PORT, IS_CONTROL, SetupError, log, run_scenario, wait_until

COLLECTOR_ADDRESS = f"127.0.0.1:{BASE_PORT + 200}"
OPEN_FRAME, WINDOW_FRAME, PING_FRAME, PONG_FRAME = 3, 4, 5, 6


def read_frame_kind(reader):
    kind, _, length = struct.unpack("!BQI", reader.read(13))
    reader.read(length)
    return kind


def convert_key(key_directory):
    """Writes the Ed25519 key as PKCS #8 version 1, which OpenSSL reads, and returns its path."""
    encoded = base64.b64decode("".join((key_directory / "tls.key").read_text().splitlines()[1:-1]))
    body = base64.b64encode(bytes.fromhex("302e020100300506032b657004220420") + encoded[16:48]).decode()
    path = key_directory.with_name(key_directory.name + "-version-1.pem")
    path.write_text(f"-----BEGIN PRIVATE KEY-----\n{body}\n-----END PRIVATE KEY-----\n")
    return path


def count_served_connections(key_directory, address, attempt_count):
    """Returns how many of attempt_count simultaneous connections get a Pong frame for a Ping frame."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([f"sodalis/{version}" for version in range(1, 10)])
    context.load_cert_chain(key_directory / "tls.pem", convert_key(key_directory))
    host, port = address.rsplit(":", 1)
    served_count = 0
    with contextlib.ExitStack() as stack:
        for _ in range(attempt_count):
            with contextlib.suppress(OSError, struct.error):
                connection = stack.enter_context(context.wrap_socket(socket.create_connection((host, int(port)), 3)))
                connection.sendall(struct.pack("!BQI", OPEN_FRAME, 0, 2) + bytes(2) + struct.pack("!BQI", PING_FRAME, 1, 0))
                reader = stack.enter_context(connection.makefile("rb"))
                served_count += [read_frame_kind(reader), read_frame_kind(reader)] == [WINDOW_FRAME, PONG_FRAME]
    return served_count


def run_connections(consortium):
    consortium.found_consortium(gateway_extras={"m1": f'collector_listen = "{COLLECTOR_ADDRESS}"'})
    wait_until(lambda: all(process.is_healthy() for process in consortium.processes), 30, "healthy cluster")
    own_keys = consortium.gateways["m1"].directory / "keys"
    parties = {"member m2": consortium.gateways["m2"].directory / "keys", "group a": consortium.nodes["a1"].directory / "keys"}
    # A refusal shows nothing unless this client and these certificates are served elsewhere.
    for name, keys in parties.items():
        if count_served_connections(keys, consortium.nodes["b1"].address, 1) != 1:
            raise SetupError(f"node b1 does not serve {name}")
    if IS_CONTROL:
        outsider = consortium.create_member("outsider")
        consortium.issue_keys(outsider)
        parties = {"an outsider": outsider.directory / "keys"}
    counts = {}
    for name, keys in parties.items():
        if count_served_connections(own_keys, COLLECTOR_ADDRESS, 1) != 1:
            raise SetupError("the gateway does not serve its own member's certificate")
        counts[name] = count_served_connections(keys, COLLECTOR_ADDRESS, 300)
        log(name, counts[name])
    return any(counts.values()), f"served at the gateway of m1, of 300 connections each: {counts}"


run_scenario(run_connections)
