"""Moves unmodified servers between this machine's kernel and one of Debian's, under load.

    SPLICE_BINARY=target/release/splice .venv/bin/python tests/two_kernels.py

It needs root and apt, and installs nothing: the packages are unpacked below `target/two-kernels`.
One host of a namespace lab becomes a virtual machine under software emulation, so it has no outside
network. It has another vDSO, uptime, libc and CPU. The servers start there, because its CPU has
fewer features.
"""

import contextlib
import lzma
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import REPOSITORY_ROOT, SPLICE_BINARY, Node, wait_until
from forwarded_server import SYSTEM_PYTHON, EvaluatingClient, build_evaluating_command
from lab import Lab, run_lab
from sidecar_commands import wrap_in_sidecar

KERNEL_PACKAGE = "linux-image-6.12-cloud-amd64"
PACKAGE_DIRECTORY = REPOSITORY_ROOT / "target/two-kernels"
LIBRARY_DIRECTORY = "usr/lib/x86_64-linux-gnu"
GUEST_NAME = "host-3"
TARGET_NAMES = "host-1", "host-2", GUEST_NAME
LAB_OPTIONS = "--control-nodes=1", "--gateways=1", "--hosts=3"
# The emulated CPU is many times slower.
FREEZE_TIMEOUT_OPTION = "--freeze-timeout-ms=10000"
# A user namespace cannot be created on the initial file system, so this leaves it first.
FIRST_INIT = """#!/usr/bin/busybox sh
busybox mkdir /new && busybox mount -t tmpfs root /new
for path in /*; do [ "$path" = /new ] || busybox cp -a "$path" /new; done
exec busybox switch_root /new /second-init
"""
SECOND_INIT = """#!/usr/bin/busybox sh
export PATH=/usr/bin:/usr/sbin
/usr/bin/busybox --install -s /usr/sbin
mkdir -p /proc /sys /dev && mount -t proc proc /proc && mount -t sysfs sys /sys
mount -t devtmpfs dev /dev && depmod && modprobe virtio_net
ip link set lo up && ip link set eth0 name private && ip link set private up
ip address add {ip}/16 dev private
while :; do {command}; sleep 1; done
"""
# A thread reads the clocks through the vDSO, and counts their steps back.
CLOCK_READER = """
import zlib
heap, step_back_count = bytearray(os.urandom(4 << 20)), 0
def read_clocks():
    global step_back_count
    previous = [0, 0]
    while True:
        current = [time.clock_gettime_ns(it) for it in (time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME)]
        step_back_count += any(new < old for old, new in zip(previous, current))
        previous = current
        time.sleep(0.001)
threading.Thread(target=read_clocks).start()
"""
NODE_COUNTER = """
let count = 0, sum = 0;
setInterval(() => { for (let i = 0; i < 100; i++) sum += Math.sin(performance.now()); }, 20);
require("net").createServer((client) => client.on("data", () => client.write(`:${++count}\\r\\n`)))
  .listen(process.env.PORT);
"""


def read_output(*command: str) -> str:
    return subprocess.check_output(command, text=True)


def unpack_packages() -> None:
    """Unpack qemu into `host`, and the kernel, BusyBox and the newest libc into `guest`."""
    plan = read_output("apt-get", "install", "-s", "--no-install-recommends", "qemu-system-x86")
    kernels = re.findall(r"Depends: (\S+)", read_output("apt-cache", "depends", KERNEL_PACKAGE))
    packages = {
        "host": ["qemu-system-x86", "seabios", *re.findall(r"^Inst (\S+)", plan, re.MULTILINE)],
        "guest": [*kernels, "busybox-static", "libc6"],
    }
    for side, names in packages.items():
        if not (PACKAGE_DIRECTORY / side).exists():
            with tempfile.TemporaryDirectory() as directory:
                subprocess.run(["apt-get", "download", *set(names)], cwd=directory, check=True)
                PACKAGE_DIRECTORY.mkdir(parents=True, exist_ok=True)
                for path in Path(directory).iterdir():
                    subprocess.run(["dpkg", "-x", path, PACKAGE_DIRECTORY / side], check=True)


def copy_path(path: str | Path, root: Path) -> None:
    """Copy a file or directory to the same path below `root`, with the links that lead to it."""
    source = Path(path).parent.resolve() / Path(path).name
    target = root / source.relative_to("/")
    target.parent.mkdir(parents=True, exist_ok=True)
    if source.is_symlink():
        target.unlink(missing_ok=True)
        target.symlink_to(source.resolve())
        copy_path(source.resolve(), root)
    elif source.is_dir():
        shutil.copytree(source, target, symlinks=True, dirs_exist_ok=True)
    else:
        shutil.copy(source, target)


