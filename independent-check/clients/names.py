"""The names that a mint may offer, as docs/logins.md spells them."""

import re

LONGEST = {"nxos": 28, "linux": 32}
# The kinds of name that each platform is offered. Any other gets the plain name.
KINDS = {
    "ios": {"plain", "standing"},  # the latter for a while after a move to another region
    "iosxr": {"sign-in"},
    "eos": {"sign-in"},
    "nxos": {"sign-in", "standing", "plain"},
    "linux": {"standing", "plain"},
}


def is_standing(tagged: str) -> bool:
    """Whether all of a principal's sign-ins share it. The plain name is given as empty."""
    return tagged[-1:] in "wxyz"


def may_be_given(name: str, principal: str, platform: str, emergency: bool = False) -> bool:
    """Whether it is one of the principal's names, of a kind and a length that suit the device."""
    kinds = {"sign-in"} if emergency else KINDS.get(platform, {"plain"})
    if name == principal:
        return "plain" in kinds
    before, between = ("_", ".") if platform == "linux" else ("", "+")
    tagged = re.fullmatch(f"{before}(.+){re.escape(between)}([a-z]{{11}})?([a-z0-9]{{8}})", name)
    longest = LONGEST.get(platform)
    if not tagged or (longest and len(name) > longest):
        return False
    start, hashed, tag = tagged.groups()
    if ("standing" if is_standing(name) else "sign-in") not in kinds:
        return False
    if not hashed:
        return start == principal
    in_full = before + principal + between + tag
    return longest is not None and len(in_full) > longest and principal.startswith(start)
