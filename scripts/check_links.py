#!/usr/bin/env python3
"""Checks that each link in the manual leads to a file, and to a heading in it.

    scripts/check_links.py [FOLDER]    # an unpacked release, in place of this checkout

The journal's entries are left out, since they tell how things once stood. No web link is followed.
"""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text(encoding="utf-8"))


@functools.cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings}


def broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


def main() -> int:
    if sys.argv[1:]:
        root = Path(sys.argv[1])
        names = [str(page.relative_to(root)) for page in root.rglob("*.md")]
    else:
        root = ROOT
        names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=root, text=True).split()
    pages = [name for name in names if not name.startswith("journal/")]
    faults = [
        f"{page}: nothing is at {link}"
        for page in [*pages, "journal/README.md"]
        for link in broken_links(root / page)
    ]
    print("\n".join(faults) or f"The links of {len(pages)} pages hold.")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
