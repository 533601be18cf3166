#!/usr/bin/env python3
"""SNMP communities, SNMP users' passwords and other listed forms reach a search of the audit log in clear
(AUD-5), some beside a masked harmless word. Each differs from its control only in a platform's own
wording. Found by a model tester."""

import shlex
import time

from api_kit import api, control, sign_in
from devices_clients import added
from shells import STOP, account, check, need, run


CASES = [
    (control, "iosxr", "snmp-server host 10.1.1.1 traps version 2c Xyzzy"),
    (check, "iosxr", "snmp-server vrf MGMT host 10.1.1.1 traps version 2c Xyzzy"),
    (control, "linux", "/usr/local/bin/config snmp user add u Priv RO SHA Xyzzy AES Xyzzy"),
    (check, "linux", "/usr/local/bin/config snmp user add u Priv RO HMAC-SHA-2 Xyzzy AES Xyzzy"),
    (
        check,
        "linux",
        "/usr/bin/nv set service snmp-server username u auth-sha Xyzzy encrypt-aes Xyzzy",
    ),
    (control, "linux", "/usr/bin/curl -d user=bob&password=Xyzzy https://h"),
    (check, "linux", """/usr/bin/curl -d '{"user":"bob","password":"Xyzzy"}' https://h"""),
    (control, "sros", "configure system security snmp community Xyzzy r version v2c"),
    (check, "sros", "configure system security snmp usm-community Xyzzy group g"),
    (check, "sros", "trap-target t address 10.1.1.1 snmpv2c notify-community Xyzzy"),
    (
        check,
        "sros",
        "configure system security user u snmp authentication hmac-sha1-96 Xyzzy privacy cfb128-aes-128 Xyzzy",
    ),
    (control, "vrp", "isis authentication-mode md5 cipher Xyzzy"),
    (check, "vrp", "isis authentication-mode hmac-sha256 key-id 1 cipher Xyzzy"),
    (check, "vrp", "rip authentication-mode md5 usual cipher Xyzzy"),
    (check, "vrp", "snmp-agent usm-user v3 u privacy-mode 3des168 cipher Xyzzy"),
    (control, "eos", "ospfv3 encryption ipsec spi 256 esp aes-128-cbc Xyzzy sha1 Xyzzy"),
    (check, "eos", "ospfv3 encryption ipsec spi 256 esp aes-128-cbc sha1 passphrase Xyzzy"),
    (control, "fortios", "set psksecret Xyzzy"),
    (check, "fortios", "set auth-pwd Xyzzy"),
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
