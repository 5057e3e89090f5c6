#!/usr/bin/env python3
"""Checks that a control cluster keeps every write that it acknowledged.

Run `write` on a machine that keeps its power while you cut that of control nodes, then `verify`.
Each write creates a service without a command, so use a test cluster. Needs only Python 3.11.
"""

import argparse
import http.client
import itertools
import json
import random
import ssl
import sys
import time
import tomllib
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

REQUEST_TIMEOUT_S = 3
RETRY_INTERVAL_S = 0.05


class Client:
    """Calls the control API over one connection, and fails over between nodes."""

    def __init__(self, config_file: Path) -> None:
        config = tomllib.loads(config_file.read_text(encoding="utf-8-sig"))
        files = {key: config_file.parent / path for key, path in config["credentials"].items()}
        context = ssl.create_default_context(cafile=files["ca_file"])
        context.load_cert_chain(files["certificate_file"], files["key_file"])
        connections = [
            http.client.HTTPSConnection(address, context=context, timeout=REQUEST_TIMEOUT_S)
            for address in config["control_addresses"]
        ]
        random.shuffle(connections)
        self._connections = itertools.cycle(connections)
        self._connection = next(self._connections)

    def call_api(self, method: str, path: str, deadline: float, body: Any = None) -> Any:
        """Repeat the call with one idempotency key until a node answers or `deadline` passes."""
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        failure = "no attempt"
        while time.monotonic() < deadline:
            try:
                self._connection.request(method, path, body and json.dumps(body), headers)
                response = self._connection.getresponse()
                text = response.read().decode()
            except (OSError, http.client.HTTPException) as error:
                failure = repr(error)
            else:
                if response.status == 200:
                    return json.loads(text)
                failure = f"status {response.status}: {text}"
                if response.status < 500:
                    raise RuntimeError(f"{method} {path} failed with {failure}")
            self._connection.close()
            self._connection = next(self._connections)
            time.sleep(RETRY_INTERVAL_S)
        raise TimeoutError(f"{method} {path} timed out; the last failure was {failure}")


def write_services(config_file: Path, record_file: Path, deadline: float) -> None:
    """Create services until `deadline`, and append one line for each acknowledgement."""
    client = Client(config_file)
    with record_file.open("a", buffering=1) as records:
        while True:
            name = f"durability-{uuid.uuid4().hex}"
            listen = [f"tls://0.0.0.0:443?server_name={name}.test"]
            spec = {"name": name, "group": "durability", "listen": listen}
            try:
                service = client.call_api("POST", "/v1/services", deadline, spec)
            except TimeoutError:
                return
            record = {key: service[key] for key in ("name", "service_id", "version")}
            records.write(json.dumps(record | {"time_s": time.time()}) + "\n")


def verify_services(config_file: Path, record_file: Path, deadline: float) -> bool:
    """Print a JSON report, and return whether there were writes and all of them survived."""
    records = [json.loads(line) for line in record_file.read_text().splitlines()]
    services = Client(config_file).call_api("GET", "/v1/services", deadline)
    versions = {service["service_id"]: service["version"] for service in services}
    lost = [row["name"] for row in records if versions.get(row["service_id"], 0) < row["version"]]
    reused_version_count = len(records) - len({record["version"] for record in records})
    times_s = sorted(record["time_s"] for record in records)
    gaps_s = [later - earlier for earlier, later in itertools.pairwise(times_s)]
    report = {
        "acknowledged_count": len(records),
        "lost_count": len(lost),
        "lost_examples": lost[:10],
        "reused_version_count": reused_version_count,
        "outages_s": [round(gap_s, 2) for gap_s in gaps_s if gap_s > 0.5],
    }
    print(json.dumps(report))
    return bool(records) and not lost and not reused_version_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["write", "verify"])
    parser.add_argument("--config", type=Path, required=True, help="the operator's TOML file")
    parser.add_argument("--records", type=Path, required=True, help="the acknowledgement file")
    parser.add_argument("--seconds", type=float, default=60, help="the duration or timeout")
    parser.add_argument("--writers", type=int, default=8, help="concurrent writes")
    arguments = parser.parse_args()
    inputs = (arguments.config, arguments.records, time.monotonic() + arguments.seconds)
    if arguments.action == "verify":
        return 0 if verify_services(*inputs) else 1
    with ThreadPoolExecutor(arguments.writers) as executor:
        for writer in [executor.submit(write_services, *inputs) for _ in range(arguments.writers)]:
            writer.result()
    return 0


if __name__ == "__main__":
    sys.exit(main())
