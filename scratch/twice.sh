#!/bin/bash
# Twice the peak in three regions, with the machine's CPUs every 10 s.
python3 /dev/stdin <<'P' > /tmp/cpus.txt &
import time
def st(): return list(map(int, open('/proc/stat').readline().split()[1:9]))
a = st()
while True:
    time.sleep(10); b = st(); print('%d/%.1f' % ((b[3] + b[4] - a[3] - a[4]) / 1000, (b[7] - a[7]) / 1000), end=' ', flush=True); a = b
P
timeout 330 ./latchkey drill bench/tenfold.json --scale ${SCALE:-0.2} --wan-rtt 80ms --shards 2 --report /tmp/r.json >/tmp/drill.log 2>&1; kill $!
echo "idle/stolen $(cat /tmp/cpus.txt)"
sed -n '/^Promises/,+3p;/^Sessions after/,+2p;/^Operations/,/^An example/p;/^tenfold/,$p' /tmp/drill.log | tr -s ' ' | cut -c1-110 | head -c 4000
grep -q '^tenfold' /tmp/drill.log || tail -n 5 /tmp/drill.log
sed -n '/^tenfold/,$p' /tmp/drill.log | cut -c1-110
grep -A1 '^An example of wrong' /tmp/drill.log | grep request | cut -c1-120
