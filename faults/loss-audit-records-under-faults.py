#!/usr/bin/env python3
"""Devices send varied accounting records to west while its machines are destroyed, its disks fill and its syncs hang, one machine at a
time. Every record that was acknowledged must then be found once and whole, and `audit verify` must raise no alarm until a file is changed.
It needs root, and takes six minutes. Its argument is a seed."""

import collections
import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time

from blackbox import check, need, run, seconds_until
from traffic import Tac, p_account, pid

SEED = int((sys.argv[1:] or [1])[0])
BATCH, GAP_S = 100, 0.15
TEXTS = ("show ip route {n}", 'description "a\\b" {n}', "description Zürich 北京 {n}", "echo {n}\t;x", "show 00{n} -{n} {n}.0", "show " + "x" * 200)
sent, acknowledged, answers = {}, set(), collections.Counter()


def send_records(lab, number, server, over):
    draw, count = random.Random(f"{SEED} {number}"), 0
    devices = [d for d in lab.facts["devices"] if d["region"] == "west" and d["platform"] == "ios"]
    while not over.wait(GAP_S):
        batch = {}
        for count in range(count + 1, count + 1 + BATCH):
            batch[f"{number}{count:08}"] = draw.choice(TEXTS).format(n=draw.getrandbits(draw.choice((3, 20, 70))))
        sent.update(batch)
        packets = [p_account(f"job-{draw.randrange(20)}", [f"task_id={task}", "service=shell", "cmd=" + text]) for task, text in batch.items()]
        try:
            with contextlib.closing(Tac(server, draw.choice(devices), 6)) as tac:
                first = tac.id + 1
                tac.sock.sendall(tac.pack(packets))
                for _ in packets:
                    session, answer = tac.read_with_its_session()
                    answers[answer] += 1
                    if answer == "SUCCESS":
                        acknowledged.add(list(batch)[session - first])
        except OSError:
            answers["no answer"] += 1


def latchkey(lab, *words):
    done = subprocess.run(["./latchkey", *map(str, words)], capture_output=True, text=True, env={**os.environ, "LATCHKEY_HOME": str(lab.dir / "home")})
    return done.returncode, done.stdout, done.stderr


def until_well(lab):
    status, said, errors = latchkey(lab, "status", "--wait", 120, "--lab", lab.dir)
    need(f"the cluster is well again: {said} {errors}", status, 0)


def empty(folder):
    for path in folder.iterdir() if folder.exists() else ():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def crash(lab, name):
    os.kill(pid(lab, name), 9)
    lab.do("kill", name, "--reboot")
    lab.do("start", name)


def destroy(lab, name):
    os.kill(pid(lab, name), 9)
    lab.do("kill", name, "--reboot")
    for folder in ("audit", "data", "snapshots"):
        empty(lab.dir / name / folder)
    lab.do("start", name)


def hang(lab, name):
    lab.do("slow-disk", name, "--sync-ms", -1)
    time.sleep(6)
    lab.do("mend", name)


def hang_and_destroy(lab, name):
    lab.do("slow-disk", name, "--sync-ms", -1)
    time.sleep(3)
    lab.do("kill", name)
    lab.do("mend", name)
    lab.do("start", name)
    destroy(lab, name)


def fill(lab, name):
    filler = lab.dir / name / "audit" / ".filler"
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1M"], stderr=subprocess.DEVNULL)
    time.sleep(8)
    filler.unlink()


def give_small_disks(lab, names):
    lab.do("kill", *names)
    for name in names:
        folder, kept = lab.dir / name / "audit", lab.dir / name / "kept"
        folder.rename(kept)
        folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", folder], check=True)
        subprocess.run(["cp", "-a", f"{kept}/.", folder], check=True)
        shutil.rmtree(kept)
        config = lab.dir / name / "config.yaml"
        text = re.sub(r"(?m)^  audit_file_mib:.*\n", "", config.read_text())
        config.write_text(text.replace("server_options:\n", "server_options:\n  audit_file_mib: 5\n"))
    lab.do("start", *names)


def commands_in(lines):
    records = (json.loads(line) for line in lines.splitlines() if '"event":"account"' in line)
    return [(re.search(r"task_id=(\d+)", it["details"])[1], it["command"]) for it in records]


def check_the_log(lab, members):
    def search():
        found[:] = latchkey(lab, "audit", "--event", "account", "--json", "--lab", lab.dir)
        return found[0] == 0

    found = []
    check(f"a search is whole {found[2:]}", seconds_until(search, 90) is not None, True)
    rows = commands_in(found[1])
    times = collections.Counter(task for task, _ in rows)
    print(f"{len(sent)} sent, {len(acknowledged)} acknowledged, {len(rows)} found; {dict(answers)}")
    check("acknowledged records that a search lacks", len(acknowledged - times.keys()), 0)
    check("records that it has twice", sum(n > 1 for n in times.values()), 0)
    check("records that differ from what was sent", [row for row in rows if sent[row[0]] != row[1]][:3], [])
    holders = collections.Counter()
    for name in members:
        holders.update({task for task, _ in commands_in(latchkey(lab, "audit", "cat", lab.dir / name / "audit")[1])})
    check("acknowledged records that fewer than two members hold", sum(holders[it] < 2 for it in acknowledged), 0)
    print(collections.Counter(it.suffix for it in lab.dir.glob("west-*/audit/**/audit-*")))


def verify(lab):
    status, said, errors = latchkey(lab, "audit", "verify", "--lab", lab.dir)
    print(said[-1500:], errors[-500:])
    return status


def check_the_proof(lab, names):
    check("verify, of sound files", verify(lab), 0)
    for name in names:
        os.kill(pid(lab, name), 15) if "server" in name else None
    time.sleep(5)
    lab.do("kill", *names)
    check("verify, after a stop", verify(lab), 0)
    packed = max(lab.dir.glob("west-*/audit/**/*.columns"), key=lambda it: it.stat().st_size)
    content = bytearray(packed.read_bytes())
    content[len(content) // 2] ^= 1
    packed.write_bytes(content)
    check("verify, with one bit of one copy changed", verify(lab), 1)


def scenario(lab):
    west, draw, over = lab.regions[0], random.Random(SEED), threading.Event()
    servers, members = [it["id"] for it in west["servers"]], [it["id"] for it in west["stores"]]
    senders = [threading.Thread(target=send_records, args=(lab, n + 1, west["servers"][n % 2], over)) for n in range(4)]
    try:
        give_small_disks(lab, servers + members)
        until_well(lab)
        for sender in senders:
            sender.start()
        time.sleep(15)
        faults = [(harm, draw.choice(kind)) for harm in (crash, destroy, hang, hang_and_destroy, fill) for kind in (servers, members)]
        draw.shuffle(faults)
        for harm, name in faults:
            print(harm.__name__, name, dict(answers), flush=True)
            harm(lab, name)
            until_well(lab)
            time.sleep(3)
        over.set()
        for sender in senders:
            sender.join()
        check_the_log(lab, members)
        check_the_proof(lab, servers + members)
    finally:
        over.set()
        if keep := os.environ.get("KEEP"):
            shutil.copytree(lab.dir, keep, ignore_dangling_symlinks=True)
        lab.do("down", check=False)
        for name in servers + members:
            subprocess.run(["umount", "--lazy", lab.dir / name / "audit"])


if "IN_OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], {**os.environ, "IN_OWN_MOUNTS": "yes"})
run(scenario, "--servers", "2,1,1")
