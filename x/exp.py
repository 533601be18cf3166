#!/usr/bin/env python3
"""One run of the peak, in which ways of scheduling the login threads take turns."""
import argparse, collections, ctypes, json, os, re, struct, subprocess, sys, tempfile, time
from pathlib import Path
sys.path.insert(0, os.environ.get("BENCH", str(Path(__file__).resolve().parent)))
import peak
p = argparse.ArgumentParser(); add = p.add_argument
add("--checkout", type=lambda t: Path(t).resolve(), default=peak.BENCH.parent)
add("--modes", default="plain"); add("--rate", type=float, default=3000); add("--warmup", type=int, default=16)
add("--seconds", type=int, default=12); add("--load", default=""); add("--prof", default=""); add("--devices", type=int, default=45000)
add("--mix", default="carrier"); add("--out", default="/tmp"); add("--first", type=float, default=600); add("--event", default="cpu")
a = p.parse_args(); a.sign_ins = 0
libc = ctypes.CDLL(None)
HOT = re.compile(r"^(loop|raft-\d|raft-log|api-\d|requests)")
def tasks(pid):
    for t in Path(f"/proc/{pid}/task").iterdir():
        try: yield int(t.name), (t / "comm").read_text().strip()
        except OSError: pass
def slice_of(tid, ns): libc.syscall(314, tid, struct.pack("=IIQiIQQQ", 48, 0, 8, 0, 0, ns, 0, 0), 0)
def stats(pids):
    out = collections.defaultdict(lambda: [0, 0, 0])
    for role, pid in pids.items():
        for tid, name in tasks(pid):
            try: v = Path(f"/proc/{pid}/task/{tid}/schedstat").read_text().split()
            except OSError: continue
            row = out[role + "/" + re.sub(r"[-#]?[0-9]+|-$", "", name)]
            for i in range(3): row[i] += int(v[i])
    return out
