#!/usr/bin/env python3
"""Listed forms of secret reach the audit log in clear (AUD-5), often beside a masked harmless word."""

import json
import shlex

from devices_clients import job_with
from shells import STOP, account, check, need, run


SECRET = "Xyzzy"
CONTROLS = [
    ("ios", "enable secret level 15 Xyzzy"),
    ("ios", "snmp-server host 10.0.0.1 version 2c Xyzzy"),
    ("linux", "/usr/bin/vtysh -c 'ip ospf message-digest-key 1 md5 Xyzzy'"),
    ("linux", "/usr/local/bin/config snmp community add Xyzzy RO"),
    ("linux", "/usr/sbin/useradd -G sudo -p Xyzzy bob"),
    ("linux", "/usr/bin/curl -T /var/log/x -u bob:Xyzzy ftp://h"),
    ("linux", "/usr/bin/wget --password Hunter2&Xyzzy ftp://h"),
    ("linux", "/bin/bash -c 'chpasswd <<< bob:Xyzzy'"),
]
TRIGGERS = [
    ("linux", "/usr/bin/ssh r1 'enable secret level 15 Xyzzy'"),
    ("linux", "/usr/bin/ssh r1 'snmp-server host 10.0.0.1 version 2c Xyzzy'"),
    ("linux", "/usr/bin/ssh r1 'snmp-server user u g v3 auth sha Xyzzy'"),
    ("linux", "/usr/bin/ssh r1 'standby 1 authentication Xyzzy'"),
    ("linux", "/usr/bin/docker exec bgp vtysh -c 'ip ospf message-digest-key 1 md5 Xyzzy'"),
    ("linux", "/usr/bin/python3 /usr/local/bin/config snmp community add Xyzzy RO"),
    ("linux", "/usr/bin/python3 /usr/local/bin/config snmp user add u priv RO SHA Xyzzy AES Xyzzy"),
    ("linux", "/usr/sbin/useradd -G ssh -p Xyzzy bob"),
    ("linux", "/usr/bin/curl -T /var/log/ssh -u bob:Xyzzy ftp://h"),
    ("linux", "/usr/bin/wget --password=Hunter2&Xyzzy ftp://h"),
    ("linux", "/usr/bin/env PGPASSWORD=Hunter2&Xyzzy psql"),
    ("linux", "/usr/bin/ipmitool user set password 10 Xyzzy"),
    ("linux", "/bin/bash -c 'chpasswd <<<bob:Xyzzy'"),
    ("nxos", "configure terminal ; interface Vlan1 ; hsrp 1 ; authentication Xyzzy (SUCCESS)"),
    ("ios", 'action 1.0 cli command "username bob secret Xyzzy"'),
    ("linux", "/bin/bash -c 'chpasswd<<<bob:Xyzzy'"),
    ("linux", "/bin/bash -c 'chpasswd <<EOF\nbob:Xyzzy\nEOF'"),
    ("ios", 'action 1.0 cli com "user bob sec Xyzzy"'),
    ("linux", "/bin/bash -c 'passwd bob <<< $(echo Xyzzy)'"),
    ("linux", "/bin/bash -c 'chpasswd < <(echo bob:Xyzzy)'"),
    ("linux", "/bin/bash -c '(echo Xyzzy; echo Xyzzy) | passwd bob'"),
]


def scenario(lab):
    server = lab.server(0)
    job = job_with(lab, server, {"permit": ".*"})
    for number, case in enumerate(CONTROLS + TRIGGERS):
        platform, line = case
        first, *rest = shlex.split(line) if platform == "linux" else [line]
        task = f"task_id=77{number:03}"
        args = [task, "service=shell", "cmd=" + first, *("cmd-arg=" + it for it in rest)]
        account(server, lab.device(0, platform), job["name"], STOP, args)
        files = (lab.dir / server["id"]).rglob("audit*.jsonl")
        found = [it for file in files for it in file.read_text().splitlines() if task in it]
        need("the record is on disk", len(found), 1)
        logged = json.loads(found[0])["command"]
        (need if case in CONTROLS else check)(f"in clear in {logged}", SECRET in logged, False)


run(scenario, "--servers", "1")
