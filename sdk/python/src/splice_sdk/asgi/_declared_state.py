"""Reads and replaces the content of the object that the application has declared as `state`."""

import copyreg
from collections.abc import MutableMapping
from typing import Any

from ._code import has_application_class
from ._nodes import pickle_data

# The slot in which a pydantic model keeps its private attributes.
PRIVATE_SLOT = "__pydantic_private__"


class DeclaredState:
    def __init__(self, state: Any) -> None:
        self.value = state
        self._is_mapping = isinstance(state, MutableMapping)
        if not (state is None or self._is_mapping or hasattr(state, "__dict__")):
            raise TypeError(
                f"state must be a dict or have attributes, not a {type(state).__name__}"
            )
        self._initial_names: set[str] = set()

    def record_initial_names(self) -> None:
        self._initial_names = self._list_attribute_names()

    def get_items(self) -> Any:
        return self.value if self._is_mapping else getattr(self.value, "__dict__", {})

    def export_fields(self) -> dict[str, Any]:
        attributes = self._read_other_attributes()
        return {
            "state": dict(self.get_items()),
            "private_attributes": omit_resources(attributes.pop(PRIVATE_SLOT, None) or {}),
            "attributes": omit_resources(attributes),
            "deleted_names": self._initial_names - self._list_attribute_names(),
        }

    def import_fields(self, fields: dict[str, Any]) -> None:
        """An object keeps the attributes that only a newer revision defines."""
        if self._is_mapping:
            self.value.clear()
        self.get_items().update(fields["state"])
        for name, value in fields.get("attributes", {}).items():
            object.__setattr__(self.value, name, value)
        if (private_attributes := self._read_other_attributes().get(PRIVATE_SLOT)) is not None:
            private_attributes.update(fields.get("private_attributes", {}))
        for name in fields.get("deleted_names", set()) & self._list_attribute_names():
            object.__delattr__(self.value, name)

    def _list_attribute_names(self) -> set[str]:
        return {*getattr(self.value, "__dict__", ()), *self._read_other_attributes()}

    def _read_other_attributes(self) -> dict[str, Any]:
        """Return the attributes that are not among the items."""
        if not has_application_class(state := self.value):
            return {}
        names = copyreg._slotnames(type(state))  # type: ignore[attr-defined]
        slots = {name: getattr(state, name) for name in names if hasattr(state, name)}
        return slots | (getattr(state, "__dict__", {}) if self._is_mapping else {})


def omit_resources(attributes: dict[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in attributes.items() if pickle_data(it)}
