#!/usr/bin/env python3
"""An experiment: a cold step, and then ways to schedule the device threads, in turn under one run of the peak."""
import argparse, collections, ctypes, glob, json, os, struct, subprocess, sys, tempfile, time
from pathlib import Path
import peak

threads, cycles, names = sys.argv[1], int(sys.argv[2]), sys.argv[3].split(",")
SLOT, WARM, rate = 1.5, 10, float(os.environ.get("RATE", 3000))
libc = ctypes.CDLL(None, use_errno=True)


def apply(name, tasks):
    """n: nap, x: exact accepts, f: SCHED_FIFO, b: brief slices, p: pinned."""
    Path("/tmp/latchkey-nap").write_text(str(100 * ("n" in name) + ("x" in name)))
    for i, t in enumerate(tasks):
        fifo = "f" in name
        attr = struct.pack("IIQiIQQQ", 48, fifo, 0, 0, fifo, 100_000 * ("b" in name), 0, 0)
        assert libc.syscall(314, t, attr, 0) == 0, ctypes.get_errno()
        os.sched_setaffinity(t, [peak.CPUS.server[i % len(peak.CPUS.server)]] if "p" in name else peak.CPUS.server)


with tempfile.TemporaryDirectory() as folder:
    a = argparse.Namespace(checkout=Path(".").resolve(), dir=Path(folder), sign_ins=0, seconds=0, devices=int(rate * 15), mix="carrier")
    subprocess.run(["cc", "-O2", "-pthread", "-o", f"{a.dir}/peakload", f"{peak.BENCH}/peakload.c", "-lssl", "-lcrypto", "-lm"], check=True)
    os.environ["LATCHKEY_JAVA_OPTIONS"] = os.environ.get("LATCHKEY_JAVA_OPTIONS", "") + f" -Dlatchkey.threads={threads}"
    with peak.running_lab(a) as lab:
        peak.write_input(a.dir, lab, "carrier")
        server = lab["regions"][0]["servers"][0]
        pid = json.loads((a.dir / "control/west-server-0.pid.json").read_text())["number"]
        tasks = [int(t.split("/")[-1]) for t in glob.glob(f"/proc/{pid}/task/*") if "tacacs" in open(t + "/comm").read()]
        def used():
            rows = [open(f"/proc/{pid}/task/{t}/schedstat").read().split() for t in tasks]
            return sum(int(r[0]) for r in rows), sum(int(r[1]) for r in rows)
        apply(names[0], tasks)
        time.sleep(3)
        n = cycles * len(names)
        c = peak.pinned(peak.CPUS.load, a.dir / "peakload", "-i", a.dir / "load", "-p", peak.port_of(server["tacacs"]), "-a", peak.port_of(server["api"]), f"-t{len(peak.CPUS.load)}", "-P", "-T", "-E")
        load = peak.start_load([*c, f"-r{rate}", f"-w{2 * WARM}", f"-d{n * SLOT}", f"-o{a.dir}/samples"])
        start = int(load.stdout.readline().split()[1])
        cpu, steal = [], lambda: int(open("/proc/stat").read().split()[8]) / 100
        for i in range(n):
            time.sleep(max(0, (start / 1e9 + i * SLOT) - time.monotonic()))
            if i == 0: s0, before = steal(), peak.seconds_used({"s": [pid]})
            apply(names[i % len(names)], tasks)
            time.sleep(.2); u, t = used(), time.monotonic(); time.sleep(SLOT - .3); v, t = used(), time.monotonic() - t
            cpu.append([(y - x) / 1e9 / t for x, y in zip(u, v)])
        after = peak.seconds_used({"s": [pid]})
        out = load.stdout.read()
    print("threads", threads, "steal", round((steal() - s0) / n / SLOT, 1), {k: round((v - before[k]) / n / SLOT, 2) for k, v in after.items() if v - before[k] > n * SLOT * .08})
    print(*[l[:110] for l in out.splitlines() if l.startswith(("seconds", "wrong", "requests"))], sep="\n")
    waits = collections.defaultdict(list)
    for due, us, kind, _ in peak.SAMPLE.iter_unpack((a.dir / "samples").read_bytes()):
        if kind in (1, 3, 5) and due >= start and (due - start) % (SLOT * 1e9) > 2e8: waits[int((due - start) // (SLOT * 1e9)), kind].append(us)
    for k, name in enumerate(names):
        slots = range(k, n, len(names))
        q = lambda kind, p: " ".join(f"{sorted(waits[i, kind])[int(len(waits[i, kind]) * p)] / 1000:.2f}" for i in slots)
        print(name, "cores", " ".join(f"{cpu[i][0]:.2f}" for i in slots), "wait", f"{cpu[k][1]:.2f}", "|p50", q(3, .5), "|p99", q(3, .99), "|login", q(1, .5), q(1, .99))
