"""Drives the chat example in a browser, over WebSocket and WebTransport."""

import hashlib
import ssl

from playwright.sync_api import Browser, expect

from cluster import SPLICE_BINARY, Cluster


def check_chat_through_moves(cluster: Cluster, browser: Browser) -> None:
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

    for move_count in range(1, 4):
        cluster.run_command("move", "browser-chat")
        host = cluster.get_holder("browser-chat")["host"]
        for transport, sender in pages.items():
            text = f"{transport} after move {move_count}"
            sender.fill("#text", text)
            sender.click("#send")
            for page in pages.values():
                expect(page.get_by_text(text)).to_have_count(1)
            expect(sender.locator("#host")).to_have_text(host)
            expect(sender.locator("#host-changes")).to_have_text(str(move_count))
            expect(sender.locator("#status")).to_have_text("open")
        expect(pages["WebTransport"].locator("#round-trip")).to_contain_text(host)
