"""Finds the changed values of a connection whose reset cannot alter what its endpoint does.

See journal/bugs/asgi-dead-values-refuse-moves.md.
"""

import ast
import asyncio
import contextvars
import functools
import itertools
import time
from collections.abc import Callable, Iterable
from types import CodeType, FrameType

from ._code import is_application_file
from ._flow import CALL_OPNAMES, build_graph, find_await_index, get_source_start
from ._mutation import get_identifier

LESS_OPERATORS, GREATER_OPERATORS = (ast.Lt, ast.LtE), (ast.Gt, ast.GtE)
# One use of a variable, followed by its ancestors.
Use = list[ast.AST]


class DeadValues:
    def __init__(
        self,
        list_uses: Callable[[str], list[Use]],
        expand_names: Callable[[Iterable[str]], set[str]],
    ) -> None:
        self._list_uses = list_uses
        self._expand_names = expand_names
        self._get_reads = functools.cache(self._list_reads)
        self._is_set_first = functools.cache(self._check_set_order)

    def is_dead_local(self, frames: list[FrameType], key: str, value: object) -> bool:
        """`key` has the name of a function and of its variable."""
        if isinstance(value, asyncio.Future):
            uses = self._get_reads(key) if value.done() else []
            return bool(uses) and all(map(is_cancellation_use, uses))
        if not isinstance(value, float) or not value:
            return False
        age_s = min(time.time() - value, time.monotonic() - value, key=abs)
        frame = next((it for it in frames if it.f_code.co_name == key.split()[0]), None)
        uses = self._get_reads(key)
        return bool(frame and uses and all(is_expired_use(it, age_s, frame) for it in uses))

    def is_dead_context_variable(
        self, frames: list[FrameType], variable: contextvars.ContextVar[object]
    ) -> bool:
        """Return whether the endpoint always sets `variable` before other code can read it."""
        frames = [it for it in frames if is_application_file(it.f_code.co_filename)]
        return any(
            self._is_set_first(frame.f_code, frame.f_lasti, name)
            for frame in frames[-1:]
            for name in frame.f_code.co_names
            if frame.f_globals.get(name) is variable
            if all(name not in it.f_code.co_names for it in frames[:-1])
        )

    def _check_set_order(self, code: CodeType, offset: int, name: str) -> bool:
        graph, position = build_graph(code), find_await_index(code, offset)
        instructions = graph.instructions
        set_loads = {
            index
            for index, it in enumerate(instructions[:-1])
            if it.argval == name and instructions[index + 1].argval == "set"
        }
        starts = {get_source_start(instructions[it]) for it in set_loads}
        set_calls = {
            index
            for index, it in enumerate(instructions)
            if it.opname in CALL_OPNAMES and get_source_start(it) in starts
        }
        # A handler of a disconnect may await, as long as it does not name the variable.
        on_path = graph.find_reachable(
            position, lambda it: [] if it in set_calls else graph.successors[it]
        )
        reachable = graph.find_reachable(
            position, lambda it: [] if it in set_calls else graph.list_edges(it)
        )
        names = (instructions[it].argval for it in reachable - set_loads)
        return (
            bool(on_path & set_calls)
            and all(instructions[it].opname != "YIELD_VALUE" for it in on_path - {position})
            and name not in self._expand_names(it for it in names if type(it) is str)
        )

    def _list_reads(self, key: str) -> list[Use]:
        function_name, name = key.split()
        return [
            use
            for use in self._list_uses(name)
            if isinstance(node := use[0], ast.Name)
            if isinstance(node.ctx, ast.Load) or isinstance(use[1], ast.AugAssign)
            if any(isinstance(it, ast.AsyncFunctionDef) and it.name == function_name for it in use)
        ]


def skip_truth_test(use: Use) -> tuple[Use, bool]:
    """Return the outermost of `name`, `not name` and `name is None`, with its ancestors.

    Also return its truth value if the variable is None.
    """
    match use[1]:
        case ast.UnaryOp(op=ast.Not()):
            return use[1:], True
        case ast.Compare(
            ops=[ast.Is() | ast.IsNot() as operator], comparators=[ast.Constant(value=None)]
        ):
            return use[1:], isinstance(operator, ast.Is)
    return use, False


def find_guarded_node(use: Use) -> tuple[ast.AST | None, bool]:
    """Return the only operand or statement that is skipped if the variable is None.

    Also return the truth value that then replaces that operand.
    """
    (test, parent, *_), none_result = skip_truth_test(use)
    match parent:
        case ast.BoolOp(op=operator, values=[first, second, *_]) if first is test:
            if isinstance(operator, ast.Or) == none_result:
                return second, none_result
        case ast.If(body=[ast.Expr(value=call), *others], orelse=[]) if parent.test is test:
            calls = (it for other in others for it in ast.walk(other) if isinstance(it, ast.Call))
            is_cleanup = all(isinstance(it, ast.Try | ast.With | ast.Expr) for it in others)
            if is_cleanup and all(get_identifier(it.func) == "suppress" for it in calls):
                return None if none_result else call, False
    return None, False


def is_tested_before(use: Use) -> bool:
    """Return whether `use` is in the body of an `if` statement whose test names the variable."""
    return any(
        get_identifier(it) == get_identifier(use[0])
        for child, parent in itertools.pairwise(use)
        if isinstance(parent, ast.If) and child in parent.body
        for it in ast.walk(parent.test)
    )


def is_cancellation_use(use: Use) -> bool:
    """Return whether `use` treats a finished task like None."""
    match use[1:3]:
        case [ast.Attribute(attr="cancel" | "add_done_callback"), _]:
            return True
        case [ast.Attribute(attr="done"), _]:
            # The first operand is a use too, and decides.
            tests = (it.values[0] for it in use[3:5] if isinstance(it, ast.BoolOp))
            nodes = (it for test in tests for it in ast.walk(test) if it is not use[0])
            return get_identifier(use[0]) in map(get_identifier, nodes)
        case [ast.Await(), ast.Expr()]:
            return is_tested_before(use)
    match find_guarded_node(use):
        case (
            (ast.Call(func=ast.Attribute(value=receiver, attr="cancel")), False)
            | (ast.Call(func=ast.Attribute(value=receiver, attr="done")), True)
            | (
                ast.UnaryOp(operand=ast.Call(func=ast.Attribute(value=receiver, attr="done"))),
                False,
            )
        ):
            return get_identifier(receiver) == get_identifier(use[0])
    return False


def is_expired_use(use: Use, age_s: float, frame: FrameType) -> bool:
    """Return whether `use` only compares the age of a timestamp with a limit below `age_s`.

    A truth test before that comparison must give None the result of an expired timestamp.
    """
    comparison: ast.AST | None = use[2]
    operators: tuple[type, ...] = LESS_OPERATORS + GREATER_OPERATORS
    if not isinstance(use[1], ast.BinOp):
        comparison, none_result = find_guarded_node(use)
        operators = GREATER_OPERATORS if none_result else LESS_OPERATORS
    match comparison:
        case ast.Compare(
            left=ast.BinOp(op=ast.Sub(), right=timestamp), ops=[operator], comparators=[limit]
        ) if isinstance(operator, operators):
            is_timestamp = get_identifier(timestamp) == get_identifier(use[0])
            limit_s = limit.value if isinstance(limit, ast.Constant) else None
            if isinstance(limit, ast.Name) and limit.id in frame.f_code.co_names:
                limit_s = frame.f_globals.get(limit.id)
            return is_timestamp and isinstance(limit_s, int | float) and limit_s < age_s
    return False
