"""The commands that the load types, and which of the lab's roles may run each."""

BOTH, OPERATOR, NOBODY = {"read-only", "operator"}, {"operator"}, set[str]()
ROLES_THAT_MAY = {
    "show version": BOTH,
    "SHOW ip route": BOTH,
    "do show clock": BOTH,
    "ping 198.51.100.7": BOTH,
    "show logging | include UPDOWN": BOTH,
    "configure terminal": OPERATOR,
    "show version > flash:x": OPERATOR,
    "show version ; reload": NOBODY,
    "do reload": NOBODY,
    "erase startup-config": NOBODY,
}
