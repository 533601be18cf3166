#!/bin/bash
n=$(cat /tmp/login-n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/login-n
C=$(dirname "$(readlink -f "$0")")/..; cd $C; steal() { awk '/^cpu /{print $9/100}' /proc/stat; }
case $n in
0) PATH=/tmp/peers/bin:$PATH timeout 200 python3 scratch/vault.py 2>&1 ;;
1) a=$(steal); s=$SECONDS
   timeout 420 ./latchkey drill bench/tenfold.json --scale 0.2 --wan-rtt 80ms --shards 2 --report /tmp/r.json >/tmp/drill.log 2>&1
   echo "stolen $a to $(steal) in $((SECONDS - s)) s"; sed -n '/^Promises/,+3p;/^Sessions after/,+2p;/^Operations/,+9p' /tmp/drill.log | tr -s ' ' ;;
2) sed -n '/^Longest/,/^An example/p' /tmp/drill.log | tr -s ' ' | cut -c1-130 | head -c 1500; tail -n 4 /tmp/drill.log | cut -c1-120 ;;
3) grep -A7 '^An example' /tmp/drill.log | cut -c1-150 | head -c 1900 ;;
esac
