"""An endpoint's local variables that refer to module variables, or are generated identifiers."""

import re
import uuid
from collections.abc import Container
from typing import Any

from ._nodes import SCALAR_TYPES, Encoder, get_attributes, get_kind
from ._variables import MAX_COUNTER
from ._websocket import WebSocket

TOKEN_PATTERN = re.compile(r"[0-9a-f]{6}|[\w-]{11}")
WORDS_PATTERN = re.compile(r"(?:[A-Z]?[a-z]++(?![A-Z])|[\W_])*+|[A-Z_]*")


def is_identifier(value: object) -> bool:
    if type(value) is str:
        return bool(TOKEN_PATTERN.search(value))
    return type(value) is uuid.UUID or (type(value) is int and value > MAX_COUNTER)


def has_identifier(state: dict[str, Any]) -> bool:
    return any(map(is_identifier, state.values()))


def is_regenerated(old_value: object, new_value: object) -> bool:
    """One random token may resemble words, but hardly both."""
    values = (old_value, new_value)
    are_words = all(
        type(it) is str and WORDS_PATTERN.fullmatch(it) and it.strip("abcdef") for it in values
    )
    return not are_words and all(map(is_identifier, values))


def collect_locals(websocket: WebSocket, opaque_ids: Container[int] = ()) -> dict[str, Any]:
    """Return what the endpoint reads later, with the attributes of objects outside `opaque_ids`."""
    values = websocket.get_live_variables()
    for name, value in websocket.state.items():
        if is_identifier(value):
            values[f".{name}"] = value
    for name, value in list(values.items()):
        if type(value) in SCALAR_TYPES:
            continue
        kind = get_kind(type(value))
        values[name] = id(value) if kind == "connection" else value
        if kind == "object" and id(value) not in opaque_ids:
            values |= {f"{name}.{key}": it for key, it in get_attributes(value).items()}
    return values


def encode_bindings(
    websocket: WebSocket, encoder: Encoder, anchor_ids: Container[int]
) -> dict[str, Any]:
    bindings = {}
    for name, value in collect_locals(websocket, encoder.nodes).items():
        if type(value) in SCALAR_TYPES or type(value) is uuid.UUID:
            bindings[name] = value
        elif known := encoder.nodes.get(id(value)):
            bindings[name] = known[1]
        elif id(value) in anchor_ids:
            bindings[name] = encoder.encode_reference(value)
    return bindings
