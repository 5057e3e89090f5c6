"""The sidecar protocol's numbers have one source."""

import re
import runpy
import tomllib

from cluster import REPOSITORY_ROOT


def test_generated_files_are_current() -> None:
    generator = runpy.run_path(str(REPOSITORY_ROOT / "scripts/generate_protocol.py"))
    for path, expected in generator["generate_files"]().items():
        assert path.read_text() == expected, "run scripts/generate_protocol.py"


def test_specification_lists_every_frame_type_and_timeout() -> None:
    table = tomllib.loads((REPOSITORY_ROOT / "sdk/protocol.toml").read_text())
    page = (REPOSITORY_ROOT / "docs/contributing/sidecar-protocol.md").read_text()
    listed_types = {
        (name.strip("`"), int(number))
        for numbers, names in re.findall(r"^\| ([\d, ]+) \| (`\w+`(?:, `\w+`)*) \|", page, re.M)
        for number, name in zip(numbers.split(", "), names.split(", "), strict=True)
    }
    enums = (table[name]["types"] for name in ("Event", "Command", "Reply"))
    assert listed_types == {item for types in enums for item in types.items()}
    for name, (default_ms, _) in table["timeouts"].items():
        assert f"| `{name}_ms` | {default_ms} |" in page