def build_initramfs(agent: Node, programs: list[str], directory: Path) -> Path:
    root, guest = directory / "root", PACKAGE_DIRECTORY / "guest"
    library = read_output(SYSTEM_PYTHON, "-c", "import os; print(os.path.dirname(os.__file__))")
    modules = map(str, Path(library.strip()).glob("lib-dynload/_ctypes.*"))
    libraries = re.findall(r"(/\S+) \(0x", read_output("ldd", *programs, *modules))
    for path in *programs, *libraries, library.strip(), Path(agent.config_file).parent:
        copy_path(path, root)
    for name in "bin", "sbin", "lib", "lib64":
        (root / "usr" / name).mkdir(exist_ok=True)
        (root / name).symlink_to(f"usr/{name}")
    for name in "tmp", "var/tmp":
        (root / name).mkdir(parents=True, exist_ok=True)
    shutil.rmtree(root / Path(agent.data_directory).relative_to("/"))
    shutil.copytree(guest / "lib", root / "usr/lib", symlinks=True, dirs_exist_ok=True)
    shutil.copy(guest / "bin/busybox", root / "usr/bin")
    for module in list(root.glob("usr/lib/modules/**/*.xz")):
        if re.search("/kernel/(net|lib|crypto|arch|drivers/net/[^/]*$)", str(module)):
            module.with_suffix("").write_bytes(lzma.decompress(module.read_bytes()))
        module.unlink()
    command = " ".join(agent.command[agent.command.index(SPLICE_BINARY) :])
    second_init = SECOND_INIT.format(ip=agent.ip, command=command)
    for name, script in ("init", FIRST_INIT), ("second-init", second_init):
        (root / name).write_text(script)
        (root / name).chmod(0o755)
    archive = f"find . | {guest}/bin/busybox cpio -o -H newc >../initramfs"
    subprocess.run(archive, shell=True, cwd=root, check=True)
    return directory / "initramfs"


@contextlib.contextmanager
def replace_with_machine(lab: Lab, agent: Node, initramfs: Path) -> Iterator[None]:
    """Run `agent` in a virtual machine that takes over its address."""
    host = PACKAGE_DIRECTORY / "host"
    for command in [
        "address flush dev private",
        "link add bridge up type bridge",
        "tuntap add guest mode tap",
        "link set guest up master bridge",
        "link set private master bridge",
    ]:
        subprocess.run(["ip", "-netns", agent.namespace, *command.split()], check=True)
    [kernel] = PACKAGE_DIRECTORY.glob("guest/boot/vmlinuz-*")
    # With a thread for each CPU, qemu 7.2 can crash a kernel that patches its own code.
    options = f"""-accel tcg,thread=single -cpu Haswell-noTSX,check=off -smp 2 -m 4G
        -nodefaults -display none -no-reboot
        -L {host}/usr/share/seabios -L {host}/usr/share/qemu -serial file:{agent.log_file}
        -kernel {kernel} -initrd {initramfs} -netdev tap,id=net,ifname=guest,script=no,downscript=no
        -device virtio-net-pci,netdev=net,romfile="""
    environment = os.environ | {
        "LD_LIBRARY_PATH": f"{host}/{LIBRARY_DIRECTORY}:{host}/lib/x86_64-linux-gnu",
        "QEMU_MODULE_DIR": f"{host}/{LIBRARY_DIRECTORY}/qemu",
    }
    arguments = [*options.split(), "-append", "console=ttyS0 quiet panic=-1"]
    with lab.enter_namespace(agent.name):
        machine = subprocess.Popen(
            [host / "usr/bin/qemu-system-x86_64", *arguments], env=environment
        )
    try:
        wait_until(lambda: machine.poll() is not None or agent.is_ready(), "the guest's agent", 180)
        assert machine.poll() is None, f"the virtual machine has stopped: see {agent.log_file}"
        yield
    finally:
        machine.kill()
        machine.wait()


def create_service(
    lab: Lab, name: str, host: Node, command: list[str], variable: str = "LD_BIND_NOW=1"
) -> tuple[str, int]:
    """The emulated CPU lacks XSAVEC, so a program that binds lazily cannot move to a larger one."""
    port = lab.allocate_port()
    options = f"--listen=tcp://0.0.0.0:{port}", f"--host={host.name}", f"--env={variable}"
    lab.run_command("service", "create", name, *options, "--", *command)
    return lab.gateways[0].public_ip, port


