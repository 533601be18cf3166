#!/usr/bin/env python3
"""rows.py NEW OLD: both labs run, and the load takes turns. Each part's lines go to a file in OUT."""
import argparse, contextlib, io, json, os, re, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / 'bench'))
import failover, peak, sign_ins
F = float(os.environ.get('SCALE', 1)); OUT = Path(os.environ['OUT']); T0 = time.time()
def say(part, *words):
    with open(OUT / part, 'a') as f: print(*words, file=f)
def args_for(checkout, stack, people):
    d = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    subprocess.run(['cc', '-O2', '-pthread', '-o', f'{d}/peakload', f'{peak.BENCH}/peakload.c', '-lssl', '-lcrypto', '-lm'], check=True)
    return argparse.Namespace(checkout=Path(checkout).resolve(), dir=d, sign_ins=people, seconds=1, devices=int(45000 * F), mix='ios', no_rest=True, first_rate=0, radius=False)
def up(a, stack):
    lab = stack.enter_context(peak.running_lab(a)); peak.write_input(a.dir, lab, 'ios'); return lab
def run(a, lab, rate, warm, secs, load, meanwhile=time.sleep):
    a.rate, a.warmup, a.seconds, a.load = rate * F, warm, secs, load
    r = lab['regions'][0]; sv = r['servers'][0]
    pids = lambda kind: [json.loads((a.dir / f"control/{it['id']}.pid.json").read_text())['number'] for it in r[kind]]
    text = io.StringIO()
    try:
        with contextlib.redirect_stdout(text):
            f = peak.measure(a, '', {'server': pids('servers'), 'stores': pids('stores')}, '-p', peak.port_of(sv['tacacs']), '-a', peak.port_of(sv['api']), meanwhile=meanwhile)
    except Exception as e: return 'BROKE ' + repr(e)[:100]
    t = text.getvalue(); g = lambda name: (re.findall(name + r' ([0-9.]+)', t) or ['0'])[0]
    w = lambda k: '%.1f/%.0f' % (f.get(k + ' p50', 0), f.get(k + ' p99', 0))
    return f"{f['logins_per_s']}/s m{w('mint')} r{w('redeem')} c{f.get('auth_cached p99', 0):.1f} M{g('stores')} jit{g('stores/C CompilerThre')} S{g('server')} st{f['stolen']:.1f} " + '/'.join(re.findall(r'wrong (\d+) unanswered (\d+) late (\d+)', t)[0])
with contextlib.ExitStack() as stack, contextlib.ExitStack() as older:
    new, old = args_for(sys.argv[1], stack, int(7020 * F)), args_for(sys.argv[2], older, 0)
    labs = [('new', new, up(new, stack)), ('old', old, up(old, older))]
    say('0', 'up after %d s' % (time.time() - T0))
    for name, a, lab in labs: run(a, lab, 800, 5, 1, '-E'); run(a, lab, 3000, 12, 1, '-E')
    for _ in range(3):
        for name, a, lab in labs: say('0', name, run(a, lab, 3000, 8, 5, '-E'))
    for name, a, lab in labs: run(a, lab, 12000, 4, 1, '-s redeem')
    for _ in range(3):
        for name, a, lab in labs: say('1', name, run(a, lab, 32000, 2, 3, '-s redeem'))
    older.close()
    _, a, lab = labs[0]; took = []
    def one(who):
        t = time.monotonic()
        try: sign_ins.sign_in(lab, who); took.append(time.monotonic() - t)
        except BaseException as e: say('3', 'refused', repr(e)[:80])
    def crowd(secs):
        start = time.monotonic()
        with ThreadPoolExecutor(64) as pool:
            for n, who in enumerate(lab['engineers']):
                time.sleep(max(0, start + n * secs / len(lab['engineers']) - time.monotonic())); pool.submit(one, who)
        took.sort(); say('2', len(took), 'of', len(lab['engineers']), 'in %.1f s, p50 %.2f p99 %.2f s' % (time.monotonic() - start, took[len(took) // 2], took[len(took) * 99 // 100]))
    time.sleep(3)
    say('2', 'before', run(a, lab, 3000, 8, 12, '-E'))
    say('2', 'crowd', run(a, lab, 3000, 8, 60 if F == 1 else 6, '-E', crowd))
    a.load = '-E'; failover.BEFORE_S = 9
    for fault in ['killed', 'silent'] * (3 if F == 1 else 1):
        stolen = peak.seconds_used({})['stolen']; t = time.time()
        with contextlib.redirect_stdout(io.StringIO()) as text: r = failover.trial(a, lab['regions'][0], fault, 3000 * F)
        say('4', fault, r['stall_ms'], 'first', r['first_answer_ms'], 'elected', r['election_ms'], r['redemptions'], 'st%.1f' % ((peak.seconds_used({})['stolen'] - stolen) / (time.time() - t)), re.findall('wrong .*', text.getvalue()))
    say('4', 'all in %d s' % (time.time() - T0))
