"""A valid public certificate is never replaced by a broken one, and never loses to one."""

import contextlib
import datetime
import socket
import ssl
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from cluster import Node, run_dev_cluster, run_splice, wait_until
from scripted_client import SMALL_CLUSTER_OPTIONS, SOCKET_TIMEOUT_S

SERVER_NAME = "game.test"
VALID_HOURS, EXPIRED_HOURS, FUTURE_HOURS = (-1, 1), (-2, -1), (1, 2)
BYTE_ORDER_MARK = b"\xef\xbb\xbf"


class Certificate:
    def __init__(
        self, name: str, issuer: "Certificate | None" = None, hours: tuple[int, int] = VALID_HOURS
    ) -> None:
        self.key = ec.generate_private_key(ec.SECP256R1())
        self.name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
        issuer, now = issuer or self, datetime.datetime.now(datetime.UTC).replace(tzinfo=None)
        start_time, end_time = (now + datetime.timedelta(hours=offset) for offset in hours)
        serial_number = x509.random_serial_number()
        builder = x509.CertificateBuilder(
            issuer.name, self.name, self.key.public_key(), serial_number, start_time, end_time
        )
        builder = builder.add_extension(x509.BasicConstraints(name != SERVER_NAME, None), True)
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), False)
        self.pem = builder.sign(issuer.key, hashes.SHA256()).public_bytes(
            serialization.Encoding.PEM
        )

    def write_pair(self, path: Path, chain_pem: bytes) -> None:
        """Replace the file `path`, which has both the key and the chain."""
        key_pem = self.key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )
        path.with_suffix(".new").write_bytes(key_pem + chain_pem)
        path.with_suffix(".new").rename(path)


ROOT = Certificate("root")
INTERMEDIATE = Certificate("intermediate", ROOT)


def write_leaf(path: Path, hours: tuple[int, int] = VALID_HOURS) -> bytes:
    leaf = Certificate(SERVER_NAME, INTERMEDIATE, hours)
    leaf.write_pair(path, leaf.pem + INTERMEDIATE.pem)
    return leaf.pem


@dataclass
class Gateway:
    node: Node
    port: int

    def fetch_verified_leaf(self, server_name: str = SERVER_NAME) -> bytes:
        context = ssl.create_default_context(cadata=ROOT.pem.decode())
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        with (
            socket.create_connection((self.node.public_ip, self.port), SOCKET_TIMEOUT_S) as client,
            context.wrap_socket(client, server_hostname=server_name) as tls_client,
        ):
            return ssl.DER_cert_to_PEM_cert(tls_client.getpeercert(True) or b"").encode()

    def get_error(self, option: str) -> str:
        result = run_splice(*self.node.command[1:], option, check=False)
        return result.stderr if result.returncode else ""


@contextlib.contextmanager
def run_gateway(directory: Path, *files: Path) -> Iterator[Gateway]:
    pairs = ",".join(f"{{certificate_file='{file}', key_file='{file}'}}" for file in files)
    options = [*SMALL_CLUSTER_OPTIONS, f"--set=gateway.certificates=[{pairs}]"]
    with run_dev_cluster(directory / "cluster", *options) as cluster:
        yield Gateway(cluster.gateways[0], cluster.create_service("ledger", "tls")["tls"])


def test_joined_chain_is_installed_whole_or_refused(tmp_path: Path) -> None:
    file = tmp_path / "pair.pem"
    write_leaf(file)
    with run_gateway(tmp_path, file) as gateway:
        for separator in (b"", b"\n" + BYTE_ORDER_MARK, b"\r\n  "):
            leaf = Certificate(SERVER_NAME, INTERMEDIATE)
            leaf.write_pair(file, leaf.pem.rstrip() + separator + INTERMEDIATE.pem)
            wait_until(lambda pem=leaf.pem: gateway.fetch_verified_leaf() == pem, "the renewal")  # type: ignore[misc]
        broken_leaf = Certificate(SERVER_NAME, INTERMEDIATE)
        broken_leaf.write_pair(file, broken_leaf.pem + INTERMEDIATE.pem[1:])
        assert "only 1 readable certificates" in gateway.get_error("--check")
        wait_until(
            lambda: gateway.node.read_gateway_metric("invalid_public_certificates"), "the report"
        )
        assert gateway.fetch_verified_leaf() == leaf.pem


def test_upgrade_does_not_install_an_invalid_certificate(tmp_path: Path) -> None:
    file = tmp_path / "pair.pem"
    expected = write_leaf(file)
    with run_gateway(tmp_path, file) as gateway:
        for hours in (EXPIRED_HOURS, FUTURE_HOURS):
            write_leaf(file, hours)
            for option in ("--check", "--upgrade"):
                assert "pair.pem is expired or not valid yet" in gateway.get_error(option)
            assert gateway.fetch_verified_leaf() == expected


def test_valid_certificate_wins_over_earlier_invalid_ones(tmp_path: Path) -> None:
    files = [tmp_path / f"{name}.pem" for name in ("expired", "future", "valid")]
    *_, expected = map(write_leaf, files, (EXPIRED_HOURS, FUTURE_HOURS, VALID_HOURS))
    with run_gateway(tmp_path, *files) as gateway:
        assert gateway.fetch_verified_leaf() == expected
        assert not gateway.get_error("--check")


def test_server_name_with_a_port_gets_an_alert(tmp_path: Path) -> None:
    file = tmp_path / "pair.pem"
    write_leaf(file)
    with run_gateway(tmp_path, file) as gateway:
        with pytest.raises(ssl.SSLError, match="UNRECOGNIZED_NAME"):
            gateway.fetch_verified_leaf(f"{SERVER_NAME}:443")
        log_path = Path(gateway.node.log_file)
        wait_until(lambda: "no port or brackets" in log_path.read_text(), "the close log")
