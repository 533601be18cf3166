#!/usr/bin/env python3
"""bench/peers.py, with both systems running and the load taking turns. Run it from a built checkout."""
import contextlib, json, os, subprocess, sys, tempfile, time
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / 'bench'))
import peers
mine = sorted(os.sched_getaffinity(0)); os.sched_setaffinity(0, mine[3:]); cpus = ','.join(map(str, mine[:3]))
stolen = lambda: int(Path('/proc/stat').read_text().split()[8]) / 100
with contextlib.ExitStack() as stack:
    folders = {it: Path(stack.enter_context(tempfile.TemporaryDirectory())) for it in ('vault', 'latchkey')}
    load = folders['vault'] / 'load'
    go = subprocess.Popen(['go', 'build', '-o', load, peers.HERE / 'peerload.go'])
    for name, folder in folders.items():
        (folder / 'target.json').write_text(json.dumps(peers.SYSTEMS[name](folder, cpus, stack) | {'system': name}))
    go.wait()
    for warm in (30, 3, 3):
        for name, folder in folders.items():
            s, t = stolen(), time.time()
            out = subprocess.run([load, '-clients=512', f'-warmup={warm if name == "latchkey" else 3}s', '-time=5s', folder / 'target.json'], capture_output=True, text=True)
            print(name, (out.stdout + out.stderr).strip()[:230], 'st%.1f' % ((stolen() - s) / (time.time() - t)), flush=True); time.sleep(2)
