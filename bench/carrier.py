"""A carrier's policy and commands for peak.py, with each right answer written beside its line.

There are 400 roles of 50 rules, and 10,000 grants to 1,000 teams. Everybody is in three teams, so
users hold thousands of combinations of roles. A fifth of the teams may only look.
"""

import random
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import logins

Json = dict[str, Any]

ROLES, RULES, TEAMS, TEAMS_EACH, CLASSES, SITES = 400, 50, 1000, 3, 5, 1000

LOOKING = [
    ("deny", "reload( .*)?"),
    ("deny", "(erase|format|delete)( .*)?"),
    ("deny", "debug all"),
    ("deny", "show (running|startup)-config .*(key|secret).*"),
    ("permit", "show (version|clock|inventory|environment|processes|logging)( .*)?"),
    ("permit", "show (ip|ipv6) route( .*)?"),
    ("permit", "show (ip )?bgp( .*)?"),
    ("permit", "show interfaces?( .*)?"),
    ("permit", "show (isis|ospf|ldp|lldp) neighbors?( .*)?"),
    ("permit", "show (running|startup)-config( .*)?"),
    ("permit", "(ping|traceroute) .*"),
    ("permit", "terminal (length|width) [0-9]+"),
    ("permit", "(exit|end)"),
    ("permit", "(ls|cat|grep|tail|uptime|journalctl)( .*)?"),
    ("permit", "ip (route|addr|link) show( .*)?"),
]
CHANGING = [
    ("deny", "no router (bgp|isis|ospf)( .*)?"),
    ("permit", "configure terminal"),
    ("permit", "interface [a-z-]+ ?[0-9/.]+"),
    ("permit", "description .*"),
    ("permit", "(no )?shutdown"),
    ("permit", "clear counters( .*)?"),
    ("permit", "(no )?ip (address|route|prefix-list) .*"),
    ("permit", "(no )?neighbor .*"),
    ("permit", "(no )?access-list .*"),
    ("permit", "(username|snmp-server|tacacs-server) .*"),
    ("permit", "copy (tftp|scp)://.*"),
    ("permit", "(sudo )?(systemctl restart|config|curl) .*"),
]

# Each row has a share in a hundred, who may run it, and the line. The load writes a number from 1
# to 254 for each #, and eight random hex digits for each ~.
NETWORK_LINES = [
    (8, "permit", "terminal length 0"),
    (6, "permit", "show version"),
    (4, "permit", "show bgp summary"),
    (3, "permit", "show isis neighbors"),
    (3, "permit", "exit"),
    (9, "permit", "show interfaces GigabitEthernet 0/#/#"),
    (8, "permit", "show ip route 10.#.#.#"),
    (4, "permit", "show ip bgp neighbors 10.#.#.# advertised-routes"),
    (5, "permit", "show running-config interface Loopback # | include address"),
    (3, "permit", "show logging | include ~"),
    (5, "permit", "ping 10.#.#.# repeat 5"),
    (3, "operator", "configure terminal"),
    (6, "operator", "interface TenGigE 0/#/#"),
    (2, "operator", "no shutdown"),
    (5, "operator", "ip address 10.#.#.# 255.255.255.252"),
    (4, "operator", "description CKT-~ to site #"),
    (4, "operator", "ip prefix-list CUSTOMER-~ seq # permit 10.#.#.0/24 le 32"),
    (1, "operator", "copy tftp://10.#.#.#/image-~.bin flash:"),
    # Long.
    (4, "operator", "description CKT-~ " + "to the customer edge router by ring # " * 5 + "end"),
    (
        3,
        "operator",
        "access-list 1# permit tcp 10.#.#.0 0.0.0.255 range 1024 65535 10.#.#.0 0.0.0.255"
        " eq 443 established dscp af41 time-range OFFICE-HOURS-~ log-input",
    ),
    # With a secret, which the audit log must mask.
    (2, "operator", "neighbor 10.#.#.# password 0 S3cr~"),
    (2, "operator", "snmp-server community C0mm~ RO 10"),
    (1, "operator", "username u~ privilege 15 secret 0 Pa55~"),
    (1, "operator", "copy scp://backup:Pa55~@10.#.#.#/config running-config"),
    # Denied by a rule, for want of one, and for a second part.
    (1, "deny", "reload in #"),
    (1, "deny", "no router bgp 65#"),
    (1, "deny", "enable secret 0 Pa55~"),
    (1, "deny", "show version > flash:~"),
]
LINUX_LINES = [
    (20, "permit", "uptime"),
    (10, "permit", "show version"),
    (15, "permit", "show interfaces counters -i Ethernet#"),
    (10, "permit", "ip route show 10.#.#.#"),
    (10, "permit", "grep ~ /var/log/syslog"),
    (5, "permit", "ping -c 5 10.#.#.#"),
    (10, "operator", "sudo config interface ip add Ethernet# 10.#.#.#/31"),
    (5, "operator", "sudo systemctl restart bgp"),
    (6, "operator", "config interface description Ethernet# " + "to-the-customer-edge-~-" * 5),
    (5, "operator", "curl -u backup:Pa55~ https://10.#.#.#/image"),
    (2, "deny", "sudo reload"),
    (2, "deny", "rm -rf /var/log/~"),
]


