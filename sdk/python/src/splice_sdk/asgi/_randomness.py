"""Follows the random values that the application's startup generates, through its source code.

Module variables and attributes are matched by name alone.
See journal/bugs/asgi-startup-values-differ.md.
"""

import ast
from collections import defaultdict
from collections.abc import Iterable

from ._flow import LOGGING_NAMES
from ._mutation import get_identifier

GENERATOR_NAMES = {
    *("token_hex", "token_bytes", "token_urlsafe", "urandom", "generate_key", "gensalt"),
    *("uuid1", "uuid4", "uuid7", "getrandbits", "randbits", "randbytes", "randbelow"),
    *("random", "randint", "randrange", "uniform", "choice", "choices", "sample", "permutation"),
}
ENVIRONMENT_NAMES = {"environ", "getenv"}
CONTAINER_METHODS = {*dir(list), *dir(dict), *dir(set)}
# No client can observe the arguments of these functions, or of these objects' methods.
UNOBSERVED_FUNCTIONS = {
    *("basicConfig", "dictConfig", "getLogger", "LoggerAdapter", "Formatter", "sleep"),
}
LOGGER_NAMES = {"logging", "logger", "structlog"}
# The attributes that the application adds to the results of these move.
MOVABLE_FACTORIES = {
    *("FastAPI", "Starlette", "State", "SimpleNamespace", "cls", "__new__", "deepcopy", "replace"),
    *("model_validate", "model_validate_json", "model_copy"),
}
TASK_FUNCTIONS = {"create_task", "ensure_future"}
MIDDLEWARE_FUNCTIONS = {"add_middleware", "Middleware"}
LIFESPAN_DECORATORS = {"asynccontextmanager", "on_event"}
CONSTRUCTOR_NAMES = ("__init__", "__post_init__")
# The origin of an object of the application with a random attribute. A move changes that object
# in place, so no reference to it becomes stale.
OBJECT_ORIGIN = ast.Pass()

Function = ast.FunctionDef | ast.AsyncFunctionDef
# The calls of generators that a value depends on.
Origins = set[ast.AST]
# The function of a local variable or None, and the name of a variable or attribute.
Name = tuple[Function | None, str]


