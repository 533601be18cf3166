#!/usr/bin/env python3
"""An experiment: splits the time of a search of an almost empty log, over regions 80 ms apart."""
import json, subprocess, time
import logins

folder = "/tmp/audit-search-lab"
def run(*words):
    subprocess.run(["./latchkey", *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
def times(work):
    for _ in range(4):
        began = time.monotonic(); work(); yield round(time.monotonic() - began, 2); time.sleep(0.5)

run("lab", "up", "--dir", folder, "--servers", "1", "--wan-rtt", "80ms")
try:
    time.sleep(5)
    lab = json.load(open(folder + "/lab.json"))
    api = logins.Api(lab, lab["regions"][0]["servers"][0])
    admin = api.sign_in(lab["admin_key"])
    print("api", *times(lambda: api.fetch("/v1/audit?user=nobody", None, admin)))
    print("command", *times(lambda: run("audit", "--lab", folder, "--user", "nobody")))
finally:
    run("lab", "down", "--dir", folder)
