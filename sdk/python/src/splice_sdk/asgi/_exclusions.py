"""The variables that stay in their process, or that the application's hooks move."""

from collections.abc import Collection

from ._code import list_names
from ._hooks import Hooks
from ._namespaces import Key, Namespaces, read_variables
from ._nodes import get_attributes, get_kind


class Exclusions:
    def __init__(self, namespaces: Namespaces, hooks: Hooks, local_names: Collection[str]) -> None:
        self._namespaces = namespaces
        self._local_names = set(local_names)
        self._local_paths = tuple(f":{it.replace('.', ':')}:" for it in local_names)
        codes = (type(hooks).restore.__code__, type(hooks).restore_part.__code__)
        self._hook_names = namespaces.expand_names(it for code in codes for it in list_names(code))
        # The objects that the hooks can reach. Another object's attribute is only a namesake.
        self._hook_object_ids = set(map(id, get_attributes(hooks).values())) | {
            id(value)
            for holder in namespaces.holders.values()
            for name, value in read_variables(holder).items()
            if name in self._hook_names
        }

    def is_excluded(self, key: Key) -> bool:
        path, name = key
        if name in self._hook_names:
            holder = self._namespaces.holders[path]
            if get_kind(type(holder)) != "object" or id(holder) in self._hook_object_ids:
                return True
        return name in self._local_names or any(it in f"{path}:{name}:" for it in self._local_paths)
