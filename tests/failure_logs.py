"""Selects the log lines that explain a failed end-to-end test."""

import contextlib
import os
import re
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

# Each log contributes at most this many first and this many last lines of each priority.
LINES_PER_END = 8
MAX_LINE_COUNT = 150
MAX_LINE_LENGTH = 500
HEADER_PATTERN = re.compile(r"(\d{4}-\d\d-\d\dT[\d:.]+Z) +([A-Z]+) ")
ABNORMAL_CLOSE_PATTERN = re.compile(r'connection closed reason="(?!finished")|tunnel lost')


class LogLine(NamedTuple):
    time: float
    source: str
    text: str
    # A warning, an error, an abnormal close, or output without a log header, such as a panic.
    is_important: bool


def format_recent_logs(directory: Path, start_time: float) -> str:
    """Merge the lines that `*.log` files below `directory` got since the Unix time `start_time`."""
    selected: dict[bool, list[LogLine]] = {True: [], False: []}
    # Unlike `Path.rglob`, `os.walk` ignores a directory that a running agent removes meanwhile.
    paths = (Path(parent, name) for parent, _, names in os.walk(directory) for name in names)
    for path in (path for path in paths if path.suffix == ".log"):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_mtime >= start_time:
                lines = [line for line in read_log(path) if line.time >= start_time]
                for is_important, selection in selected.items():
                    group = [line for line in lines if line.is_important == is_important]
                    selection += select_ends(group, LINES_PER_END)
    lines = select_ends(sort_by_time(selected[True]), MAX_LINE_COUNT // 2)
    # Every control node logs each audit entry.
    routine_lines = {
        line.text if "splice_audit" in line.text else line: line
        for line in reversed(sort_by_time(selected[False]))
    }
    lines += list(routine_lines.values())[: MAX_LINE_COUNT - len(lines)]
    return "\n".join(
        f"{datetime.fromtimestamp(line.time, UTC):%H:%M:%S.%f} {line.source}: {line.text}"
        for line in sort_by_time(lines)
    )


def read_log(path: Path) -> Iterator[LogLine]:
    """Parse `path`. A line without a header gets the time of the next header or the last write."""
    source = path.parent.name if path.name == "node.log" else path.stem
    undated_texts: list[str] = []
    for line in path.read_text(errors="replace").splitlines():
        line = line[:MAX_LINE_LENGTH]
        if not (header := HEADER_PATTERN.match(line)):
            undated_texts.append(line)
            continue
        time = datetime.fromisoformat(header[1]).timestamp()
        yield from (LogLine(time, source, text, True) for text in undated_texts)
        undated_texts.clear()
        is_important = header[2] in ("WARN", "ERROR") or bool(ABNORMAL_CLOSE_PATTERN.search(line))
        yield LogLine(time, source, line[header.start(2) :], is_important)
    yield from (LogLine(path.stat().st_mtime, source, text, True) for text in undated_texts)


def select_ends(lines: list[LogLine], count: int) -> list[LogLine]:
    """Return the first `count` and the last `count` of `lines`."""
    return lines[:count] + lines[count:][-count:]


def sort_by_time(lines: list[LogLine]) -> list[LogLine]:
    return sorted(lines, key=lambda line: line.time)
