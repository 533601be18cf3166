"""The benchmark's 20 rules, and commands whose right answers are written out beside them."""

RULES = [
    ("deny", "reload( .*)?"),
    ("deny", "(erase|format|delete)( .*)?"),
    ("deny", "debug all"),
    ("deny", "show (running|startup)-config .*(key|secret).*"),
    ("deny", "no router (bgp|isis|ospf)( .*)?"),
    ("permit", "show version"),
    ("permit", "show (ip|ipv6) route( .*)?"),
    ("permit", "show (ip )?bgp( .*)?"),
    ("permit", "show interfaces?( .*)?"),
    ("permit", "show (isis|ospf|ldp|lldp) neighbors?( .*)?"),
    ("permit", "show (running|startup)-config( .*)?"),
    ("permit", "show (logging|inventory|environment|processes)( .*)?"),
    ("permit", "(ping|traceroute) [0-9a-f.:]+( .*)?"),
    ("permit", "terminal (length|width) [0-9]+"),
    ("permit", "configure terminal"),
    ("permit", "interface [a-z-]+ ?[0-9/.]+"),
    ("permit", "description .*"),
    ("permit", "(no )?shutdown"),
    ("permit", "clear counters( .*)?"),
    ("permit", "(exit|end)"),
]

# {n} and {m} stand for numbers, so that a server meets many different lines.
PERMITTED = [
    "show version",
    "show ip route 10.{n}.{m}.0",
    "show ipv6 route summary",
    "show ip bgp neighbors 192.0.2.{n} advertised-routes",
    "show bgp summary",
    "show interfaces GigabitEthernet 0/{n}",
    "show isis neighbors",
    "show running-config interface Loopback {n}",
    "show logging last {n}",
    "show inventory",
    "ping 198.51.100.{n} repeat {m}",
    "terminal length 0",
    "configure terminal",
    "interface TenGigE 0/{n}/{m}",
    "description link to site {n}",
    "no shutdown",
    "clear counters",
    "exit",
]
DENIED = ["reload in {n}", "copy tftp://203.0.113.{n}/image flash:"]

VARIANTS = 50


def roles():
    """Replaces both of a lab's roles, so that every login has these rules."""
    rules = [{effect: pattern} for effect, pattern in RULES]
    return [{"name": name, "privilege": 15, "rules": rules} for name in ("operator", "read-only")]


def commands(random):
    """Rows of (line, answer). A tenth are denied, and each denial is audited."""
    return [
        (line.format(n=random.randrange(1, 255), m=random.randrange(1, 255)), answer)
        for answer, lines in (("permit", PERMITTED), ("deny", DENIED))
        for line in lines
        for _ in range(VARIANTS)
    ]


def for_tac_plus_ng(key: str, users: list[str], workers: int) -> str:
    """Its configuration, with the same rules. It is given a command with its closing <cr>."""
    lines = ["id = spawnd {", "background = no", "listen { address = 127.0.0.1 port = 4949 }"]
    lines += [f"spawn {{ instances min = {workers} instances max = {workers} users max = 16000 }}"]
    lines += ["}", "id = tac_plus-ng {", f'device all {{ address = 127.0.0.0/8 key = "{key}"']
    lines += ["single-connection = yes }", "profile bench { script { if (service == shell) {"]
    for effect, pattern in RULES:
        escaped = pattern.replace("/", r"\/")
        lines.append(f"if (cmd =~ /(?i)^({escaped})( <cr>)?$/) {effect}")
    lines += ["} deny } }", *(f"user {user} {{ profile = bench }}" for user in users), "}"]
    return "\n".join(lines) + "\n"
