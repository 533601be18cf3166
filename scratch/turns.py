#!/usr/bin/env python3
"""turns.py CHECKOUT MIX 'rate:warm:secs:load options[:knobs/knobs/...]' ...
Designs take turns of half a second within one run. Prints CPU by thread and waits for each."""
import sys, os, json, re, subprocess, argparse, tempfile, time, collections, bisect
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / 'bench'))
import peak, failover
def knobs(k): Path('/tmp/login-knobs.n').write_text(k); os.replace('/tmp/login-knobs.n', '/tmp/login-knobs')
knobs('')
tmp = tempfile.TemporaryDirectory(); d = Path(tmp.name)
a = argparse.Namespace(checkout=Path(sys.argv[1]).resolve(), dir=d, sign_ins=0, seconds=0, devices=45000, mix=sys.argv[2])
subprocess.run(["cc","-O2","-pthread","-o",f"{d}/peakload",f"{peak.BENCH}/peakload.c","-lssl","-lcrypto","-lm"],check=True)
def tasks(roles):
    out = []
    for r, p in roles.items():
        for t in Path(f'/proc/{p}/task').iterdir():
            try: out.append((r, re.sub(r'[-#]?\d+| CompilerThre', '', (t/'comm').read_text().strip()), os.open(t/'schedstat', os.O_RDONLY)))
            except OSError: pass
    return out
def read(ts):
    c = collections.Counter()
    for r, f, fd in ts:
        try: run, wait, n = map(int, os.pread(fd, 99, 0).split())
        except OSError: continue
        c[r, f] += run / 1e9
        if f == 'loop': c[r, 'queued'] += wait / 1e9
    c['st', ''] = int(Path('/proc/stat').read_text().split()[8]) / 100
    return c
with peak.running_lab(a) as lab:
    peak.write_input(d, lab, a.mix)
    r = lab['regions'][0]; ms = [it['id'] for it in r['stores']]; sv = r['servers'][0]
    pid = lambda i: json.loads((d/f'control/{i}.pid.json').read_text())['number']
    for spec in sys.argv[3:]:
        rate, w, s, opts, *ks = spec.split(':'); ks = ks[0].split('/') if ks else ['']; w, s = float(w), float(s)
        L = failover.newest_leader(a, ms)[1]; F = [m for m in ms if m != L]
        roles = {'S': pid(sv['id']), 'L': pid(L), 'F': pid(F[0]), 'G': pid(F[1])}
        cmd = peak.pinned(peak.CPUS.load, d/'peakload', '-i', d/'load', '-p', peak.port_of(sv['tacacs']), '-a', peak.port_of(sv['api']))
        cmd += (['-S','-t2','-m64'] if peak.CPUS.load == peak.CPUS.server else [f'-t{len(peak.CPUS.load)}']) + ['-P']*(a.mix != 'ios') + opts.split()
        with peak.start_load(cmd + [f'-r{rate}', f'-w{w}', f'-d{s}', f'-o{d}/samples']) as load:
            t0 = int(load.stdout.readline().split()[1]) / 1e9
            n = 0
            while time.monotonic() < t0 - .3: knobs(ks[n % len(ks)]); n += 1; time.sleep(.25)
            ts = tasks(roles); used = collections.defaultdict(collections.Counter); spans = []
            while time.monotonic() < t0 + s - .55:
                k = ks[len(spans) % len(ks)]; knobs(k); time.sleep(.04)
                b, x = time.monotonic(), read(ts); time.sleep(.46); e, y = time.monotonic(), read(ts)
                used[k].update(y - x); used[k]['t', ''] += e - b; spans.append((b, e, k))
            out = load.stdout.read()
            for _, _, fd in ts: os.close(fd)
        if s < 2: continue
        waits = collections.defaultdict(list); starts = [it[0] for it in spans]
        for due, us, kind, _ in peak.SAMPLE.iter_unpack((d/'samples').read_bytes()):
            if kind < 2:
                at = due / 1e9 + us / 1e6; i = bisect.bisect(starts, at) - 1
                if i >= 0 and at < spans[i][1]: waits[spans[i][2], kind].append(us / 1000)
        tail = [l for l in out.splitlines() if l.startswith('wrong')]
        print('#', spec.split(':')[0], opts, re.sub(r'[a-z_]{3,} ', lambda m: m[0][0], tail[-1]) if tail else out[-200:])
        if load.returncode: print('  '.join(l[:110] for l in out.splitlines() if not re.match(r'\w+ +\d+/s|wrong \d|requests|second', l))[:230])
        for k in ks:
            u = used[k]; t = u['t', '']; g = lambda rs, *fs: sum(v for (r, f), v in u.items() if r in rs and (f in fs or (not fs and f not in ('queued', 'C')))) / t
            q = lambda kind: (lambda v: '%.1f/%.0f' % (v[len(v)//2], v[len(v)*99//100]) if v else '-')(sorted(waits[k, kind]))
            print(f"{k or '-'} {len(waits[k,1])/t:.0f}/s m{q(0)} r{q(1)} M{g('LFG'):.2f} L{g('L','loop'):.2f}q{g('L','queued'):.2f} F{g('FG','loop'):.2f} raft{g('LFG','raft','raft-log','raft-apply'):.2f} S{g('S'):.1f} lp{g('S','loop'):.2f}q{g('S','queued'):.2f} api{g('S','api'):.1f} dev{g('S','tacacs'):.1f} jit{g('SLFG','C'):.1f} st{u['st','']/t:.1f}", flush=True)
