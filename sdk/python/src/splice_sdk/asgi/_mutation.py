"""Finds whether the application's source code may change an object that a variable refers to.

References are followed by name alone, so a namesake only adds changes.
"""

import ast
from collections import defaultdict
from collections.abc import Iterable, Iterator

READ_METHODS = {
    "get",
    "items",
    "keys",
    "values",
    "copy",
    "model_dump",
    "model_dump_json",
    *dir(str),
}
# These store their arguments in the receiver.
STORE_METHODS = {"append", "appendleft", "add", "extend", "update", "insert", "setdefault", "put"}
CHANGING_FUNCTIONS = {"setattr", "delattr", "shuffle", "heappush", "heappop", "insort"}
SCALAR_FUNCTIONS = {"len", "str", "int", "float", "bool", "dumps"}


class Mutations:
    def __init__(self) -> None:
        # By name: those that its references pass to.
        self._flows: defaultdict[str, set[str]] = defaultdict(set)
        # By name: the identifier of each expression with it that a function changes.
        self._changes: defaultdict[str, set[str]] = defaultdict(set)

    def add_tree(self, tree: ast.AST) -> None:
        for node in ast.walk(tree):
            for sources, targets in list_flows(node):
                for source in sources:
                    self._flows[source] |= targets
            if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda):
                for target in filter(None, map(find_changed_object, ast.walk(node))):
                    for name in list_referents(target):
                        self._changes[name].add(get_identifier(target))

    def may_change(self, name: str, includes_container: bool) -> bool:
        """Without `includes_container`, adding and removing entries of `name` does not count."""
        pending, aliases = [name], {name}
        while pending:
            alias = pending.pop()
            if self._changes[alias] - (set() if includes_container else {name}):
                return True
            pending += self._flows[alias] - aliases
            aliases |= self._flows[alias]
        return False


def get_identifier(node: ast.AST) -> str:
    return node.id if isinstance(node, ast.Name) else getattr(node, "attr", "")


def list_referents(node: ast.AST) -> set[str]:
    """Return the names whose objects the value of the expression `node` may contain."""
    children: Iterable[ast.AST] = ast.iter_child_nodes(node)
    match node:
        case ast.Compare() | ast.JoinedStr():
            return set()
        case ast.Call(func=function) if get_identifier(function) in SCALAR_FUNCTIONS:
            return set()
        case ast.Subscript(value=container):
            children = [container]
    return {get_identifier(node)}.union(*map(list_referents, children)) - {""}


def find_changed_object(node: ast.AST) -> ast.AST | None:
    match node:
        case (
            ast.Subscript(ctx=ast.Store() | ast.Del()) | ast.Attribute(ctx=ast.Store() | ast.Del())
        ):
            return node.value
        case ast.AugAssign(target=ast.Name() as target):
            return target
        case ast.Call(args=[first, *_]) if get_identifier(node.func) in CHANGING_FUNCTIONS:
            return first
        case ast.Call(func=ast.Attribute(value=receiver, attr=method)) if (
            method not in READ_METHODS
        ):
            return receiver
    return None


def list_flows(node: ast.AST) -> Iterator[tuple[set[str], set[str]]]:
    """A function's arguments pass through names such as `function:0`."""
    match node:
        case ast.Assign(targets=targets, value=value):
            names = set().union(*map(list_referents, targets))
            yield list_referents(value), names
            # A stored object stays reachable through its variable.
            parts = (it for target in targets for it in ast.walk(target))
            if any(isinstance(it, ast.Attribute | ast.Subscript) for it in parts):
                yield names, names | ({value.id} if isinstance(value, ast.Name) else set())
        case ast.AnnAssign(value=ast.expr() as value) | ast.NamedExpr(value=value):
            yield list_referents(value), list_referents(node.target)
        case ast.For() | ast.AsyncFor() | ast.comprehension():
            yield list_referents(node.iter), list_referents(node.target)
        case ast.withitem(optional_vars=ast.expr() as target):
            yield list_referents(node.context_expr), list_referents(target)
        case ast.alias(asname=str(alias)):
            yield {node.name}, {alias}
        case ast.Call(func=function):
            name = get_identifier(function)
            for index, argument in enumerate(node.args):
                yield list_referents(argument), {f"{name}:{index}"}
                if name in STORE_METHODS and isinstance(function, ast.Attribute):
                    yield list_referents(argument), list_referents(function.value)
            yield from ((list_referents(it.value), {it.arg or ""}) for it in node.keywords)
        case ast.FunctionDef() | ast.AsyncFunctionDef():
            yield from list_function_flows(node.name, node)
        case ast.ClassDef():
            for method in node.body:
                if isinstance(method, ast.FunctionDef) and method.name == "__init__":
                    yield from list_function_flows(node.name, method)


def list_function_flows(
    name: str, function: ast.FunctionDef | ast.AsyncFunctionDef
) -> Iterator[tuple[set[str], set[str]]]:
    parameters = [*function.args.posonlyargs, *function.args.args]
    for index, parameter in enumerate(it for it in parameters if it.arg not in ("self", "cls")):
        yield {f"{name}:{index}"}, {parameter.arg}
    # As in `room: Room = Depends(get_room)`.
    for parameter, default in zip(parameters[::-1], function.args.defaults[::-1], strict=False):
        yield list_referents(default), {parameter.arg}
    yield from ((list_referents(it), {it.arg}) for it in parameters)
    for node in ast.walk(function):
        if isinstance(node, ast.Return | ast.Yield):
            yield list_referents(node), {name}
