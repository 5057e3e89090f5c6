"""The application's own steps in a rollout."""

from collections.abc import Awaitable, Iterable

from .._types import Completion, InstanceInfo, Payload


class Hooks:
    """Declares state that `pickle` cannot, or that is too large for the pause.

    Each method works as that of `Service`, and may be `async`, except `list_parts`. Report a
    changed part with `get_context().mark_dirty(key)`. Keys are below 2**62.
    """

    def snapshot(self) -> Payload | Awaitable[Payload]:
        return b""

    def restore(self, snapshot: bytes) -> Completion:
        """Runs after `state` has its values, and before any endpoint."""

    def list_parts(self) -> Iterable[int]:
        return ()

    def snapshot_part(self, key: int) -> Payload | Awaitable[Payload | None] | None:
        raise NotImplementedError(f"the hooks have no snapshot_part for part {key}")

    def restore_part(self, key: int, part: bytes | None) -> Completion:
        raise NotImplementedError(f"the hooks have no restore_part for part {key}")

    def handle_activate(self, instance: InstanceInfo) -> Completion:
        """Runs once this process holds the service, and every endpoint has restarted."""

    def handle_abort(self) -> Completion:
        """A rollout was aborted."""
