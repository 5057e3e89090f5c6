"""`zone confirm-off` is accepted for a running zone whose replica a holder in another zone hears. Needs nftables.

In both cases the zone is cut off only from control.
"""

import time

from operator_support import BASE_PORT, Lab, enter_private_network, report_result

ZONES = {"host-1": "zone-a", "gateway-1": "zone-a", "gateway-2": "zone-a", "host-2": "zone-b"}


def confirm_power_off(*options):
    """Returns the state of zone-b, the states of the replicas, and the result of the command."""
    with Lab(
        "--control-nodes=1",
        "--hosts=2",
        *(f"--set={name}.failure_domain={zone}" for name, zone in ZONES.items()),
    ) as lab:
        lab.create_ledger("chat", BASE_PORT, *options)
        client = lab.connect_client(BASE_PORT)
        lab.run_lab_command("partition", "--from", "host-2", "--to", "control")
        time.sleep(5)
        assert client.send_request().endswith("ping")
        zone_state = next(
            zone["state"] for zone in lab.get_json("zone", "list") if zone["name"] == "zone-b"
        )
        replica_states = [
            replica["state"] for replica in lab.get_json("service", "get", "chat")["replicas"]
        ]
        return (
            zone_state,
            replica_states,
            lab.run_command("zone", "confirm-off", "zone-b", check=False),
        )


enter_private_network()
zone_state, _, result = confirm_power_off("--host", "host-2")
assert result.returncode == 1, f"control case: {zone_state}, {result.text}"
print(f"control case: with a holder in the zone: {result.text}")
zone_state, replica_states, result = confirm_power_off("--host", "host-1", "--replicas", "1")
report_result(
    result.returncode != 0,
    f"with a replica {replica_states} in the zone, it is {zone_state}, and confirm-off exits with {result.returncode}: {result.text}",
)
