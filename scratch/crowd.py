#!/usr/bin/env python3
"""A crowd signs in with three ways to hash, and a leader's loop is starved, at the peak."""
import argparse, contextlib, io, json, os, re, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / 'bench'))
import failover, peak, sign_ins
F = float(os.environ.get('SCALE', 1)); T0 = time.time()
def say(*words): print(*words, file=sys.__stdout__, flush=True)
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
with contextlib.ExitStack() as stack:
    a = args_for('.', stack, int(7020 * F)); lab = up(a, stack); os.sched_setaffinity(0, peak.CPUS.load)
    pid = lambda name: json.loads((a.dir / f'control/{name}.pid.json').read_text())['number']
    tasks = lambda name, comm: [t for t in Path(f'/proc/{pid(name)}/task').iterdir() if (t / 'comm').exists() and re.fullmatch(comm, (t / 'comm').read_text().strip())]
    def hashing():
        return [sum(it) for it in zip((0, 0, 0), *((*peak.cpu_seconds(t), int((t / 'schedstat').read_text().split()[1]) / 1e9) for t in tasks('west-server-0', 'passwords.*')))]
    server = lab['regions'][0]['servers'][0]; tls = sign_ins.logins.Api(lab, server).tls
    sign_ins.logins.ssl.create_default_context = lambda **_: tls
    turn = 0
    def crowd(whole):
        def go(secs):
            took, bad, start, before, own = [], [], time.monotonic(), hashing(), time.process_time()
            def one(who):
                if not whole and time.monotonic() > start + secs: return
                try: sign_ins.sign_in(lab, who); took.append(1)
                except Exception as e: bad.append(repr(e)[20:110])
            global turn
            people = lab['engineers']; count = round(117 * F * secs)
            with ThreadPoolExecutor(64) as pool:
                for n in range(count):
                    time.sleep(max(0, start + n / 117 / F - time.monotonic())); pool.submit(one, people[(turn + n) % len(people)])
            turn += count; t = time.monotonic() - start; u, k, q = (y - x for x, y in zip(before, hashing())); n = max(1, len(took))
            say(f' {len(took)} in {t:.1f}s ms u{1e3*u/n:.0f} k{1e3*k/n:.0f} q{1e3*q/n:.0f} py{(time.process_time()-own)/t:.1f} bad{len(bad)}', *bad[:1])
        return go
    members = [it['id'] for it in lab['regions'][0]['stores']]
    def starve(secs):
        start = time.monotonic(); old = failover.newest_leader(a, members); cpu = peak.CPUS.cluster[-1]
        loop = int(tasks(old[1], 'loop.*')[0].name)
        spin = [subprocess.Popen(peak.pinned([cpu], 'sh', '-c', 'while :; do :; done'), start_new_session=True) for _ in range(6)]
        time.sleep(0.5); os.sched_setaffinity(loop, [cpu]); t = time.monotonic()
        while failover.newest_leader(a, members) == old and time.monotonic() < start + secs - 2: time.sleep(0.01)
        took = time.monotonic() - t; time.sleep(max(0, start + secs - time.monotonic()))
        for it in spin: it.kill(); it.wait()
        os.sched_setaffinity(loop, peak.CPUS.stores)
        say(f' moved {failover.newest_leader(a, members) != old} {took:.2f}s', re.findall('hands the lead to .*because (.*)', (a.dir / f'logs/{old[1]}.log').read_text())[-1:])
    def way(name):
        for it in ('wide', 'plain'): Path(f'/tmp/hash-{it}').unlink(missing_ok=True)
        if name != 'now': Path(f'/tmp/hash-{name}').touch()
    stack.callback(way, 'now')
    def handover(): say('starved', run(a, lab, 3000, 7, 8, '-E', starve), 'max', longest())
    def longest():
        S = list(peak.SAMPLE.iter_unpack((a.dir / 'samples').read_bytes()))
        return [max((w for _, w, k, _ in S if k in kinds), default=0) // 1000 for kinds in (failover.LOGIN_KINDS, failover.COMMAND_KINDS)]
    run(a, lab, 800, 1, 5, '-E', crowd(False)); run(a, lab, 3000, 12, 1, '-E')
    say('none', run(a, lab, 3000, 7, 10, '-E')); handover()
    for name in ('now', 'wide', 'plain'):
        way(name); say(name, run(a, lab, 3000, 7, 12, '-E', crowd(False)))
    handover(); say('none', run(a, lab, 3000, 7, 10, '-E'))
    way('wide'); say('wide', run(a, lab, 3000, 7, 60 if F == 1 else 6, '-E', crowd(True))); handover()
    say('all in %d s' % (time.time() - T0))
