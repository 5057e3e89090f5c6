"""Finds in the application's source code the variables whose loss no client can notice."""

import ast
import contextlib
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from ._flow import CLOCK_NAMES, IDENTIFIER_NAMES, REMOVAL_NAMES, UNREPEATABLE_NAMES
from ._mutation import Mutations, list_referents
from ._randomness import CONSTRUCTOR_NAMES

CACHE_PATTERN = re.compile(r"cache|memo(?!ry)", re.IGNORECASE)
WRITE_METHODS = {"append", "appendleft", "add", "extend", "update", "clear", "discard"}
KEYED_METHODS = {"get", "pop", "popitem", "clear", "move_to_end", "setdefault"}
# A cache may have deadlines and evictions, but its entries must be repeatable.
RANDOM_NAMES = UNREPEATABLE_NAMES | IDENTIFIER_NAMES
IMPURE_NAMES = RANDOM_NAMES | CLOCK_NAMES | REMOVAL_NAMES | {"len"}
# Code with one of these can read a variable without naming it.
REFLECTION_NAMES = {"globals", "vars", "eval", "exec", "modules", "__dict__"}
HOST_CLOCK_NAMES = {"monotonic", "monotonic_ns", "perf_counter"}
FUNCTION_TYPES = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)


class Usage:
    """Variables and attributes are matched by name alone, so a namesake only adds uses."""

    def __init__(
        self, sources: Iterable[bytes], expand_names: Callable[[Iterable[str]], set[str]]
    ) -> None:
        self._expand_names = expand_names
        self._parents: dict[ast.AST, ast.AST] = {}
        self._uses: defaultdict[str, list[ast.AST]] = defaultdict(list)
        self._mutations = Mutations()
        self._is_complete = True
        self._acquired_names: set[str] = set()
        self.trees: list[ast.Module] = []
        for source in sources:
            self.add_source(source)

    def add_source(self, source: bytes) -> None:
        self._is_complete &= self._add_source(source)

    def list_uses(self, name: str) -> list[list[ast.AST]]:
        """Return each node with `name`, followed by its ancestors."""
        uses = [[it] for it in self._uses.get(name, ())]
        for use in uses:
            while parent := self._parents.get(use[-1]):
                use.append(parent)
        return uses

    def is_write_only(self, name: str) -> bool:
        """Return whether a module's variable is only updated, and never read."""
        has_reflection = not REFLECTION_NAMES.isdisjoint(self._uses)
        uses = self._uses.get(name, ())
        return self._is_complete and not has_reflection and all(map(self._is_write, uses))

    def may_change(self, name: str, includes_container: bool) -> bool:
        """Return whether a function may change the objects in a variable."""
        is_known = self._is_complete and name.isidentifier()
        return not is_known or self._mutations.may_change(name, includes_container)

    def may_change_attribute(self, name: str) -> bool:
        """Return whether a function other than a constructor assigns an attribute `name`."""
        uses = (it for it in self._uses.get(name, ()) if isinstance(it, ast.Attribute))
        functions = (self._find_function(it) for it in uses if not isinstance(it.ctx, ast.Load))
        return any(it and getattr(it, "name", "") not in CONSTRUCTOR_NAMES for it in functions)

    def is_acquired(self, name: str) -> bool:
        """Return whether the application calls `acquire` on a variable, or on an item of it."""
        return name in self._acquired_names

    def is_accessed(self, name: str) -> bool:
        """Return whether the application uses a library's cache itself, not through a decorator."""
        parents = (self._parents[it] for it in self._uses.get(name, ()))
        return any(
            isinstance(it, ast.Subscript | ast.Compare)
            or (isinstance(it, ast.Attribute) and it.attr in ("get", "pop", "setdefault", "update"))
            for it in parents
        )

    def is_declared_cache(self, name: str) -> bool:
        """Return whether a mapping is named as a cache, and is never iterated for its content."""
        uses = self._uses.get(name, ())
        return bool(CACHE_PATTERN.search(name)) and all(map(self._is_keyed, uses))

    def is_memo(self, name: str, is_pure: bool) -> bool:
        """Return whether each function that reads a mapping stores a call's result on a miss."""
        uses = self._uses.get(name, ())
        functions = set(filter(None, map(self._find_function, uses)))
        readers = [it for it in functions if any(self._list_accesses(name, it, ast.Load))]
        return (
            bool(readers)
            and all(map(self._is_keyed, uses))
            and all(self._computes_entry(name, it, is_pure) for it in readers)
            and all(it in readers or not any(self._list_accesses(name, it)) for it in functions)
        )

    def uses_host_clock(self, name: str) -> bool:
        functions = filter(None, map(self._find_function, self._uses.get(name, ())))
        return any(not HOST_CLOCK_NAMES.isdisjoint(list_tree_names(it)) for it in functions)

    def _add_source(self, source: bytes) -> bool:
        with contextlib.suppress(SyntaxError, ValueError, RecursionError):
            tree = ast.parse(source)
            self.trees.append(tree)
            self._mutations.add_tree(tree)
            for node in ast.walk(tree):
                self._parents.update(dict.fromkeys(ast.iter_child_nodes(node), node))
                if isinstance(node, ast.Attribute) and node.attr == "acquire":
                    self._acquired_names |= list_referents(node.value)
                if name := get_name(node):
                    self._uses[name].append(node)
            return True
        return False

    def _is_write(self, node: ast.AST) -> bool:
        parent = self._parents[node]
        while isinstance(parent, ast.Subscript) and parent.value is node:
            node, parent = parent, self._parents[parent]
        if isinstance(getattr(node, "ctx", None), ast.Store):
            return not isinstance(parent, ast.NamedExpr)
        if isinstance(parent, ast.Attribute) and parent.attr in WRITE_METHODS:
            return isinstance(self._parents[self._parents[parent]], ast.Expr)
        return False

    def _is_keyed(self, node: ast.AST) -> bool:
        """An eviction may take the length, or the first key."""
        match self._parents[node]:
            case ast.Subscript(value=value) as access:
                return value is node and not isinstance(self._parents[access], ast.AugAssign)
            case ast.Attribute(attr=method):
                return method in KEYED_METHODS
            case ast.Compare(ops=[ast.In() | ast.NotIn()]):
                return True
            case ast.Call(func=ast.Name(id="len" | "iter")):
                return True
        return isinstance(getattr(node, "ctx", None), ast.Store)

    def _find_function(self, node: ast.AST | None) -> ast.AST | None:
        while node and not isinstance(node, FUNCTION_TYPES):
            node = self._parents.get(node)
        return node

    def _list_accesses(
        self, name: str, function: ast.AST, context: type = ast.Store
    ) -> Iterator[ast.AST]:
        """Yield the stores of entries in `function`, or with `ast.Load` their lookups."""
        for use in self._uses[name]:
            match self._parents[use]:
                case ast.Subscript(ctx=actual):
                    is_match = isinstance(actual, context)
                case ast.Compare() | ast.Attribute(attr="get" | "setdefault"):
                    is_match = context is ast.Load
                case _:
                    is_match = False
            if is_match and self._find_function(use) is function:
                yield self._parents[use]

    def _computes_entry(self, name: str, function: ast.AST, is_pure: bool) -> bool:
        stores = list(self._list_accesses(name, function))
        for store in stores:
            assignment = self._parents[store]
            if not isinstance(assignment, ast.Assign) or not isinstance(store, ast.Subscript):
                return False
            key_names = {n for it in list_sources(store.slice, function) for n in list_ids(it)}
            sources = [
                it
                for it in list_sources(assignment.value, function)
                if it is assignment.value or name not in list_tree_names(it)
            ]
            names = self._expand_names(n for it in sources for n in list_tree_names(it))
            calls = (it for source in sources for it in ast.walk(source) if type(it) is ast.Call)
            if name in names or not any(key_names.intersection(list_ids(it)) for it in calls):
                return False
            if not (IMPURE_NAMES if is_pure else RANDOM_NAMES).isdisjoint(names):
                return False
        return bool(stores)


def get_name(node: ast.AST) -> str | None:
    """An import under another name, and a string for `getattr`, count as uses too."""
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name) | ast.alias(name=name, asname=str()):
            return name
        case ast.Constant(value=str(name)) if name.isidentifier():
            return name
    return None


def list_tree_names(tree: ast.AST) -> list[str]:
    return list(filter(None, map(get_name, ast.walk(tree))))


def list_ids(tree: ast.AST) -> list[str]:
    return [it.id for it in ast.walk(tree) if isinstance(it, ast.Name)]


def list_sources(expression: ast.AST, function: ast.AST) -> list[ast.AST]:
    """Return `expression`, and each one that `function` assigns to its variables, recursively."""
    sources = [expression]
    assignments = [it for it in ast.walk(function) if isinstance(it, ast.Assign)]
    for source in sources:
        ids = set(list_ids(source))
        for it in assignments:
            targets = [target.id for target in it.targets if isinstance(target, ast.Name)]
            if ids.intersection(targets) and it.value not in sources:
                sources.append(it.value)
    return sources
