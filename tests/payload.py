"""Test data that both a client and a service can generate."""


def generate_payload(size: int) -> bytes:
    """Return `size` bytes with a prime period, so that a gap or a repeat shows."""
    return (bytes(range(251)) * (size // 251 + 1))[:size]
