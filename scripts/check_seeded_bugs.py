"""Put one bug at a time into a copy of the protocol code, and check that the simulator fails."""

import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SEED_COUNT = 2000


@dataclass(frozen=True)
class Bug:
    """A replacement in one file of splice-proto, and the promise that it must break."""

    name: str
    file: str
    original: str
    replacement: str
    promise: str


BUGS = [
    Bug(
        "skip the identity check",
        "follower/mod.rs",
        "if dialer.placement.instance_id != peer {",
        "if false && dialer.placement.instance_id != peer {",
        "P1",
    ),
    Bug(
        "acknowledge while frozen",
        "holder/input.rs",
        "let tunnel_id = link.tunnel_id.filter(|_| is_running);",
        """if let Some(cursor) = link.link.receive_cursor.filter(|_| !is_running) {
            link.link.send_message(LinkMessage::Acknowledge(cursor + size as u64));
        }
        let tunnel_id = link.tunnel_id.filter(|_| is_running);""",
        "P2",
    ),
    Bug(
        "activate on a timeout",
        "holder/timers.rs",
        "self.expire_links_and_tunnels();",
        """if self.next_tunnel_id > 0 { self.handle_release(self.placement.epoch); }
        self.expire_links_and_tunnels();""",
        "P1",
    ),
    Bug(
        "resume one byte off",
        "tunnel/checkpoint.rs",
        "push_buffer(Arc::clone(buffer), start_index)",
        "push_buffer(Arc::clone(buffer), start_index.saturating_sub(1))",
        "P2",
    ),
]


def find_violation(copy_directory: Path, bug: Bug) -> str | None:
    """Return the simulator's message about `bug.promise`, if it prints one."""
    path = copy_directory / "crates/splice-proto/src" / bug.file
    source = path.read_text()
    if source.count(bug.original) != 1:
        sys.exit(f"{bug.file} must contain {bug.original!r} exactly once")
    path.write_text(source.replace(bug.original, bug.replacement))
    command = ["cargo", "run", "--quiet", "-p", "splice-sim", "--", "--count", str(SEED_COUNT)]
    environment = os.environ | {"CARGO_TARGET_DIR": str(copy_directory / "target")}
    result = subprocess.run(
        command, cwd=copy_directory, env=environment, capture_output=True, text=True, check=False
    )
    path.write_text(source)
    return next((line for line in result.stderr.splitlines() if f"{bug.promise}: " in line), None)


def main() -> int:
    """Return 0 if the simulator catches every bug."""
    copy_directory = ROOT / "target/seeded-bugs"
    shutil.rmtree(copy_directory / "crates", ignore_errors=True)
    for crate in ["splice-api", "splice-map", "splice-proto", "splice-sim"]:
        shutil.copytree(
            ROOT / "crates" / crate, copy_directory / "crates" / crate, copy_function=shutil.copy
        )
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / name, copy_directory)
    violations = [find_violation(copy_directory, bug) for bug in BUGS]
    for bug, violation in zip(BUGS, violations, strict=True):
        print(f"{bug.name}: {violation or 'NOT CAUGHT'}")
    return int(None in violations)


if __name__ == "__main__":
    sys.exit(main())
