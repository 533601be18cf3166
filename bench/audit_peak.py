#!/usr/bin/env python3
"""An experiment: peak.py, with the CPU for each record and the files that wait to be packed."""
import contextlib, io, json, re, shutil, sys, threading, time
from pathlib import Path
import peak

lab = Path("/tmp/audit-peak-lab")
shutil.rmtree(lab, ignore_errors=True)
sys.argv += ["--dir", str(lab), "--no-rest"]
taken, backlog, plain = [], [], peak.seconds_used

def last_seq():
    for _ in range(50):
        with contextlib.suppress(OSError, IndexError):
            with open(lab / "west-server-0/audit/audit.jsonl", "rb") as file:
                file.seek(-3000, 2)
                return int(re.findall(rb'"seq":"(\d+)"', file.read())[-1])
        time.sleep(0.002)
    return 0

def watch():
    while len(taken) < 2:
        folders = [lab / f"west-store-0-{n}/audit/copies" for n in range(3)]
        backlog.append("/".join(str(max(len(list(it.glob(kind))) for it in folders)) for kind in ("*.zst", "*.columns")))
        time.sleep(10)

def noting(roles):
    used = plain(roles)
    if "server" in roles:
        taken.append((time.monotonic(), last_seq(), dict(used)))
        if len(taken) == 1:
            threading.Thread(target=watch, daemon=True).start()
    return used

peak.seconds_used = noting
out = io.StringIO()
try:
    with contextlib.redirect_stdout(out):
        peak.main()
finally:
    lines = out.getvalue().splitlines()
    print(*[it[:110] for it in lines if it.startswith(("requests", "wrong"))][:5], sep="\n")
    (t0, s0, before), (t1, s1, after) = taken[:2]
    cores = {k: round((v - before.get(k, 0)) / (t1 - t0), 3) for k, v in after.items()}
    print("records/s", round((s1 - s0) / (t1 - t0)), "lines/columns", *backlog)
    print({k.replace("server/", "s/").replace("stores/", "m/"): v for k, v in cores.items() if v >= 0.005 and re.search("audit|tacacs", k)})
    for name, f in json.loads(lines[-1]).items():
        print(name, {k: v for k, v in f.items() if k in ("right", "cores", "stolen", "us_per_request", "logins_per_s") or re.match("(acct_cmd|auth_cached) p", k)})