class Randomness:
    def __init__(self, trees: Iterable[ast.Module], fixed_names: Iterable[str]) -> None:
        """A variable in `fixed_names` has got its value from the environment instead."""
        # Code outside the application has got these, and no move can replace them there.
        self.escaped_origins: Origins = set()
        # Those of them that are written directly in the arguments of a middleware.
        self.middleware_origins: Origins = set()
        # The variables that are assigned a generator's result, and no other random value.
        self.generated_names: set[str] = set()
        # By the attribute or container that is assigned them.
        self.stored_origins: defaultdict[ast.AST, Origins] = defaultdict(set)
        # By a use of a local variable, or a call: the expressions that may give its value.
        self.sources: dict[ast.AST, set[ast.AST]] = {}
        self._sources: defaultdict[Name, set[ast.AST]] = defaultdict(set)
        self._fixed_names = set(fixed_names)
        # The local variables that are assigned the result of a library's call.
        self._library_results: set[Name] = set()
        self._origins: defaultdict[Name, Origins] = defaultdict(set)
        self._functions: defaultdict[str, list[Function]] = defaultdict(list)
        self._classes: defaultdict[str, list[ast.ClassDef]] = defaultdict(list)
        # The code that the startup runs, with its local variables.
        self._scopes: dict[ast.Module | Function, set[str]] = {it: set() for it in trees}
        self._function: Function | None = None
        for node in [it for tree in self._scopes for it in ast.walk(tree)]:
            if isinstance(node, ast.ClassDef):
                self._classes[node.name].append(node)
            elif isinstance(node, Function):
                self._functions[node.name].append(node)
                decorators = (getattr(it, "func", it) for it in node.decorator_list)
                if not LIFESPAN_DECORATORS.isdisjoint(map(get_identifier, decorators)):
                    self._add_scope(node)
            elif isinstance(node, ast.Assign) and is_environment_entry(node.targets[0]):
                self._fixed_names.discard(get_identifier(node.value))
        size = -1
        while size != (size := len(self._scopes) + sum(map(len, self._origins.values()))):
            for scope in list(self._scopes):
                self._function = None if isinstance(scope, ast.Module) else scope
                self._evaluate_nodes(scope.body)

    def list_origins(self, is_local: bool) -> dict[str, Origins]:
        """Return the random variables of functions, or else all others."""
        result: defaultdict[str, Origins] = defaultdict(set)
        for (function, name), origins in self._origins.items():
            if origins and bool(function) == is_local:
                result[name] |= origins
        return dict(result)

    def _add_scope(self, function: Function) -> None:
        if function not in self._scopes:
            nodes = list(ast.walk(function))
            names = {it.arg for it in nodes if isinstance(it, ast.arg)}
            names |= {it.id for it in nodes if type(it) is ast.Name and type(it.ctx) is ast.Store}
            global_names = (it.names for it in nodes if isinstance(it, ast.Global))
            self._scopes[function] = names.difference(*global_names)

    def _resolve_name(self, node: ast.AST) -> Name:
        function, name = self._function, get_identifier(node)
        is_local = function and isinstance(node, ast.Name) and name in self._scopes[function]
        return function if is_local else None, name

    def _assign_origins(self, target: ast.AST, origins: Origins) -> None:
        if origins and isinstance(target, ast.Attribute | ast.Subscript):
            self.stored_origins[target] |= origins
            self._evaluate_node(target.value)
            if self._is_in_library_result(target):
                self.escaped_origins |= origins
        match target:
            case ast.Subscript(value=container) | ast.Starred(value=container):
                self._assign_origins(container, origins | self._evaluate_node(target))
            case ast.Tuple(elts=targets) | ast.List(elts=targets):
                for it in targets:
                    self._assign_origins(it, origins)
            case ast.Name() | ast.Attribute() if get_identifier(target) not in self._fixed_names:
                self._origins[self._resolve_name(target)] |= origins
                if origins and self._function and isinstance(target, ast.Attribute):
                    self._origins[self._function, "self."].add(OBJECT_ORIGIN)

    def _is_in_library_result(self, node: ast.AST) -> bool:
        """An item of a library's result may be in a plain container, as after `json.load`."""
        if isinstance(node, ast.Attribute) and self._is_library_result(node.value):
            return True
        is_member = isinstance(node, ast.Attribute | ast.Subscript)
        return is_member and self._is_in_library_result(vars(node)["value"])

    def _is_library_result(self, node: ast.AST) -> bool:
        if not isinstance(node, ast.Call):
            return self._resolve_name(node) in self._library_results
        name = get_identifier(node.func)
        is_own = name in self._classes or name in self._functions
        return not is_own and name not in CONTAINER_METHODS | MOVABLE_FACTORIES

    def _assign_value(self, target: ast.AST, value: ast.AST) -> Origins:
        if isinstance(target, ast.Tuple) and isinstance(value, ast.Tuple):
            return set[ast.AST]().union(*map(self._assign_value, target.elts, value.elts))
        if (name := self._resolve_name(target))[0] and self._is_library_result(value):
            self._library_results.add(name)
        self._sources[name].add(value)
        origins = self._evaluate_node(value)
        variables = (it for it in ast.walk(value) if isinstance(it, ast.Name | ast.Attribute))
        if origins and not any(self._origins[self._resolve_name(it)] for it in variables):
            self.generated_names.add(get_identifier(target))
        self._assign_origins(target, origins)
        return origins

    def _evaluate_nodes(self, nodes: Iterable[ast.AST | None]) -> Origins:
        return set[ast.AST]().union(*(self._evaluate_node(it) for it in nodes if it))

    def _evaluate_node(self, node: ast.AST) -> Origins:
        """Return the origins of an expression's value, and record the flows within `node`."""
        match node:
            case ast.Name():
                if (key := self._resolve_name(node))[0]:
                    self.sources[node] = self._sources[key]
                return set(self._origins[key])
            case ast.Attribute(value=value):
                origins = self._evaluate_node(value) - {OBJECT_ORIGIN}
                return origins | self._origins[None, node.attr]
            case ast.Call():
                return self._evaluate_call(node, has_effect=False)
            case ast.Expr(value=ast.Call() as call) | ast.Await(value=ast.Call() as call):
                return self._evaluate_call(call, has_effect=True)
            case ast.Assign(targets=targets, value=value):
                for target in targets:
                    self._assign_value(target, value)
            case ast.AnnAssign(value=ast.expr() as value) | ast.NamedExpr(value=value):
                return self._assign_value(node.target, value)
            case ast.AugAssign(target=target, value=value):
                self._assign_origins(target, self._evaluate_node(value))
            case ast.For() | ast.AsyncFor() | ast.comprehension():
                if not (sources := self._sources[self._resolve_name(node.target)]):
                    sources.add(ast.Subscript(node.iter, ast.Constant(0), ast.Load()))
                self._assign_origins(node.target, self._evaluate_node(node.iter))
                return self._evaluate_nodes(ast.iter_child_nodes(node))
            case ast.Return(value=value):
                self._sources[self._function, "return"].update(filter(None, [value]))
                self._origins[self._function, "return"] |= self._evaluate_nodes([value])
            case ast.withitem(context_expr=value) | ast.Yield(value=value):
                self.escaped_origins |= self._evaluate_nodes([value])
            case ast.FunctionDef() | ast.AsyncFunctionDef():
                defaults = [*node.args.defaults, *node.args.kw_defaults]
                self.escaped_origins |= self._evaluate_nodes([*node.decorator_list, *defaults])
            case ast.keyword(arg="default_factory", value=value):
                return {it for it in ast.walk(value) if get_identifier(it) in GENERATOR_NAMES}
            case ast.alias(name=name, asname=str(alias)):
                self._origins[None, alias] |= self._origins[None, name]
            case ast.Lambda():
                pass
            case _:
                return self._evaluate_nodes(ast.iter_child_nodes(node))
        return set()

    def _evaluate_call(self, call: ast.Call, has_effect: bool) -> Origins:
        name, receiver = get_identifier(call.func), getattr(call.func, "value", None)
        if name in TASK_FUNCTIONS and call.args and isinstance(task := call.args[0], ast.Call):
            # The task runs after the startup, with its own references to its arguments.
            self.escaped_origins |= self._evaluate_nodes([*task.args, *task.keywords])
            return set()
        if name == "shuffle" and call.args:
            self._assign_origins(call.args[0], {call})
        is_own = name in self._classes or name in self._functions
        origins = self._call_definitions(name, call) if is_own else set()
        if is_own and not (receiver and name in CONTAINER_METHODS | GENERATOR_NAMES):
            return origins
        origins |= self._evaluate_nodes([*call.args, *call.keywords])
        if name in UNOBSERVED_FUNCTIONS or (receiver and get_identifier(receiver) in LOGGER_NAMES):
            return set()
        if name in MIDDLEWARE_FUNCTIONS:
            nodes = list(ast.walk(call))
            if ENVIRONMENT_NAMES.isdisjoint(map(get_identifier, nodes)):
                self.middleware_origins |= origins.intersection(nodes)
        if has_effect and receiver and name in CONTAINER_METHODS:
            self._assign_origins(receiver, origins)
        origins |= self._evaluate_nodes([receiver])
        is_harmless = name in CONTAINER_METHODS or name in (*LOGGING_NAMES, "run", "shuffle")
        if has_effect and not is_harmless:
            self.escaped_origins |= origins
        return origins | ({call} if name in GENERATOR_NAMES else set())

    def _call_definitions(self, name: str, call: ast.Call) -> Origins:
        origins: Origins = set()
        for function in self._functions.get(name, ()):
            self._call_function(function, call)
            self.sources[call] = self._sources[function, "return"]
            origins |= self._origins[function, "return"]
        for definition in self._classes.get(name, ()):
            methods = [it for it in definition.body if isinstance(it, Function)]
            constructors = [it for it in methods if it.name in CONSTRUCTOR_NAMES]
            for constructor in constructors:
                self._call_function(constructor, call)
                origins |= self._origins[constructor, "self."]
            fields = [
                get_identifier(it.target) for it in definition.body if type(it) is ast.AnnAssign
            ]
            if all(it.name != "__init__" for it in constructors):
                self._pass_arguments(call, None, fields)
            if any(self._origins[None, it] for it in fields):
                origins.add(OBJECT_ORIGIN)
        return origins

    def _call_function(self, function: Function, call: ast.Call) -> None:
        self._add_scope(function)
        parameters = (it.arg for it in (*function.args.posonlyargs, *function.args.args))
        self._pass_arguments(call, function, [it for it in parameters if it not in ("self", "cls")])

    def _pass_arguments(self, call: ast.Call, function: Function | None, names: list[str]) -> None:
        for index, argument in enumerate(call.args):
            name = names[index] if index < len(names) else ""
            self._sources[function, name].add(argument)
            self._origins[function, name] |= self._evaluate_node(argument)
        for keyword in call.keywords:
            self._sources[function, keyword.arg or ""].add(keyword.value)
            self._origins[function, keyword.arg or ""] |= self._evaluate_node(keyword.value)


def is_environment_entry(node: ast.AST) -> bool:
    return isinstance(node, ast.Subscript) and get_identifier(node.value) in ENVIRONMENT_NAMES
