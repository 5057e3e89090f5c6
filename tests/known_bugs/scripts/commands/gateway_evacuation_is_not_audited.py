"""`gateway evacuate` moves a machine's clients and public addresses, and leaves no entry in the audit trail. Needs nftables."""

from operator_support import BASE_PORT, Lab, enter_private_network, report_result


def list_new_entries(lab, *arguments):
    """Runs a command, and returns the operator's audit entries that it has added."""
    version = lab.get_json("audit")[-1]["version"]
    lab.run_command(*arguments)
    return [
        entry["action"]
        for entry in lab.get_json("audit", "--since", version)
        if "operator/admin" in entry["actor"]
    ]


enter_private_network()
with Lab("--control-nodes=1", "--hosts=2", "--evacuation") as lab:
    lab.create_ledger("chat", BASE_PORT)
    entries = list_new_entries(lab, "host", "evacuate", "host-1")
    assert any("host-1" in entry for entry in entries), f"control case: {entries}"
    print(f"control case: `host evacuate` adds {entries}")
    entries = list_new_entries(lab, "gateway", "evacuate", "gateway-1")
    report_result(
        any("gateway-1" in entry for entry in entries),
        f"`gateway evacuate gateway-1` succeeds, and adds the audit entries {entries}",
    )
