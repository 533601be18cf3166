#!/usr/bin/env python3
"""bench/peers.py, with all three systems running on CPUs of their own, and the load taking turns."""
import contextlib, json, os, subprocess, sys, tempfile, time
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / 'bench'))
import peers
mine = sorted(os.sched_getaffinity(0)); big = len(mine) > 16; os.sched_setaffinity(0, mine[12 * big:])
stolen = lambda: int(Path('/proc/stat').read_text().split()[8]) / 100
with contextlib.ExitStack() as stack:
    folders = {it: Path(stack.enter_context(tempfile.TemporaryDirectory())) for it in ('vault', 'etcd', 'latchkey')}
    load = folders['vault'] / 'load'
    go = subprocess.Popen(['go', 'build', '-o', load, peers.HERE / 'peerload.go'])
    for n, (name, folder) in enumerate(folders.items()):
        cpus = ','.join(map(str, mine[4 * n * big:][:3]))
        (folder / 'target.json').write_text(json.dumps(peers.SYSTEMS[name](folder, cpus, stack) | {'system': name}))
    go.wait()
    def start(name, how, warm, secs): return subprocess.Popen([load, how, f'-warmup={warm}s', f'-time={secs}s', folders[name] / 'target.json'], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for it in [start(name, '-clients=512', 24 if big else 1, 1) for name in folders]: it.communicate()
    for how, warm, secs in [('-clients=512', 2, 4)] * (3 if big else 1) + [('-rate=300', 1, 2)] * (3 if big else 1):
        for name in folders:
            s, t = stolen(), time.time(); out = start(name, how, warm, secs).communicate()[0]
            print(name[0], out.strip().replace('"', '')[:200], 'st%.1f' % ((stolen() - s) / (time.time() - t)), flush=True)