def move_service(lab: Lab, name: str, host: str) -> None:
    """The way back may be refused, because an older vDSO can lack a function of a newer one."""
    move = lab.run_json("move", name, f"--to={host}", check=False)
    if move["outcome"] == "completed":
        assert not move["is_state_lost"], move
        print(f"{name} to {host}: {move['statistics']['stall_us'] // 1000} ms")
    else:
        assert (host, "has another vDSO" in move["reason"]) == (GUEST_NAME, True), move
        print(f"{name} to {host}: {move['reason']}")


def move_to_every_host(lab: Lab, name: str) -> None:
    for host in TARGET_NAMES:
        move_service(lab, name, host)


def check_counter(lab: Lab, guest: Node, name: str, server: list[str]) -> None:
    """Increment a counter on one connection throughout the moves."""
    command = wrap_in_sidecar(server, "--forward=127.0.0.1:0", FREEZE_TIMEOUT_OPTION)
    client, count = socket.create_connection(create_service(lab, name, guest, command), 60), 0
    with client, client.makefile("rb") as replies, ThreadPoolExecutor() as executor:
        moves = executor.submit(move_to_every_host, lab, name)
        is_last = False
        while not is_last:
            time.sleep(0.02)
            is_last, count = moves.done(), count + 1
            client.sendall(b"INCR count\r\n")
            assert replies.readline() == b":%d\r\n" % count
        moves.result()
    print(f"{name}: {count} correct replies")
    lab.run_command("service", "delete", name)


def check_clocks(lab: Lab, guest: Node) -> None:
    command = build_evaluating_command(FREEZE_TIMEOUT_OPTION, startup=CLOCK_READER)
    with EvaluatingClient(create_service(lab, "python", guest, command)) as python:
        checksum, releases = python.evaluate("zlib.crc32(heap)"), set()
        clock_offset_s = python.evaluate("time.monotonic()") - time.monotonic()
        releases.add(python.evaluate("os.uname().release"))
        for host in TARGET_NAMES:
            move_service(lab, "python", host)
            releases.add(release := python.evaluate("os.uname().release"))
            drift_s = python.evaluate("time.monotonic()") - time.monotonic() - clock_offset_s
            wall_error_s = python.evaluate("time.time()") - time.time()
            print(f"  kernel {release}: {drift_s=:.3f} {wall_error_s=:.3f}")
            assert abs(drift_s) < 1
            assert abs(wall_error_s) < 5
            assert python.evaluate("zlib.crc32(heap), step_back_count") == (checksum, 0)
            assert python.evaluate("len(os.urandom(99)), time.sleep(0.01)") == (99, None)
        assert len(releases) == 2
        libc_lines = python.evaluate("[it for it in open('/proc/self/maps') if 'libc.so' in it]")
        print("libc is mapped from", libc_lines[0].split(maxsplit=5)[-1].strip())
    lab.run_command("service", "delete", "python")


def check_refusal(lab: Lab, source: Node, target: Node, cause: str) -> None:
    name, command = f"on-{source.name}", build_evaluating_command()
    with EvaluatingClient(create_service(lab, name, source, command, "LD_BIND_NOW=")) as client:
        release = client.evaluate("os.uname().release")
        move = lab.run_json("move", name, f"--to={target.name}", check=False)
        print(move["reason"])
        assert cause in move["reason"]
        assert client.evaluate("os.uname().release") == release


def main() -> None:
    unpack_packages()
    redis, node = (shutil.which(name) or name for name in ("redis-server", "node"))
    counter_commands = {
        "redis": [redis, "--port", "{port}", "--protected-mode", "no", "--save", ""],
        "node": [node, "--eval", NODE_COUNTER],
    }
    directory = Path(tempfile.mkdtemp(prefix="two-kernels-"))
    print("The logs are in", directory)
    with run_lab(directory / "lab", *LAB_OPTIONS) as lab:
        host, guest = lab.agents[0], lab.get_node(GUEST_NAME)
        guest.kill()
        initramfs = build_initramfs(guest, [SPLICE_BINARY, SYSTEM_PYTHON, redis, node], directory)
        shutil.rmtree(directory / "root")
        with replace_with_machine(lab, guest, initramfs):
            initramfs.unlink()
            check_clocks(lab, guest)
            for name, server in counter_commands.items():
                check_counter(lab, guest, name, server)
            check_refusal(lab, host, guest, "lacks the CPU features")
            if " avx512f " in Path("/proc/cpuinfo").read_text():
                check_refusal(lab, guest, host, "LD_BIND_NOW")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
