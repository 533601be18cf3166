#!/usr/bin/env python3
"""On SR OS, `//` runs a command in the other CLI engine. The masking takes such a line for a Unix program, so its
keys reach the audit log in clear (AUD-5). So does a password that is piped to `sudo`, unless `-S` is its first
option. Found by a model tester."""

import shlex
import time

from api_kit import api, control, sign_in
from devices_clients import added
from shells import STOP, account, check, need, run


USER = "configure system security user u snmp authentication"
SROS = [
    USER + " md5 Xyzzy privacy des Xyzzy",
    USER + " hmac-sha1-96 Xyzzy privacy cfb128-aes-128 Xyzzy",
    "configure system security snmp usm-community Xyzzy group g",
    "configure log snmp-trap-group 1 trap-target t address 10.1.1.1 snmpv2c notify-community Xyzzy",
    "configure router ospf area 0 interface a message-digest-key 1 md5 Xyzzy",
    "configure system time ntp authentication-key 1 key Xyzzy type message-digest",
]
CASES = [
    *((control, "sros", "/" + line) for line in SROS),
    *((check, "sros", "//" + line) for line in SROS),
    (control, "linux", "/bin/sh -c 'echo Xyzzy | sudo -S -u root id'"),
    (check, "linux", "/bin/sh -c 'echo Xyzzy | sudo -u root -S id'"),
    (check, "linux", "/bin/sh -c 'echo Xyzzy | sudo -kS id'"),
    (check, "linux", "/usr/bin/env MYSQL_PWD=Xyzzy mysql"),
    (check, "eos", "exec /usr/bin/TerminAttr -cvauth=key,Xyzzy"),
    (check, "ios", "authentication mode hmac-sha-256 Xyzzy"),
    (check, "ios", "test aaa group tacacs+ bob Xyzzy legacy"),
    (check, "ios", "crypto key export rsa k pem terminal 3des Xyzzy"),
    (check, "junos", "set protocols bgp group term authentication-key Xyzzy"),
]


def scenario(lab):
    server = lab.server(0)
    platforms = sorted({platform for _, platform, _ in CASES})
    devices = {it: added(lab, server, it, f"127.77.0.{n + 1}") for n, it in enumerate(platforms)}
    for number, (_, platform, line) in enumerate(CASES):
        first, *rest = shlex.split(line) if platform == "linux" else [line]
        args = [f"task_id=77{number:03}", "service=shell", "cmd=" + first]
        account(server, devices[platform], "job-0", STOP, args + ["cmd-arg=" + it for it in rest])
    time.sleep(1)
    records = api(lab, server, "/v1/audit?event=account", None, sign_in(lab, server))[1]["records"]
    for number, (judge, _, _) in enumerate(CASES):
        found = [it["command"] for it in records if f"task_id=77{number:03}" in it["details"]]
        need("the record is found", len(found), 1)
        judge(f"in clear in {found[0]}", "Xyzzy" in found[0], False)


run(scenario, "--servers", "1")
