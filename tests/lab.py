"""Runs the namespace lab for end-to-end tests."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_splice

CLONE_NEWNET = 0x4000_0000


class Lab(Cluster):
    """A cluster with one network namespace per member: node, `clients-N`, router and operator."""

    def get_namespace(self, member: str) -> str:
        operator_namespace: str = self.manifest["lab"]["operator_namespace"]
        return operator_namespace.removesuffix("operator") + member

    @contextlib.contextmanager
    def enter_namespace(self, member: str) -> Iterator[None]:
        """Move the calling thread to `member`. Sockets and processes created there stay there."""
        target_path = f"/run/netns/{self.get_namespace(member)}"
        with open("/proc/thread-self/ns/net") as original, open(target_path) as target:
            set_network_namespace(target.fileno())
            try:
                yield
            finally:
                set_network_namespace(original.fileno())

    def add_partition(self, *options: str) -> None:
        """Run `splice lab partition` with `options`: --from, --to, --one-way and --loss."""
        run_splice("lab", "partition", f"--directory={self.directory}", *options)

    def heal_partitions(self) -> None:
        run_splice("lab", "heal", f"--directory={self.directory}")


def set_network_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number))


@contextlib.contextmanager
def run_lab(directory: Path, *options: str) -> Iterator[Lab]:
    """Run `splice lab up` with `options`, and keep the caller in the operator's namespace."""
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip("creating network namespaces is not permitted")
    run_splice("lab", "up", f"--directory={directory}", *options)
    with contextlib.ExitStack() as stack:
        stack.callback(run_splice, "lab", "down", f"--directory={directory}")
        lab = Lab(directory)
        stack.callback(lab.stop_restarted_nodes)
        stack.enter_context(lab.enter_namespace("operator"))
        yield lab
