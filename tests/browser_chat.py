"""Drives the chat example in a browser, over WebSocket and WebTransport."""

import hashlib
import ssl

from playwright.sync_api import Browser, Page, expect

from cluster import SPLICE_BINARY, Cluster


def open_chat_pages(cluster: Cluster, browser: Browser) -> dict[str, Page]:
    """Create the service, and return one connected page for each transport."""
    command = [SPLICE_BINARY, "example", "chat"]
    ports = cluster.create_service("browser-chat", "wss", "webtransport", command=command)
    ip = cluster.gateways[0].public_ip
    certificate = ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate((ip, ports["wss"])))
    fingerprint = hashlib.sha256(certificate).hexdigest()
    queries = {
        "WebSocket": "",
        "WebTransport": f"?webtransport={ports['webtransport']}&certificate={fingerprint}",
    }
    pages = {transport: browser.new_page(ignore_https_errors=True) for transport in queries}
    for transport, page in pages.items():
        page.goto(f"https://{ip}:{ports['wss']}/{queries[transport]}")
        expect(page.locator("#status")).to_have_text("open")
        expect(page.locator("#transport")).to_have_text(transport)
        expect(page.locator("#host")).not_to_be_empty()
    return pages


def send_chat_messages(pages: dict[str, Page], suffix: str) -> None:
    """Send one message from each page, and check that every page shows it."""
    for transport, sender in pages.items():
        text = f"{transport} {suffix}"
        sender.fill("#text", text)
        sender.click("#send")
        for page in pages.values():
            expect(page.get_by_text(text)).to_have_count(1)
        expect(sender.locator("#status")).to_have_text("open")


def check_chat_through_moves(cluster: Cluster, browser: Browser) -> None:
    pages = open_chat_pages(cluster, browser)
    for move_count in range(1, 4):
        cluster.run_command("move", "browser-chat")
        host = cluster.get_holder("browser-chat")["host"]
        send_chat_messages(pages, f"after move {move_count}")
        for sender in pages.values():
            expect(sender.locator("#host")).to_have_text(host)
            expect(sender.locator("#host-changes")).to_have_text(str(move_count))
        expect(pages["WebTransport"].locator("#round-trip")).to_contain_text(host)
