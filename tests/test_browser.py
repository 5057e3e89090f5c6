"""Headless Chromium stays connected to the chat example through moves."""

from playwright.sync_api import Browser

from browser_chat import check_chat_through_moves
from cluster import Cluster


def test_chat_pages_stay_connected_through_moves(cluster: Cluster, browser: Browser) -> None:
    check_chat_through_moves(cluster, browser)
