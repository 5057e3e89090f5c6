"""Runs a lab's network helper as its systemd unit does."""

import json
import re
import tomllib
from pathlib import Path

from cluster import Node
from gateway_evacuation import EvacuationLab

HELPER_UNIT = Path(__file__).parents[1] / "deploy/systemd/splice-network-helper.service"
UNPRIVILEGED_ID = 65534
CAP_NET_BIND_SERVICE, CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF = 10, 12, 13, 39
# Runs in a mount namespace of its own. The user may have no access to the parents of the binary and
# the data directory, so they are mounted again. udev makes /dev/net/tun writable for everyone.
UNIT_SCRIPT = """
node=$1 capabilities=$2 id=$3 binary=$4
mount -t tmpfs none /dev/net
mknod -m 666 /dev/net/tun c 10 200
mkdir /dev/net/data
touch /dev/net/splice
mount --bind "$node/data" /dev/net/data
mount --bind "$binary" /dev/net/splice
chown -R "$id" /dev/net/data
install -m 644 "$node/network-helper.toml" /dev/net
exec setpriv --reuid="$id" --regid="$id" --clear-groups --no-new-privs \\
    --inh-caps="$capabilities" --ambient-caps="$capabilities" \\
    /dev/net/splice gateway --config /dev/net/network-helper.toml --network-helper
"""


def restart_helper_without_root(machines: EvacuationLab, gateway: Node) -> None:
    """Give it the unit's capabilities, and the documented configuration file."""
    (names,) = re.findall(r"^AmbientCapabilities=(.*)", HELPER_UNIT.read_text(), re.MULTILINE)
    capabilities = ",".join(f"+{it.removeprefix('CAP_').lower()}" for it in names.split())
    table = tomllib.loads(Path(gateway.config_file).read_text())["evacuation"]
    lines = ['data_directory = "/dev/net/data"', "[evacuation]"]
    lines += [f"{key} = {json.dumps(value)}" for key, value in table.items()]
    directory = Path(gateway.data_directory).parent
    (directory / "network-helper.toml").write_text("\n".join(lines))
    arguments = [str(directory), capabilities, str(UNPRIVILEGED_ID)]
    machines.kill_helper(gateway)
    machines.start_helper(gateway, ["unshare", "--mount", "sh", "-ec", UNIT_SCRIPT, "", *arguments])
    status = Path(f"/proc/{gateway.helper_pid}/status").read_text()
    assert f"Uid:\t{UNPRIVILEGED_ID}\t" in status
    mask = sum(1 << bit for bit in [CAP_NET_BIND_SERVICE, CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF])
    assert f"CapEff:\t{mask:016x}" in status
