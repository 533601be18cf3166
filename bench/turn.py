"""One step for each call: a storm, an import, and then their reports in pieces."""
import json, os, re, subprocess, sys, time, collections
from pathlib import Path
D = Path("/tmp/turn"); D.mkdir(exist_ok=True)
def steal(): return int(open("/proc/stat").readline().split()[8]) / 100
def sh(c, t):
    s, b = steal(), time.time()
    o = subprocess.run(f"timeout -k 3 {t} {c}", shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    return o, f"took {time.time()-b:.0f} withheld {steal()-s:.0f}\n"
def storm(seed, servers=300, scale=1, full=False):
    w = json.load(open("bench/crowd-storm.json")); d = D / f"s{seed}"
    if not full:
        w["fleet"]["standing_marks"] = int(200000 * scale); w["sessions_per_s"] *= scale
        w |= {"duration_s": 100, "warmup_s": 15, "faults": [{"at_s":18,"do":"mark_flood","region":1,"count":1000},{"at_s":22,"do":"cut_region","region":0,"for_s":63},{"at_s":30,"do":"restart_storm","region":0,"delete_share":0.33,"replay_share":0.33}]}
    json.dump(w, open(D / "w.json", "w"))
    o, t = sh(f"python3 bench/storm.py run {d} {D}/w.json --servers {servers},2,2 --wan-rtt 80ms --seed {seed}", int(os.environ.get("LIMIT", 800)))
    out = t
    try:
        r = json.load(open(d / "report.json"))
        out += f"{r['verdict']} { {k:v for k,v in r['violations'].items() if v} }\n"
        out += str({k: v for k, v in r.items() if "wrong" in k or "deny" in k}) + "\n"
        out += "".join(f"{i['cases']} {i['check']}: {i['what'][:100]}\n" for i in r["symptoms"])
        for i in r["symptoms"]:
            if i["check"] in ("wrong_permit", "P9", "P8"):
                out += f"* {i['check']} {i['what'][:50]}\n"
                if "YES" in i["what"] or "half" in i["what"]:
                    out += json.dumps(i["examples"][:3])[:3000] + "\n"
                else:
                    out += "".join(e[0][:110] + "\n" for e in i["examples"][:2])
        out += "".join(re.sub(" +", " ", l) + "\n" for l in o.splitlines() if re.match(r"  (to deny|from |gap )", l))
    except Exception as e:
        out += repr(e) + o[-900:]
    c = collections.Counter()
    for f in d.glob("lab/logs/*.log"):
        for l in f.read_text(errors="replace").splitlines():
            if m := re.search(r"no lease.*refuses\. (.{18})|(leads in term)|(loop has been stuck)|(starved of CPU)|(clos.. its .{12})|(OutOfMem)", l):
                c[l[14:18], f.name[:7], next(filter(None, m.groups()))] += 1
            if "has started" in l and "west-server" in f.name: c[l[14:18], "", "up"] += 1
    out += "; ".join(f"{' '.join(k)} {v}" for k, v in sorted(c.items()) if v > 2 or "west-st" in k) + "\n"
    curve = opens(d)
    rows = re.sub(" +", " ", sh(f"python3 bench/storm.py show {d}", 30)[0]).splitlines()
    subprocess.run(f"./latchkey lab down --dir {d}/lab; rm -rf {d}", shell=True, capture_output=True)
    rows = [re.sub(r"(\.\d)\d", r"\1", r) for r in rows]
    table = [r for r in rows if re.match(r" \d+ \d+ ", r)]
    opened = [int(r.split()[1]) for r in table]
    kill = next((i for i in range(1, len(table)) if opened[i] < opened[i - 1] - 50), 1)
    return out + curve + "\n".join([*rows[1:2], *table[kill - 1 : kill + 27 : 2], *[r for r in rows[2:] if r not in table][:9]]) + "\n"
def opens(d):
    try:
        c = [(s["at"], sum(p["open"] for p in s["processes"].values())) for s in map(json.loads, open(d / "samples.jsonl"))]
        k = next(i for i in range(1, len(c)) if c[i][1] < c[i - 1][1] - 50)
        return "open " + " ".join(f"{t - c[k - 1][0]:.0f}:{n}" for t, n in c[k:] [:120:2] if t - c[k - 1][0] < 125) + "\n"
    except Exception as e:
        return repr(e) + "\n"
def crowd(args):
    o, t = sh("python3 bench/crowd.py " + args + " 2>&1 | tail -n 45 | cut -c1-110 | tr -s ' '", 190); return t + o[-1500:]
def idle():
    o, t = sh("python3 bench/idle.py 2>&1 | cut -c1-420 | tail -n 12", 560); return t + o
def bulk(args):
    o, t = sh("python3 bench/bulk.py " + args, 560); return t + o[-1900:]
n = len(list(D.glob("n*"))); (D / f"n{n}").touch(); steps = sys.argv[1:]
rest = D / "rest"; text = rest.read_text() if rest.exists() else ""
if n < len(steps): 
    try: text += f"## {steps[n]}\n" + eval(steps[n])
    except Exception as e: text += repr(e)
print(text[:1950]); rest.write_text(text[1950:])
