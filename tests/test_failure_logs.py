"""The log excerpt in the report of a failed test."""

from datetime import datetime
from pathlib import Path

from failure_logs import MAX_LINE_COUNT, format_recent_logs


def test_excerpt_keeps_the_causes_among_many_routine_lines(tmp_path: Path) -> None:
    routine_lines = ['2020-01-01T00:00:02.0Z  INFO a: connection closed reason="finished"'] * 500
    lines = [
        "2020-01-01T00:00:00.0Z  WARN a: from an earlier test",
        *routine_lines,
        "2020-01-01T00:00:02.0Z  WARN a: link failed",
        '2020-01-01T00:00:02.0Z  INFO a: connection closed reason="takeover"',
        "thread 'main' panicked",
        *routine_lines,
    ]
    (tmp_path / "gateway-1").mkdir()
    (tmp_path / "gateway-1/node.log").write_text("\n".join(lines))
    start_time = datetime.fromisoformat("2020-01-01T00:00:01Z").timestamp()

    excerpt = format_recent_logs(tmp_path, start_time)

    assert all(text in excerpt for text in ("gateway-1: WARN a: link", "takeover", "panicked"))
    assert "earlier test" not in excerpt
    assert len(excerpt.splitlines()) <= MAX_LINE_COUNT
