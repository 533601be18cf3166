#!/usr/bin/env python3
"""An experiment: runs peak.py with the next of the variants, and splits a batch's time by hop."""
import collections, json, os, pathlib, shutil, subprocess, sys, threading, time
count = pathlib.Path("/dev/shm/hops-count" + str(os.getuid()))
n = int(count.read_text()) if count.exists() else 0
count.write_text(str(n + 1))
variants = sys.argv[1].split(",")
variant = variants[n % len(variants)]
hops = pathlib.Path("/dev/shm/hops")
shutil.rmtree(hops, ignore_errors=True); hops.mkdir()
disk = []
def watch():
    while True:
        disk.append((time.monotonic(), [int(x) for x in open("/sys/block/vda/stat").read().split()])); time.sleep(0.5)
threading.Thread(target=watch, daemon=True).start()
lab = "/tmp/hops-lab"
shutil.rmtree(lab, ignore_errors=True)
env = dict(os.environ, HOPS=str(hops), VARIANT=variant)
if "M" in variant: env["TMPDIR"] = "/dev/shm"
out = subprocess.run([sys.executable, "bench/peak.py", "--only=latchkey", "--no-rest", "--dir", lab, *sys.argv[2:]], env=env, capture_output=True, text=True)
rows = [l.split() for f in hops.iterdir() for l in f.read_text().splitlines()]
rows = [(r[0], int(r[1]), int(r[2])) for r in rows if len(r) == 3]
if not rows: sys.exit(out.stdout[-900:] + out.stderr[-900:])
end = sorted(t for h, t, _ in rows if h == "toDevice")[-200] - 500_000
by = collections.defaultdict(list)
for h, t, us in rows:
    if end - 12e6 < t < end: by[h].append((us, t))
print("VARIANT", variant, "hop n p50 p90 p99 max")
for h, v in sorted(by.items()):
    v.sort(); print(h, len(v), *(v[int(len(v) * q)][0] for q in (.5, .9, .99)), end="; ")
import struct
if "S" in variant:
    waits = collections.defaultdict(list)
    for due, us, kind, _ in struct.iter_unpack("=qiii", open(lab + "/samples", "rb").read()):
        if due % 400_000_000 > 30_000_000: waits[kind, due // 400_000_000 % 5].append(us)
    for slot, name in enumerate(["main", "nolane", "old", "two", "journal"]):
        q = lambda v, *at: [sorted(v)[int(len(v) * x)] for x in at]
        hop = lambda h: [us for us, t in by[h] if t // 400_000 % 5 == slot]
        print("\n", name, "rec", *q(waits[5, slot], .5, .9, .99), "redeem", *q(waits[1, slot], .5), "n", len(hop("batch")), *[f"{h} {q(hop(h), .5)[0]}" for h in ("batch", "member", "inMember", "own")], end="")
shutil.rmtree(lab)
w = [d for t, d in disk if end / 1e6 - 12 < t < end / 1e6]
d = [(b - a) / (len(w) - 1) * 2 for a, b in zip(w[0], w[-1])]
print(f"\ndisk/s writes {d[4]:.0f} MB {d[6]/2048:.0f} ms {d[7]:.0f} busy {d[9]:.0f} discards {d[11]:.0f} ms {d[14]:.0f} flushes {d[15]:.0f} ms {d[16]:.0f}")
lines = out.stdout.splitlines()
print(*[s.replace("server/", "s/").replace("stores/", "m/") for s in lines[1].split(", ") if "audit" in s])
f = json.loads(lines[-1])["latchkey"]
print({k: v for k, v in f.items() if k in ("right", "cores", "stolen") or k.split()[0] in ("acct_cmd", "mint", "redeem", "auth_cached") and "max" not in k})