def steal(): return int(Path("/proc/stat").read_text().split()[8]) / 100
os.environ["LATCHKEY_JAVA_OPTIONS"] = os.environ.get("LATCHKEY_JAVA_OPTIONS", "") + " -Xlog:safepoint:file=/tmp/gc.%p:timenanos"
with tempfile.TemporaryDirectory() as folder:
    a.dir = Path(folder)
    subprocess.run(["cc", "-O2", "-pthread", "-o", f"{a.dir}/peakload", f"{peak.BENCH}/peakload.c", "-lssl", "-lcrypto", "-lm"], check=True)
    with peak.running_lab(a) as lab:
        peak.write_input(a.dir, lab, a.mix)
        region = lab["regions"][0]; server = region["servers"][0]
        pid = lambda id: json.loads((a.dir / f"control/{id}.pid.json").read_text())["number"]
        C = peak.CPUS
        cmd = peak.pinned(C.load, a.dir / "peakload", "-i", a.dir / "load", "-p", peak.port_of(server["tacacs"]), "-a", peak.port_of(server["api"]))
        cmd += (["-S", "-t2", "-m64"] if C.load == C.server else [f"-t{len(C.load)}"]) + ["-P"] + a.load.split()
        peak.start_load([*cmd, f"-r{a.first}", "-w1", "-d5"]).communicate()
        ids = [it["id"] for it in region["stores"]]
        lead = max((int(t), m) for m in ids for t in re.findall(r"leads in term (\d+)", (a.dir / f"logs/{m}.log").read_text()))[1]
        ids.remove(lead)
        pids = {"S": pid(server["id"]), "L": pid(lead), "F": pid(ids[0]), "G": pid(ids[1])}
        hot = [(r, t, n) for r, q in pids.items() for t, n in tasks(q) if HOT.match(n)]
        def enter(mode):
            Path("/tmp/latchkey-knobs").write_text(mode)
            for role, tid, name in hot: slice_of(tid, 0 if "plain" in mode or (role in "FG" and name.startswith("loop") and "all" not in mode) else 300_000 if "300" in mode else 100_000)
        def profile(what):
            for r in "SLF":
                opt = f"start,event={a.event},interval={'1ms' if a.event!='alloc' else '64k'},threads" if what == "start" else f"stop,collapsed,threads,file={a.out}/{r}.txt"
                subprocess.run([os.environ["JAVA_HOME"] + "/bin/jcmd", str(pids[r]), "JVMTI.agent_load", a.prof, f'"{opt}"'], stdout=subprocess.DEVNULL)
        modes = a.modes.split(",")
        with peak.start_load([*cmd, f"-r{a.rate}", f"-w{a.warmup}", f"-d{a.seconds}", f"-o{a.dir}/samples"]) as load:
            end = int(load.stdout.readline().split()[2]) / 1e9
            t0 = end - a.seconds; n = 0
            while time.monotonic() < t0 - 3:
                enter(modes[n % len(modes)]); n += 1; time.sleep(0.5)
            if a.prof: profile("start")
            time.sleep(max(0, t0 - time.monotonic()))
            spans = []; used = collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0, 0])); st = steal(); secs = collections.Counter()
            for n in range(2 * a.seconds - 1):
                mode = modes[n % len(modes)]; enter(mode); time.sleep(0.03); b = stats(pids); began = time.monotonic()
                time.sleep(max(0, t0 + (n + 1) / 2 - time.monotonic())); spans.append((began, time.monotonic(), mode)); secs[mode] += time.monotonic() - began
                for k, v in stats(pids).items():
                    for i in range(3): used[mode][k][i] += max(0, v[i] - b[k][i])
            st = (steal() - st) / a.seconds
            if a.prof: profile("stop")
            rows = load.stdout.read().splitlines()
        Path("/tmp/latchkey-knobs").write_text("dump"); time.sleep(0.3)
        samples = (a.dir / "samples").read_bytes()
        waits = collections.defaultdict(list)
        for due, us, kind, _ in peak.SAMPLE.iter_unpack(samples):
            n = int((due / 1e9 - t0) * 2)
            if kind in (0, 1, 3, 5) and 0 <= n < len(spans) and spans[n][0] <= due / 1e9 < spans[n][1]: waits[spans[n][2], kind].append(us)
        print(f"rc={load.returncode} steal={st:.2f} logins/s={peak.logins_per_s(a.dir / 'samples', int(end * 1e9), a.seconds)} gb={peak.memory_gb({'a': list(pids.values())}):.1f}", *[r[:90] for r in rows if r.startswith("wrong")][:2])
        for mode in modes:
            text = ""
            for kind, name in ((0, "mint"), (1, "redeem"), (3, "cmd"), (5, "rec")):
                w = sorted(waits[mode, kind])
                if w: text += f" {name} " + "/".join(f"{w[len(w) * q // 100] / 1000:.2f}" for q in (50, 90, 99))
            cores = lambda roles: sum(v[0] for k, v in used[mode].items() if k[0] in roles and "Compiler" not in k) / 1e9 / secs[mode]
            print(f"{mode}:{text} S {cores('S'):.2f} M {cores('LFG'):.2f}")
        for mode in modes[:1]:
            s = secs[mode]
            print(mode, "cores,wakes/s,us queued:", " ".join(f"{k} {v[0] / 1e9 / s:.2f},{v[2] / s:.0f},{v[1] / 1e3 / max(1, v[2]):.0f}" for k, v in sorted(used[mode].items()) if v[0] / 1e9 / s > 0.03))
        events = collections.defaultdict(list)
        for r, q in pids.items():
            for m in re.finditer(r'\[(\d+)ns\] Safepoint "(\w+)".*Total: (\d+) ns', Path(f"/tmp/gc.{q}").read_text()):
                if int(m[3]) > 1e6: events[r + ".gc"].append((int(m[1]) - int(m[3]), int(m[1])))
            if Path(f"/tmp/probe.{q}").exists():
                for line in Path(f"/tmp/probe.{q}").read_text().splitlines():
                    b, e, what = line.split(); events[r + "." + what].append((int(b), int(e)))
        mints = sorted((us, due) for due, us, kind, _ in peak.SAMPLE.iter_unpack(samples) if kind == 0 and due > t0 * 1e9)
        groups = (mints[len(mints) * 99 // 100:][::3], mints[len(mints) * 90 // 100:len(mints) * 99 // 100][::20], mints[:len(mints) // 2][::100])
        out = []
        for k, ev in sorted(events.items()):
            ev = [x for x in ev if x[1] > t0 * 1e9 and x[0] < end * 1e9]
            share = [round(100 * sum(any(b < due + us * 1000 and e > due for b, e in ev) for us, due in g) / len(g)) for g in groups]
            if ev and (share[0] > 2 or "gc" in k): out.append(f"{k} {len(ev)}x{sum(e - b for b, e in ev) / len(ev) / 1e6:.1f}ms " + "/".join(map(str, share)))
        print("met by top1/top10/fast %:", ", ".join(out))
