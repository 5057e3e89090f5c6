"""In Chromium, WebTransport has independent streams, the documented limits and clean closes."""

import hashlib
from pathlib import Path

import pytest
from playwright.sync_api import Browser

from cluster import Cluster
from quic_client import WebTransportClient
from scripted_quic_client import create_scripted_service


@pytest.fixture(scope="module")
def target(cluster: Cluster) -> dict[str, object]:
    ip, port = cluster.gateways[0].public_ip, create_scripted_service(cluster)["webtransport"]
    client = WebTransportClient(cluster, (ip, port))
    client.run_until(lambda: client.is_connected)
    fingerprint = hashlib.sha256(client.get_certificate()).digest()
    return {"url": f"https://{ip}:{port}/", "fingerprint": list(fingerprint)}


@pytest.mark.parametrize(
    ("scenario", "expected"),
    [("openAllStreams", 512), ("requestBesidePausedUpload", 10), ("countCleanCloses", 300)],
)
def test_page_completes_its_scenario(
    browser: Browser, target: dict[str, object], scenario: str, expected: int
) -> None:
    script = Path(__file__).with_name("webtransport_page.js")
    with browser.new_page() as page:
        page.goto(script.as_uri())  # A file is a secure context, which WebTransport needs.
        page.add_script_tag(path=script)
        assert page.evaluate(f"target => runWithTimeout({scenario}(target))", target) == expected
