#!/usr/bin/env python3
"""In one lab: the peak, perhaps sign-ins and failures of the leader, and then logins alone."""
import contextlib, io, os, re, subprocess, sys, tempfile, traceback
from pathlib import Path
sys.path.insert(0, str(Path(os.environ["BENCH"])))
import failover, peak
checkout, steps = sys.argv[1], sys.argv[2].split(",")
k = float(os.environ.get("SCALE", 1))
sys.argv = ["peak", "--checkout", checkout, "--no-rest", "--warmup=16", "--seconds=8", "--load=-E", f"--rate={3000 * k}", f"--devices={int(45000 * k)}"]
a = peak.arguments()
def run(title):
    text = io.StringIO()
    with contextlib.redirect_stdout(text): f = peak.measure_latchkey(a, lab)
    rows = text.getvalue().splitlines()
    print(title, f"right={f['right']} steal={f['stolen']} n={f['logins_per_s']} gb={f['gb']}", *[f"{n} {f.get(n + ' p50')}/{f.get(n + ' p99')}" for n in ("mint", "redeem", "auth_cached")], *[r for r in rows if r.startswith("wrong") and not f["right"]])
    print("  ", re.sub(r"(server|stores) in the kernel [0-9.]+,? ?", "", rows[1]).replace("server/", "s/").replace("stores/", "m/"), flush=True)
with tempfile.TemporaryDirectory() as folder:
    a.dir = Path(folder)
    subprocess.run(["cc", "-O2", "-pthread", "-o", f"{a.dir}/peakload", f"{peak.BENCH}/peakload.c", "-lssl", "-lcrypto", "-lm"], check=True)
    a.sign_ins = 117 * k if "signins" in steps else 0
    with peak.running_lab(a) as lab:
        peak.write_input(a.dir, lab, a.mix)
        a.sign_ins = 0
        for step in steps:
            try:
                if step == "peak": run("peak")
                a.first_rate = 0
                if step == "signins":
                    a.sign_ins, a.warmup = 117 * k, 6; run("signins"); a.sign_ins = 0
                if step in failover.FAULTS:
                    a.load = "-E -P"; failover.BEFORE_S = 9; failover.trial(a, lab["regions"][0], step, 3000 * k)
                if step == "alone":
                    a.load, a.rate, a.warmup, a.seconds = "-E -s redeem -m256", 36000 * k, 4, 3; run("alone")
            except Exception: print(step, traceback.format_exc()[-400:])
