import sys, re, json, time, argparse, subprocess
from pathlib import Path
sys.path[:0] = ["bench", "faults"]
import crowd, blackbox
o = argparse.Namespace(servers=60, shards=1, checkout=crowd.ROOT, seconds=20, threads=5, rest=0)
def steal(): return int(open("/proc/stat").readline().split()[8])/100
with blackbox.Lab("--brief", "--servers", "60,1,1") as lab:
    c = crowd.Crowd(lab.dir, o)
    usual, crowded = (re.findall(r"^-.*", Path(f"src/main/resources/jvm/{r}.options").read_text(), re.M) for r in ("command", "crowded"))
    for shards in (1, 15):
        if shards > 1: c.lab("grow", "west", "--shards", "15")
        f = lab.dir / "control/plan.json"; plan = json.loads(f.read_text())
        for l in (plan["processes"][it] for it in c.servers):
            w = [x for x in l["command"] if x not in usual + crowded]; at = w.index("-cp"); l["command"] = w[:at] + crowded + w[at:]
        f.write_text(json.dumps(plan))
        c.lab("kill", *c.servers); c.lab("start", *c.servers); c.await_servers(); time.sleep(120)
        b = steal(); each = c.window(*[[it] for it in c.servers])
        print(shards, "shards:", sorted(round(u.cpu_ns.total()/2e7, 1) for u in each), "withheld", steal() - b)
        u = sorted(each, key=lambda u: u.cpu_ns.total())[3]
        print("  a cheap one", [(n, round(v/2e7, 2)) for n, v in u.cpu_ns.most_common(5)], u.wake_ups.total()/20)
        u = max(each, key=lambda u: u.cpu_ns.total())
        print("  dearest", [(n, round(v/2e7, 2)) for n, v in u.cpu_ns.most_common(5)], u.wake_ups.total()/20, flush=True)
