"""A connection that has negotiated HTTP/2 carries only the requests of its own service."""

import subprocess
from pathlib import Path

from cluster import run_dev_cluster
from gateway_upgrade import create_upgrader
from scripted_client import SMALL_CLUSTER_OPTIONS
from sidecar_commands import wrap_in_sidecar

SERVER_SOURCE = """
const authorities = new Set();
require("http2").createServer(async (request, response) => {
  authorities.add(request.authority);
  let length = request.headers.cookie.length;
  for await (const chunk of request) length += chunk.length;
  response.end(`${[...authorities]} ${length}`);
}).listen(process.env.PORT, "127.0.0.1");
"""
# Sends one request for each authority on stdin, all on one connection.
CLIENT_SOURCE = """
const options = { servername: "shop.test", rejectUnauthorized: false };
const session = require("http2").connect(process.argv[1], options);
require("readline").createInterface(process.stdin).on("close", process.exit).on("line", (name) => {
  const headers = { ":method": "POST", ":authority": name, cookie: "c".repeat(20000), x: "y" };
  const request = session.request(headers);
  let reply = "";
  request.on("response", (headers) => (reply += `${headers[":status"]} `));
  request.on("data", (data) => (reply += data)).on("end", () => console.log(reply));
  request.end(Buffer.alloc(100000));
});
"""


def test_request_for_another_service_gets_status_421(tmp_path: Path) -> None:
    with (
        run_dev_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster,
        create_upgrader(cluster.gateways[0]) as upgrader,
    ):
        port = cluster.allocate_port()
        command = wrap_in_sidecar(["node", "--eval", SERVER_SOURCE], "--forward=127.0.0.1:0")
        for name in ("shop", "bank"):
            url = f"wss://0.0.0.0:{port}?server_name={name}.test&alpn=h2"
            cluster.run_command("service", "create", name, f"--listen={url}", "--", *command)
        command = ["node", "--eval", CLIENT_SOURCE, f"https://{upgrader.gateway.public_ip}:{port}"]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as client:
            assert client.stdout
            for _ in range(2):
                for name in ("shop", "bank", "bank", "shop"):
                    print(f"{name}.test", file=client.stdin, flush=True)
                    expected = "200 shop.test 120000" if name == "shop" else "421"
                    assert client.stdout.readline().strip() == expected
                upgrader.upgrade_gateway()