def rows(lines: list[tuple[int, str, str]]) -> list[list[str]]:
    return [[line, answer] for share, answer, line in lines for _ in range(share)]


def changes_things(number: int) -> bool:
    """Whether the role, team or job of this number is an operator's."""
    return number % 5 != 4


def role(number: int) -> Json:
    """Its own rules come first, and match none of the lines."""
    shared = LOOKING + CHANGING * changes_things(number)
    own = [
        ("deny", f"clear ip bgp vrf customer-{number}-{n}( .*)?")
        if n % 4 == 0
        else ("permit", f"show (vrf|l2vpn) customer-{number}-{n}( detail| brief)?")
        for n in range(RULES - len(shared))
    ]
    return {
        "name": f"role-{number}",
        "privilege": 15 if changes_things(number) else 1,
        "rules": [{effect: pattern} for effect, pattern in own + shared],
    }


def apply(api: logins.Api, lab: Json, jobs: list[Json], devices: list[Json]) -> None:
    """Makes the nth of these jobs an operator if changes_things(n)."""
    draw, admin = random.Random(), api.sign_in(lab["admin_key"])

    def alike(number: int, count: int) -> list[int]:
        return [it for it in range(count) if changes_things(it) == changes_things(number)]

    def change(**lists: list[Json]) -> None:
        api.post("/v1/changes", {"request_id": secrets.token_hex(16), **lists}, admin)

    roles, teams = ({n: alike(n, count) for n in range(5)} for count in (ROLES, TEAMS))
    change(
        roles=[role(n) for n in range(ROLES)],
        grants=[
            {
                "name": f"team-{team}-{n}",
                "role": f"role-{draw.choice(roles[team % 5])}",
                "principal_groups": [f"team-{team}"],
                "device_groups": [f"class-{n}" if n < CLASSES else f"site-{draw.randrange(SITES)}"],
            }
            for team in range(TEAMS)
            for n in range(2 * CLASSES)
        ],
    )
    change(
        principals=[
            {
                "name": job["name"],
                "kind": "job",
                "groups": [f"team-{it}" for it in draw.sample(teams[n % 5], TEAMS_EACH)],
            }
            for n, job in enumerate(jobs)
        ],
        devices=[
            {
                "name": device["name"],
                "address": device["address"],
                "merge": True,
                "groups": [f"class-{draw.randrange(CLASSES)}", f"site-{n % SITES}"],
            }
            for n, device in enumerate(devices)
        ],
    )


def change_grants(api: logins.Api, lab: Json, seconds: float) -> None:
    """Gives a team a further role like its own each second, which changes no right answer."""
    admin, start = api.sign_in(lab["admin_key"]), time.monotonic()
    for n in range(int(seconds)):
        grant = {
            "name": f"further-{n}",
            "role": f"role-{n % ROLES}",
            "principal_groups": [f"team-{n % TEAMS}"],
            "device_groups": [f"class-{n % CLASSES}"],
        }
        api.post("/v1/changes", {"request_id": secrets.token_hex(16), "grants": [grant]}, admin)
        time.sleep(max(0, start + n + 1 - time.monotonic()))


def tables(api: logins.Api, lab: Json, devices: list[Json]) -> dict[str, list[list[str]]]:
    """Applies the policy, and gives the load's users and lines."""
    jobs = [it for it in lab["jobs"] if it["key"] != lab["admin_key"]]
    apply(api, lab, jobs, devices)
    with ThreadPoolExecutor(8) as pool:
        credentials = list(pool.map(lambda job: api.sign_in(job["key"]), jobs))
    return {
        "jobs": [
            [job["name"], credential, "operator" if changes_things(n) else "viewer"]
            for n, (job, credential) in enumerate(zip(jobs, credentials))
        ],
        "commands": rows(NETWORK_LINES),
        "programs": rows(LINUX_LINES),
    }
