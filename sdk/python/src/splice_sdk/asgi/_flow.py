"""Finds in a function's bytecode what a restart at one of its awaits would lose.

Results are cached for each await. See journal/adapter-parity.md.
"""

import dis
import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from types import CodeType
from typing import NamedTuple

JUMP_OPCODES = {*dis.hasjrel, *dis.hasjabs}
TERMINATOR_PREFIXES = ("RETURN_V", "RETURN_C", "RAISE", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD")
LOAD_PREFIXES = ("LOAD_FAST", "LOAD_DEREF", "LOAD_CLOSURE")
STORE_PREFIXES = ("STORE_FAST", "STORE_DEREF")
# `COPY` starts an augmented assignment.
ATTRIBUTE_OPNAMES = ("LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR", "COPY")
STATE_OPNAMES = ("STORE_ATTR", "STORE_SUBSCR", "STORE_GLOBAL")
LITERAL_PREFIXES = ("BUILD_LIST", "BUILD_MAP", "BUILD_SET", "BUILD_CONST_KEY_MAP", "LIST_EXTEND")
COMPUTATION_PREFIXES = ("FORMAT_", "CONVERT_VALUE", "BINARY_OP", *LITERAL_PREFIXES)
CONTAINER_NAMES = {"list", "dict", "set", "deque", "defaultdict", "Counter", "bytearray"}
# A variable that is assigned from one of these has another value after a restart.
UNREPEATABLE_NAMES = {
    *("random", "randint", "randrange", "randbelow", "choice", "choices", "sample", "uniform"),
    *("receive", "receive_text", "receive_bytes", "receive_json"),
}
# So does one of these, which is harmless while the value is only a key or a deadline.
IDENTIFIER_NAMES = {"uuid1", "uuid4", "uuid7", "token_hex", "token_urlsafe", "id", "next"}
CLOCK_NAMES = {"time", "time_ns", "monotonic", "perf_counter", "now", "utcnow"}
LOGGING_NAMES = {"print", "debug", "info", "warning", "error", "exception", "log"}
REMOVAL_NAMES = {"pop", "popleft", "popitem", "get_nowait", "heappop"}
# A restart may repeat a call of one of these.
PURE_NAMES = {"get_running_loop", "get_event_loop", "partial", "is_set"} | LOGGING_NAMES
# An await of these counts as one call, with the calls on threads among their arguments.
WRAPPER_NAMES = {"wait_for", "gather"}
THREAD_CALL_NAMES = {"to_thread", "run_in_executor"}
CALL_OPNAMES = ("CALL", "CALL_KW", "CALL_FUNCTION_EX")
AWAIT_END_PREFIXES = ("RESUME", "JUMP_BACKWARD_NO_INTERRUPT", "END_SEND")


class Await(NamedTuple):
    """Each collection has only variables that the code after the await reads."""

    is_in_loop: bool
    loop_stores_state: bool
    # A restart here would skip the output of a change, or repeat the first half of an iteration.
    splits_step: bool
    # The attributes and globals that the await's own statement names.
    statement_names: frozenset[str]
    # Variables that the loop assigns, or whose initial value differs in each process.
    changing_names: tuple[str, ...]
    # Variables with an object that this function may have created, and whether from a literal.
    object_names: dict[str, bool]
    # The constants to which a restart resets a variable. `()` stands for an empty container.
    initial_values: dict[str, list[object]]
    # Parameters and variables, each after its name with that of the function.
    live_names: tuple[tuple[str, str], ...]
    # Whether each of those is a parameter that the function never assigns.
    reads_only_parameters: bool
    # The attributes and globals that the code after the loop names.
    cleanup_names: frozenset[str]
    # Those that all code outside the loop names, that the loop names, and that the loop assigns.
    outer_names: frozenset[str]
    loop_names: frozenset[str]
    loop_stored_names: frozenset[str]
    # Those that the code before the loop names.
    setup_names: frozenset[str]
    # Variables to which the loop assigns the result of an await, or an item that it removes.
    item_names: tuple[str, ...]
    # The `object_names` of which the function only uses attributes, so nothing else refers to them.
    private_names: tuple[str, ...]
    # Whether `is_recovered` decides if the await is reached.
    is_guarded: bool


class Graph:
    """The control flow of one function. Nodes are indexes of instructions."""

    def __init__(self, code: CodeType) -> None:
        bytecode = dis.Bytecode(code)
        self.instructions = list(bytecode)
        indexes = {it.offset: index for index, it in enumerate(self.instructions)}
        self.successors: list[list[int]] = []
        self.handlers: list[list[int]] = []
        self.line_names: dict[int | None, set[str]] = defaultdict(set)
        self._await_lines = {
            self.get_line(index)
            for index, it in enumerate(self.instructions)
            if it.opname == "GET_AWAITABLE"
        }
        entries = bytecode.exception_entries  # type: ignore[attr-defined]
        for index, it in enumerate(self.instructions):
            has_next = not it.opname.startswith(TERMINATOR_PREFIXES) and index + 1 < len(indexes)
            jumps = [indexes[it.argval]] if it.opcode in JUMP_OPCODES else []
            self.successors.append([index + 1] * has_next + jumps)
            self.handlers.append(
                [indexes[e.target] for e in entries if e.start <= it.offset < e.end]
            )
            if it.opcode in dis.hasname:
                self.line_names[it.positions and it.positions.lineno].add(it.argval)

    def get_line(self, index: int) -> int | None:
        positions = self.instructions[index].positions
        return positions.lineno if positions else None

    def get_line_names(self, index: int) -> set[str]:
        return self.line_names[self.get_line(index)]

    def takes_item(self, index: int) -> bool:
        """Return whether the line of an instruction awaits a value, or removes one."""
        is_removal = not REMOVAL_NAMES.isdisjoint(self.get_line_names(index))
        return is_removal or self.get_line(index) in self._await_lines

    def list_uses(self, name: str, prefixes: tuple[str, ...]) -> list[int]:
        indexes = range(len(self.instructions))
        return [it for it in indexes if name in self.list_variables(it, prefixes)]

    def is_private(self, name: str) -> bool:
        return all(
            self.instructions[it + 1].opname in ATTRIBUTE_OPNAMES
            for it in self.list_uses(name, LOAD_PREFIXES)
        )

    def is_guarded(self, position: int) -> bool:
        return any(
            sum(position in self.find_reachable(it, self.list_edges) for it in branches) == 1
            for index, branches in enumerate(self.successors)
            if "_IF_" in self.instructions[index].opname
            and "is_recovered" in self.get_line_names(index)
        )

    def list_variables(self, index: int, prefixes: tuple[str, ...]) -> list[str]:
        """From Python 3.13, one instruction can name two variables."""
        it = self.instructions[index]
        if it.opname == "STORE_FAST_LOAD_FAST":
            return [it.argval[prefixes is LOAD_PREFIXES]]
        if not it.opname.startswith(prefixes) or it.opname == "LOAD_FAST_AND_CLEAR":
            return []
        return list(it.argval) if isinstance(it.argval, tuple) else [it.argval]

    def find_reachable(self, start: int, get_edges: Callable[[int], Iterable[int]]) -> set[int]:
        reached: set[int] = set()
        pending = list(get_edges(start))
        while pending:
            if (index := pending.pop()) not in reached:
                reached.add(index)
                pending += get_edges(index)
        return reached

    def list_edges(self, index: int) -> list[int]:
        return self.successors[index] + self.handlers[index]

    def list_forward_edges(self, index: int) -> list[int]:
        """An await is itself a small loop, which must be followed to get past it."""
        is_await = self.instructions[index].opname == "JUMP_BACKWARD_NO_INTERRUPT"
        return [it for it in self.successors[index] if it > index or is_await]

    def is_live(self, name: str, start: int) -> bool:
        def list_edges(index: int) -> list[int]:
            is_assigned = name in self.list_variables(index, STORE_PREFIXES)
            # A `with` block is taken to suppress no exception, which would skip its assignments.
            is_exit = self.instructions[index].opname == "WITH_EXCEPT_START"
            return (
                [] if is_assigned else self.handlers[index] if is_exit else self.list_edges(index)
            )

        reached = self.find_reachable(start, list_edges)
        reached.update(self.list_pending_operands(start))
        # From Python 3.13, one instruction can assign a variable and then load it.
        loads = (it for it in reached if name not in self.list_variables(it, STORE_PREFIXES))
        return any(name in self.list_variables(it, LOAD_PREFIXES) for it in loads)

    def list_pending_operands(self, position: int) -> Iterator[int]:
        """Yield the instructions whose results wait for an await, as in `text += await read()`."""
        start = get_source_start(self.instructions[position])
        for index in range(position - 1, -1, -1):
            it = self.instructions[index]
            is_branch = it.opcode in JUMP_OPCODES and it.opname != "SEND"
            if is_branch or it.opname.startswith(("POP_TOP", "STORE_")):
                return
            if get_source_start(it) < start:
                yield index

    def is_computed_with(self, load: int, name: str) -> bool:
        """Return whether the value of `load` becomes part of a string, a literal or a sum."""
        depth = self.list_variables(load, LOAD_PREFIXES)[::-1].index(name)
        for it in self.instructions[load + 1 :]:
            depth += dis.stack_effect(it.opcode, it.arg, jump=False)
            if depth <= 0:
                return it.opname.startswith(COMPUTATION_PREFIXES) and it.argrepr != "[]"
        return False

    def find_constant(self, store: int) -> list[object]:
        """Return the constant that `store` assigns, if it is one."""
        source = self.instructions[store - 1]
        if self.instructions[store].is_jump_target:
            return []
        if source.opname in ("LOAD_CONST", "LOAD_SMALL_INT"):
            return [source.argval]
        names = self.get_line_names(store)
        is_empty = source.arg == 0 and (
            source.opname.startswith(LITERAL_PREFIXES) or (names and names <= CONTAINER_NAMES)
        )
        return [()] if is_empty else []

    def is_state_change(self, index: int) -> bool:
        it = self.instructions[index]
        if it.opname == "POP_TOP" and self.instructions[index - 1].opname.startswith("CALL"):
            return not self.get_line_names(index) & LOGGING_NAMES
        is_removal = it.opcode in dis.hasname and it.argval in REMOVAL_NAMES
        return is_removal or it.opname in STATE_OPNAMES

    def list_loop_heads(self, position: int, loop: Iterable[int]) -> list[int]:
        return [
            target
            for index in loop
            for target in self.successors[index]
            if target <= position < index and "NO_INTERRUPT" not in self.instructions[index].opname
        ]

    def splits_step(self, position: int, loop: set[int]) -> bool:
        heads = self.list_loop_heads(position, loop)
        awaits = {index for index, it in enumerate(self.instructions) if it.opname == "YIELD_VALUE"}
        later = self.find_reachable(position, self.list_forward_edges) & awaits - {position}
        later = later & loop if heads else later
        earlier = [
            index
            for index in range(max(heads, default=0), position)
            if (index in awaits or self.is_state_change(index))
            and position in self.find_reachable(index, self.list_forward_edges)
        ]
        if not later or not earlier:
            return False
        return earlier[-1] not in awaits or any("sleep" in self.get_line_names(it) for it in later)


def get_source_start(instruction: dis.Instruction) -> tuple[int, int]:
    positions = instruction.positions or dis.Positions()
    return positions.lineno or 0, positions.col_offset or 0


build_graph = functools.cache(Graph)


def find_await_index(code: CodeType, offset: int) -> int:
    return max(
        index
        for index, it in enumerate(build_graph(code).instructions)
        if it.offset <= offset and (it.opname == "YIELD_VALUE" or index == 0)
    )


@functools.cache
def starts_iteration(code: CodeType, offset: int) -> bool:
    """Return whether nothing with an effect precedes an await in its loop, or else its function."""
    graph, position = build_graph(code), find_await_index(code, offset)
    head = max(graph.list_loop_heads(position, range(len(graph.instructions))), default=0)
    earlier = graph.instructions[head:position]
    if any(it.opname in ("YIELD_VALUE", *STATE_OPNAMES) for it in earlier):
        return False
    # Before Python 3.12, a comprehension has a code object of its own.
    comprehensions = [it.argval for it in earlier if is_comprehension(it.argval)]
    earlier += (it for nested in comprehensions for it in build_graph(nested).instructions)
    call_count = sum(it.opname in CALL_OPNAMES for it in earlier)
    names = [it.argval for it in earlier if it.opcode in dis.hasname]
    call_count -= sum(it in PURE_NAMES for it in names)
    if not WRAPPER_NAMES.isdisjoint(names) and not THREAD_CALL_NAMES.isdisjoint(names):
        call_count -= len(comprehensions) + names.count("range")
        call_count -= sum(it in WRAPPER_NAMES | THREAD_CALL_NAMES for it in names) - 1
    variables = (graph.list_variables(it, LOAD_PREFIXES) for it in range(head, position))
    # From Python 3.12, a comprehension's own variables are those of its function.
    own_names = {it.argval for it in earlier if it.opname == "LOAD_FAST_AND_CLEAR"}
    changing_names = analyze_await(code, offset).loop_stored_names - own_names
    return call_count <= 1 and all(map(changing_names.isdisjoint, variables))


def is_comprehension(constant: object) -> bool:
    return isinstance(constant, CodeType) and constant.co_name in ("<listcomp>", "<genexpr>")


@functools.cache
def discards_result(code: CodeType, offset: int) -> bool:
    """A function that returns the result of an await leaves the answer to its caller."""
    later = build_graph(code).instructions[find_await_index(code, offset) + 1 :]
    opnames = (it.opname for it in later if not it.opname.startswith(AWAIT_END_PREFIXES))
    return next(opnames) in ("POP_TOP", "RETURN_VALUE")


@functools.cache
def analyze_await(code: CodeType, offset: int) -> Await:
    graph, position = build_graph(code), find_await_index(code, offset)
    later = graph.find_reachable(position, graph.list_edges)
    predecessors = defaultdict(list)
    for index in later:
        for successor in graph.list_edges(index):
            predecessors[successor].append(index)
    loop = graph.find_reachable(position, predecessors.__getitem__)
    stores: dict[str, list[int]] = defaultdict(list)
    for index in range(len(graph.instructions)):
        for name in graph.list_variables(index, STORE_PREFIXES):
            stores[name].append(index)
    computed_names = {
        name
        for index in loop
        for name in graph.list_variables(index, LOAD_PREFIXES)
        if graph.is_computed_with(index, name)
    }
    nonlocal_names = list_nonlocal_names(code)
    changing_names, object_names, initial_values = [], {}, {}
    for name, indexes in stores.items():
        if name not in nonlocal_names and not graph.is_live(name, position):
            continue
        sources = set().union(*map(graph.get_line_names, indexes))
        constants = [graph.find_constant(it) for it in indexes if it not in later]
        is_reassigned = name in nonlocal_names or any(it in loop for it in indexes)
        if is_reassigned and sources & CLOCK_NAMES:
            continue
        is_unique = sources & (IDENTIFIER_NAMES | CLOCK_NAMES) and name in computed_names
        if is_reassigned or is_unique or sources & UNREPEATABLE_NAMES:
            changing_names.append(name)
        else:
            opnames = [graph.instructions[it - 1].opname for it in indexes]
            if (is_literal := any(it.startswith(LITERAL_PREFIXES) for it in opnames)) or any(
                it.startswith("CALL") for it in opnames
            ):
                object_names[name] = is_literal
        if constants and all(constants):
            initial_values[name] = [it[0] for it in constants]
    live_names = [
        name
        for name in dict.fromkeys(code.co_varnames + code.co_cellvars)
        if graph.is_live(name, position)
        or (name in code.co_cellvars and not loop & {*stores.get(name, ())})
    ]
    return Await(
        is_in_loop=any(
            graph.instructions[it].opname in ("GET_AWAITABLE", "GET_ANEXT") for it in loop
        ),
        loop_stores_state=any(graph.instructions[it].opname in STATE_OPNAMES for it in loop),
        splits_step=graph.splits_step(position, loop),
        statement_names=frozenset(graph.get_line_names(position)),
        changing_names=tuple(changing_names),
        object_names=object_names,
        initial_values=initial_values,
        live_names=tuple((f"{code.co_name} {name}", name) for name in live_names),
        reads_only_parameters=not nonlocal_names and stores.keys().isdisjoint(live_names),
        cleanup_names=frozenset().union(*map(graph.get_line_names, later - loop if loop else ())),
        outer_names=frozenset().union(
            *map(graph.get_line_names, set(range(len(graph.instructions))) - loop)
        ),
        loop_names=frozenset().union(*map(graph.get_line_names, loop)),
        loop_stored_names=frozenset(
            graph.instructions[it].argval
            for it in loop
            if graph.instructions[it].opname.startswith("STORE_")
        ),
        setup_names=frozenset().union(*map(graph.get_line_names, set(range(position)) - later)),
        item_names=tuple(
            name
            for name in changing_names
            if any(it in loop and graph.takes_item(it) for it in stores[name])
        ),
        private_names=tuple(filter(graph.is_private, object_names)),
        is_guarded=graph.is_guarded(position),
    )


@functools.cache
def list_source_names(code: CodeType, variable: str) -> frozenset[str] | None:
    """Return the globals and attributes that `variable` is computed from.

    Return None if it is a parameter, or depends on an await.
    """
    graph, variables, names = build_graph(code), [variable], set[str]()
    for name in variables:
        for store in graph.list_uses(name, STORE_PREFIXES):
            if graph.takes_item(store):
                return None
            # The value of a statement with several lines follows the line of its target.
            for index in range(store, -1, -1):
                if (graph.get_line(index) or 0) < (graph.get_line(store) or 0):
                    break
                names |= graph.get_line_names(index)
                loaded_names = graph.list_variables(index, LOAD_PREFIXES)
                variables += [it for it in loaded_names if it not in variables]
    is_assigned = bool(graph.list_uses(variable, STORE_PREFIXES))
    return frozenset(names | set(variables) & set(code.co_freevars)) if is_assigned else None


@functools.cache
def is_stored_in_state(code: CodeType, variable: str) -> bool:
    """Return whether a line reads `variable`, and assigns an attribute, an item or a global."""
    graph = build_graph(code)
    opnames = enumerate(it.opname for it in graph.instructions)
    lines = {graph.get_line(index) for index, it in opnames if it in STATE_OPNAMES}
    return any(graph.get_line(it) in lines for it in graph.list_uses(variable, LOAD_PREFIXES))


@functools.cache
def list_callee_names(code: CodeType, variable: str) -> frozenset[str]:
    """Return the globals that get `variable` as their first argument, if it is an identifier."""
    graph = build_graph(code)
    if IDENTIFIER_NAMES.isdisjoint(list_source_names(code, variable) or ()):
        return frozenset()
    return frozenset(
        graph.instructions[load - 1].argval
        for load in graph.list_uses(variable, LOAD_PREFIXES)
        if graph.instructions[load - 1].opname == "LOAD_GLOBAL"
        and LOGGING_NAMES.isdisjoint(graph.get_line_names(load))
    )


@functools.cache
def returns_formatted_parameter(code: CodeType) -> bool:
    graph = build_graph(code)
    opnames = enumerate(it.opname for it in graph.instructions)
    return_lines = {graph.get_line(index) for index, it in opnames if it == "RETURN_VALUE"}
    return any(
        graph.get_line(load) in return_lines and graph.is_computed_with(load, name)
        for name in code.co_varnames[: min(1, code.co_argcount)]
        for load in graph.list_uses(name, LOAD_PREFIXES)
    )


def list_nonlocal_names(code: CodeType) -> set[str]:
    """Return the variables of `code` that its nested functions assign."""
    return {
        it.argval
        for nested in code.co_consts
        if isinstance(nested, CodeType)
        for it in dis.get_instructions(nested)
        if it.opname == "STORE_DEREF" and it.argval in nested.co_freevars
    }
