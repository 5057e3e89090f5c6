"""Reads and replaces the content of the object that the application has declared as `state`."""

from collections.abc import MutableMapping
from typing import Any

# The slot in which a pydantic model keeps its private attributes.
PRIVATE_SLOT = "__pydantic_private__"
# For each package, where its classes keep the attributes that they do not declare.
ATTRIBUTE_DICT_NAMES = {"starlette": "_state", "pydantic": "__pydantic_extra__"}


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

    def export_fields(self) -> dict[str, Any]:
        attributes = self._read_other_attributes()
        return {
            "state": dict(self._get_items()),
            "private_attributes": attributes.pop(PRIVATE_SLOT, None) or {},
            "attributes": attributes,
            "deleted_names": self._initial_names - self._list_attribute_names(),
        }

    def import_fields(self, fields: dict[str, Any]) -> None:
        """An object keeps the attributes that only a newer revision defines."""
        if self.value is None:
            return
        if self._is_mapping:
            self.value.clear()
        new_attributes = {name: dict(it) for name, it in self._get_attribute_dicts().items()}
        self._get_items().update(fields["state"])
        for name, value in fields["attributes"].items():
            object.__setattr__(self.value, name, value)
        for name, attributes in self._get_attribute_dicts().items():
            deleted_names = fields["deleted_names"]
            kept_items = new_attributes.get(name, {}).items()
            attributes |= {
                key: value
                for key, value in kept_items
                if key not in attributes and key not in deleted_names
            }
        if (private_attributes := self._read_other_attributes().get(PRIVATE_SLOT)) is not None:
            private_attributes.update(fields["private_attributes"])
        for name in fields["deleted_names"] & self._list_attribute_names():
            object.__delattr__(self.value, name)

    def _get_items(self) -> Any:
        return self.value if self._is_mapping else getattr(self.value, "__dict__", {})

    def _list_attribute_names(self) -> set[str]:
        nested_names = (name for it in self._get_attribute_dicts().values() for name in it)
        return {*getattr(self.value, "__dict__", ()), *self._read_other_attributes(), *nested_names}

    def _get_attribute_dicts(self) -> dict[str, dict[str, Any]]:
        """Return the dicts in which the object's class keeps attributes, by their own names."""
        modules = {base.__module__.partition(".")[0] for base in type(self.value).__mro__}
        names = (name for module, name in ATTRIBUTE_DICT_NAMES.items() if module in modules)
        return {
            name: it for name in names if isinstance(it := getattr(self.value, name, None), dict)
        }

    def _read_other_attributes(self) -> dict[str, Any]:
        """Return the attributes that are not among the items."""
        default_state = object.__getstate__(self.value)
        slots = default_state[1] if isinstance(default_state, tuple) else {}
        return {**slots, **(getattr(self.value, "__dict__", {}) if self._is_mapping else {})}
