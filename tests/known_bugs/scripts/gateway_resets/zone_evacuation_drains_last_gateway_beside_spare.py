"""`zone evacuate --close-over` drains the only gateway with public addresses, because it counts a spare as serving.

The spare is what the evacuation and uncordon of the other zone leave behind. Needs nftables.
"""

from operator_support import BASE_PORT, Lab, LineClient, enter_private_network, report_result

ZONES = {"host-1": "zone-a", "gateway-1": "zone-a", "host-2": "zone-b", "gateway-2": "zone-b"}
OPTIONS = [
    "--control-nodes=1",
    "--hosts=2",
    "--evacuation",
    *(f"--set={name}.failure_domain={zone}" for name, zone in ZONES.items()),
]


def is_served(ip):
    try:
        return LineClient((ip, BASE_PORT)).send_request().endswith("ping")
    except OSError:
        return False


def evacuate_zone(has_spare):
    """Returns the exit status, the public IPs that serve afterwards, and the problems of `status`."""
    with Lab(*OPTIONS) as lab:
        lab.create_ledger("chat", BASE_PORT)
        public_ips = [
            ip
            for gateway in lab.get_json("gateway", "list")
            for ip in gateway["load"]["profile"]["public_ips"]
        ]
        if has_spare:
            lab.run_command("zone", "evacuate", "zone-b")
            lab.run_command("zone", "uncordon", "zone-b")
        assert len(public_ips) == 2 and all(map(is_served, public_ips))
        result = lab.run_command(
            "--timeout=40", "zone", "evacuate", "zone-a", "--close-over", "1", check=False
        )
        return (
            result.returncode,
            list(filter(is_served, public_ips)),
            lab.get_json("status")["problems"],
        )


enter_private_network()
status, served_ips, _ = evacuate_zone(has_spare=False)
assert status == 0 and served_ips, f"control case: {status}, {served_ips}"
print(f"control case: {served_ips} still serves")
status, served_ips, problems = evacuate_zone(has_spare=True)
report_result(
    bool(served_ips),
    f"zone evacuate exits with {status}, the public IPs that serve are {served_ips}, and status lists the problems {problems}",
)
