#!/usr/bin/env python3
"""Starts each design in its own network namespaces and measures them alternately.

usage: measure.py OUTPUT_FILE veth|loopback ROUNDS DESIGN,DESIGN CASE,CASE
A CASE is WORKLOAD (capacity search) or WORKLOAD@RATE (fixed rate).
Environment: SPLICE_BINARY, HAPROXY3_BINARY, ETHTOOL_BINARY, CLIENTS, CONGESTION_CONTROL.
"""

import concurrent.futures
import contextlib
import glob
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from typing import Any

BINARY = os.path.join(os.path.dirname(os.path.abspath(__file__)), "target/release/link-designs")
SPLICE = os.environ.get("SPLICE_BINARY", "splice")
ETHTOOL = os.environ.get("ETHTOOL_BINARY", "ethtool")
CLIENT_COUNT = int(os.environ.get("CLIENTS", 6250))
CONGESTION_CONTROL = os.environ.get("CONGESTION_CONTROL", "cubic")
CORES = sorted(os.sched_getaffinity(0))
CLIENT_CORES, BACKEND_CORES, NAPI_CORES, GATEWAY_CORES = (
    CORES[0:4],
    CORES[4:9],
    CORES[9:11],
    CORES[11:12],
)
AFFINITY = {"GATEWAYS": 4, "SERVICES": CLIENT_COUNT // 125}
INITIAL_RATES: dict[tuple[str, str], float] = {}
PACED = {"TURN_US": 2000}
DESIGNS: dict[str, dict[str, Any]] = {
    "haproxy2": {"PROXY": "haproxy", "LINK": "none"},
    "haproxy3": {"PROXY": os.environ.get("HAPROXY3_BINARY"), "LINK": "none"},
    "nginx": {"PROXY": "nginx", "LINK": "none"},
    "product": {"PROXY": "splice"},
    "product_unbatched": {"PROXY": "splice", "UNBATCHED": 1},
    "product_affinity_unbatched": {"PROXY": "splice", "UNBATCHED": 1, **AFFINITY},
    "product_unpaced": {"PROXY": "splice", "UNBATCHED": 1, "GATEWAY_DELAY_US": 0},
    "product_affinity_unpaced": {
        "PROXY": "splice",
        "UNBATCHED": 1,
        "GATEWAY_DELAY_US": 0,
        **AFFINITY,
    },
    "product_quic_unpaced": {
        "PROXY": "splice",
        "CLIENT": "quic",
        "UNBATCHED": 1,
        "GATEWAY_DELAY_US": 0,
    },
    "product_affinity": {"PROXY": "splice", **AFFINITY},
    "product_quic": {"PROXY": "splice", "CLIENT": "quic"},
    "product_quic_affinity": {"PROXY": "splice", "CLIENT": "quic", **AFFINITY},
}
MODIFIERS: dict[str, dict[str, Any]] = {
    "tcp": {},
    "udp": {"LINK": "udp"},
    "xdp": {"LINK": "xdp"},
    "uring": {"URING": 1},
    "affinity": AFFINITY,
    "paced": PACED,
    "udpclient": {"CLIENT": "udp"},
    "xdpclient": {"CLIENT": "xdp"},
    "lazyack": {"ACK_DELAY_MS": 1000},
    "delack": {"LINK_DELACK_US": 28000},
    "hot": {"SERVICES": 5, "GATEWAYS": 1},
}
TOPOLOGY = """
[[node]]
name = "control-1"
role = "control"
ip = "198.18.1.2"
port = 28400
metrics_port = 28401
[[node]]
name = "gateway-1"
role = "gateway"
ip = "198.18.1.1"
metrics_port = 28402
config = { worker_count = 1, bind_wildcard = true }
[[node]]
name = "host-1"
role = "agent"
ip = "198.18.1.2"
metrics_port = 28403
pool = "198.19.128.0/20:29000"
"""


def run_shell(command: str) -> None:
    subprocess.run(["sh", "-ec", command], check=True, stdout=subprocess.DEVNULL)


def read_file(path: str) -> str:
    with open(path) as file:
        return file.read()


def list_napi_threads(device: str) -> set[int]:
    output = subprocess.check_output(["ps", "--ppid", "2", "-o", "pid=,args="], text=True)
    return {int(line.split()[0]) for line in output.splitlines() if f"[napi/{device}-" in line}


class Design:
    def __init__(self, name: str, network: str, directory: str) -> None:
        self.name, self.network, self.directory = name, network, os.path.join(directory, name)
        os.mkdir(self.directory)
        self.settings: dict[str, Any] = {
            "CLIENTS": CLIENT_COUNT,
            "SERVICES": CLIENT_COUNT * 2 // 25,
            "GATEWAYS": 40,
            "LINK": "tcp",
            "CLIENT": "tcp",
            "CA_FILE": f"{directory}/ca.pem",
            "SERVER_FILE": f"{directory}/server.pem",
        }
        for settings in (
            [DESIGNS[name]] if name in DESIGNS else [MODIFIERS[word] for word in name.split("_")]
        ):
            self.settings.update(settings)
        self.namespaces = {
            role: f"roofline-{os.getpid()}-{name}-{role if network == 'veth' else 'all'}"
            for role in ("client", "gateway", "host")
        }
        self.processes: list[subprocess.Popen[str]] = []

    def create_network(self) -> None:
        client, gateway, host = self.namespaces.values()
        options = f"congctl {CONGESTION_CONTROL}"
        for namespace in set(self.namespaces.values()):
            run_shell(f"ip netns add {namespace}; ip -n {namespace} link set lo up")
        if self.network == "loopback":
            return run_shell(f"ip -n {gateway} route add local 198.18.0.0/15 dev lo {options}")
        run_shell(f"ip -n {gateway} link add public type veth peer internet netns {client}")
        run_shell(f"ip -n {gateway} link add private type veth peer uplink netns {host}")
        for namespace, device, subnet, last_byte, cores, napi_core in [
            (gateway, "public", 0, 1, GATEWAY_CORES, 0),
            (gateway, "private", 1, 1, GATEWAY_CORES, 1),
            (client, "internet", 0, 2, CLIENT_CORES, 1),
            (host, "uplink", 1, 2, BACKEND_CORES, 0),
        ]:
            # Threaded NAPI with a timer stands for a NIC with interrupt moderation.
            # RPS runs IP and TCP input on the receiver's cores.
            previous_threads = list_napi_threads(device)
            run_shell(f"""ip netns exec {namespace} sh -ec '
                ip link set {device} address 02:00:00:00:00:0{last_byte} up
                ip address add 198.18.{subnet}.{last_byte}/24 dev {device} noprefixroute
                ip route add 198.18.{subnet}.0/24 dev {device} {options}
                {ETHTOOL} -K {device} tso off gro on
                tc qdisc replace dev {device} root pfifo limit 20000
                cd /sys/class/net/{device}
                echo 1 > threaded
                echo {300000 if namespace == gateway else 100000} > gro_flush_timeout
                echo 50 > napi_defer_hard_irqs
                echo {sum(1 << core for core in cores):x} > queues/rx-0/rps_cpus'""")
            (thread,) = list_napi_threads(device) - previous_threads
            os.sched_setaffinity(thread, [NAPI_CORES[napi_core]])
        run_shell(f"""ip -n {gateway} route add local 198.19.0.0/17 dev lo
            ip -n {host} route add local 198.19.128.0/17 dev lo
            ip -n {client} route add 198.19.0.0/17 via 198.18.0.1 {options}
            ip -n {gateway} route add 198.19.128.0/17 via 198.18.1.2 {options}""")

    def spawn_process(
        self, role: str, command: list[str], expected_line: str | None = None
    ) -> subprocess.Popen[str]:
        cores = {"client": CLIENT_CORES, "gateway": GATEWAY_CORES, "host": BACKEND_CORES}[role]
        environment = {**os.environ, **{key: str(value) for key, value in self.settings.items()}}
        with open(f"{self.directory}/{role}.log", "a") as log:
            process = subprocess.Popen(
                [
                    "taskset",
                    "-c",
                    ",".join(map(str, cores)),
                    "nsenter",
                    f"--net=/run/netns/{self.namespaces[role]}",
                    *command,
                ],
                env=environment,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE if expected_line else log,
                stderr=log,
                text=True,
            )
        self.processes.append(process)
        if expected_line:
            assert self.read_line(process) == expected_line
        return process

    def read_line(self, process: subprocess.Popen[str]) -> str:
        assert process.stdout
        line: str = process.stdout.readline().strip()
        assert line, self.name + "".join(
            f"\n{file}: {read_file(file)[-600:]}" for file in glob.glob(f"{self.directory}/*.log")
        )
        return line

    def start_processes(self) -> None:
        proxy, service_count = self.settings.get("PROXY"), self.settings["SERVICES"]
        routes = [
            (
                f"198.19.{index // 250}.{index % 250 + 1}:28000",
                f"198.19.{128 + index // 250}.{index % 250 + 1}:29000",
            )
            for index in range(service_count)
        ]
        server_file, config_file = self.settings["SERVER_FILE"], f"{self.directory}/proxy.conf"
        if proxy == "splice":
            self.start_product(routes)
        else:
            self.spawn_process("host", [BINARY, "backend"], "listening")
        if proxy == "nginx":
            with open(config_file, "w") as file:
                file.write(f"""load_module /usr/lib/nginx/modules/ngx_stream_module.so;
                    daemon off; master_process off; pid {self.directory}/nginx.pid;
                    error_log stderr crit; events {{ worker_connections 19500; }}
                    stream {{ proxy_buffer_size 4k; proxy_timeout 1h; ssl_protocols TLSv1.3;
                    ssl_certificate {server_file}; ssl_certificate_key {server_file};
                    proxy_ssl on; proxy_ssl_protocols TLSv1.3;""")
                file.write(
                    "".join(
                        f"server {{ listen {public} ssl; proxy_pass {private}; }}\n"
                        for public, private in routes
                    )
                    + "}"
                )
            self.gateway = self.spawn_process("gateway", [proxy, "-e", "stderr", "-c", config_file])
        elif proxy and proxy != "splice":
            with open(config_file, "w") as file:
                file.write(
                    f"global\n nbthread 1\n maxconn {CLIENT_COUNT + 100}\n"
                    " ssl-default-bind-options ssl-min-ver TLSv1.3\n"
                    " ssl-default-server-options ssl-min-ver TLSv1.3\n"
                    "defaults\n mode tcp\n timeout connect 60s\n"
                    " timeout client 1h\n timeout server 1h\n"
                )
                file.write(
                    "".join(
                        f"listen s{index}\n bind {public} ssl crt {server_file}\n"
                        f" server b {private} ssl verify none\n"
                        for index, (public, private) in enumerate(routes)
                    )
                )
            self.gateway = self.spawn_process("gateway", [proxy, "-db", "-f", config_file])
        elif not proxy:
            self.gateway = self.spawn_process("gateway", [BINARY, "gateway"], "listening")
        if proxy and proxy != "splice":
            time.sleep(0.3)
            # Handshakes are not measured, so they may use any core.
            os.sched_setaffinity(self.gateway.pid, CORES)
            while read_file(f"/proc/{self.gateway.pid}/net/tcp").count("\n") <= service_count:
                time.sleep(0.2)
        self.generator = self.spawn_process("client", [BINARY, "generator"], "ready")
        os.sched_setaffinity(self.gateway.pid, GATEWAY_CORES)

    def start_product(self, routes: list[tuple[str, str]]) -> None:
        cluster = f"{self.directory}/cluster"
        with open(f"{self.directory}/topology.toml", "w") as file:
            file.write(TOPOLOGY)
        run_shell(
            f"{SPLICE} init --directory {cluster} --topology {self.directory}/topology.toml "
            "--set gateway.max_batching_delay_us="
            f"{self.settings.get('GATEWAY_DELAY_US', 1500)}"
        )
        self.settings["CA_FILE"] = f"{cluster}/development/ca.pem"
        self.spawn_process(
            "host", [SPLICE, "control", "--config", f"{cluster}/nodes/control-1/control.toml"]
        )
        time.sleep(2)
        self.spawn_process(
            "host", [SPLICE, "agent", "--config", f"{cluster}/nodes/host-1/agent.toml"]
        )
        self.gateway = self.spawn_process(
            "gateway", [SPLICE, "gateway", "--config", f"{cluster}/nodes/gateway-1/gateway.toml"]
        )
        time.sleep(2)
        scheme = "quic" if self.settings["CLIENT"] == "quic" else "tls"
        process = self.spawn_process(
            "host",
            [
                "xargs",
                "-P",
                "16",
                "-L",
                "1",
                SPLICE,
                "--timeout",
                "60",
                "--config",
                f"{cluster}/operator/operator.toml",
                "service",
                "create",
            ],
        )
        process.communicate(
            "".join(
                f"s{index} --listen {scheme}://{public} -- {BINARY} service\n"
                for index, (public, _) in enumerate(routes)
            )
        )
        assert process.returncode == 0, read_file(f"{self.directory}/host.log")[-2000:]

    def stop_processes(self) -> None:
        for namespace in set(self.namespaces.values()):
            # Only this script's processes and their descendants are in its namespaces.
            for pid in subprocess.run(
                ["ip", "netns", "pids", namespace], capture_output=True, text=True
            ).stdout.split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
        for process in self.processes:
            process.wait()
        for namespace in set(self.namespaces.values()):
            subprocess.run(["ip", "netns", "delete", namespace], capture_output=True)

    def read_counters(self) -> dict[str, float]:
        counters = {"time": time.monotonic()}
        rows = {
            line.split()[0]: line.split()[1:]
            for line in read_file("/proc/stat").splitlines()
            if line.startswith("cpu")
        }
        for role, cores in (("gateway", GATEWAY_CORES), ("host", BACKEND_CORES)):
            counters[f"{role}_busy"] = sum(
                counters["time"] - (int(rows[f"cpu{core}"][3]) + int(rows[f"cpu{core}"][4])) / 100
                for core in cores
            )
        counters["steal"] = int(rows[f"cpu{GATEWAY_CORES[0]}"][7]) / 100
        counters["process"] = (
            sum(
                int(read_file(file).split()[0])
                for file in glob.glob(f"/proc/{self.gateway.pid}/task/*/schedstat")
            )
            / 1e9
        )
        for line in read_file(f"/proc/{self.gateway.pid}/net/dev").splitlines()[2:]:
            device, *values = line.replace(":", " ").split()
            counters[device] = int(values[1]) + int(values[9])
        return counters

    def run_step(self, workload: str, rate: int, duration_ms: int) -> dict[str, Any]:
        print(workload, rate, duration_ms, file=self.generator.stdin, flush=True)
        samples = []
        for time_ns in self.read_line(self.generator).split():
            time.sleep(max(0, int(time_ns) / 1e9 - time.monotonic()))
            samples.append(self.read_counters())
        result = json.loads(self.read_line(self.generator))
        delta = {key: samples[1][key] - samples[0][key] for key in samples[0]}
        message_count = max(result["rate"], 1) * delta["time"]
        result.update(
            offered=rate,
            core_share=delta["gateway_busy"] / delta["time"],
            steal_share=delta["steal"] / delta["time"],
            core_us=1e6 * delta["gateway_busy"] / message_count,
            process_us=1e6 * delta["process"] / message_count,
            host_us=1e6 * delta["host_busy"] / message_count,
            private_packets=delta.get("private", 0) / message_count,
            public_packets=delta.get("public", delta["lo"] / 2) / message_count,
        )
        result["is_sustained"] = not result["is_overloaded"] and result["p99_ms"] <= 10
        return {
            key: round(value, 3) if isinstance(value, float) else value
            for key, value in result.items()
        }

    def search_capacity(self, workload: str) -> Iterator[None]:
        """Find the rate at which half of the steps have a p99 within 10 ms. Yield after each."""
        key = (self.name, workload)
        rate = (
            INITIAL_RATES.get(key)
            or INITIAL_RATES.get((self.name, "echo"))
            or (
                35e3
                if "PROXY" in self.settings
                else 220e3
                if self.settings["CLIENT"] == "xdp"
                else 75e3
            )
        )
        steps: list[dict[str, Any]] = []
        counted_steps: list[dict[str, Any]] = []
        reversal_count = 0
        while len(counted_steps) < 8 and len(steps) < 16:
            rate = min(rate, CLIENT_COUNT * 60) if workload.startswith("game") else rate
            steps.append(self.run_step(workload, round(rate), 300))
            yield
            reversal_count += (
                len(steps) > 1 and steps[-1]["is_sustained"] != steps[-2]["is_sustained"]
            )
            if reversal_count:
                counted_steps.append(steps[-1])
            rate *= (1.2, 1.1, 1.07)[min(reversal_count, 2)] ** (
                1 if steps[-1]["is_sustained"] else -1
            )
        counted_steps = counted_steps or steps[-1:]
        passing_steps = [step for step in counted_steps if step["is_sustained"]] or counted_steps
        INITIAL_RATES[key] = statistics.geometric_mean(
            [step["offered"] for step in counted_steps[1:]] + [rate]
        )
        self.result = {
            **{
                name: round(statistics.median(step[name] for step in passing_steps), 3)
                for name in steps[0]
            },
            "rate": INITIAL_RATES[key],
            "steps": steps,
        }


def run_round(
    output_file: str, network: str, round_number: int, names: list[str], cases: list[str]
) -> None:
    directory = tempfile.mkdtemp(dir=os.path.dirname(os.path.abspath(output_file)))
    key_options = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    run_shell(f"""cd {directory}; exec 2>/dev/null
        openssl req -x509 {key_options} -keyout ca.key -out ca.pem -subj /CN=ca
        openssl req -x509 {key_options} -keyout server.key -out server.pem -subj /CN=localhost \
            -CA ca.pem -CAkey ca.key \
            -addext subjectAltName=DNS:localhost -addext basicConstraints=critical,CA:FALSE
        cat server.key >> server.pem""")
    designs = [
        Design(name, network, directory) for name in (names if round_number % 2 else names[::-1])
    ]

    def record_result(design: Design, case: str, result: dict[str, Any]) -> None:
        with open(output_file, "a") as file:
            print(
                json.dumps(
                    {
                        "network": network,
                        "round": round_number,
                        "design": design.name,
                        "case": case,
                        "load": os.getloadavg()[0],
                        **result,
                    }
                ),
                file=file,
            )
        print(
            time.strftime("%T"),
            round_number,
            f"{case:13} {design.name:26} {result['rate'] / 1e3:6.1f}k",
            *(
                f"{key}={result[key]}"
                for key in (
                    "core_us",
                    "process_us",
                    "private_packets",
                    "public_packets",
                    "p50_ms",
                    "p99_ms",
                    "lag_p99_ms",
                    "steal_share",
                )
            ),
            flush=True,
        )

    try:
        for design in designs:
            design.create_network()
        pool = concurrent.futures.ThreadPoolExecutor(len(designs))
        for future in concurrent.futures.as_completed(
            [pool.submit(design.start_processes) for design in designs], timeout=150
        ):
            future.result()
        for case in cases:
            workload, _, rate = case.partition("@")
            for design in designs if rate else []:
                if profile_prefix := os.environ.get("PROFILE_PREFIX"):
                    profiler = subprocess.Popen(
                        [
                            "perf",
                            "record",
                            "-q",
                            "-g",
                            "-e",
                            "cpu-clock",
                            "-F",
                            "2500",
                            "-C",
                            str(GATEWAY_CORES[0]),
                            "-o",
                            f"{profile_prefix}-{design.name}-{workload}.data",
                            "sleep",
                            "2",
                        ]
                    )
                    record_result(design, case, design.run_step(workload, int(rate), 3000))
                    profiler.wait()
                else:
                    record_result(
                        design,
                        case,
                        design.run_step(workload, int(rate), int(os.environ.get("STEP_MS", 1000))),
                    )
            searches = (
                {} if rate else {design: design.search_capacity(workload) for design in designs}
            )
            while searches:
                for design, search in list(searches.items()):
                    if next(search, "finished"):
                        del searches[design]
                        record_result(design, case, design.result)
    finally:
        for design in designs:
            design.stop_processes()
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for round_number in sys.argv[3].split(","):
        run_round(
            sys.argv[1],
            sys.argv[2],
            int(round_number),
            sys.argv[4].split(","),
            sys.argv[5].split(","),
        )
