"""The names that a mint may give, as docs/logins.md spells them."""

import re

LONGEST = {"nxos": 28, "linux": 32}


def may_be_given(name: str, principal: str, platform: str) -> bool:
    """The principal's own name, or a numbered one that the device takes."""
    if name == principal:
        return True
    before, between = ("_", ".") if platform == "linux" else ("", "+")
    numbered = re.fullmatch(f"{before}(.+){re.escape(between)}([a-z]{{11}})?([1-9][0-9]*)", name)
    longest = LONGEST.get(platform)
    if not numbered or (longest and len(name) > longest):
        return False
    start, hashed, number = numbered.groups()
    if not hashed:
        return start == principal
    in_full = before + principal + between + number
    return longest is not None and len(in_full) > longest and principal.startswith(start)
