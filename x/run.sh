#!/bin/bash
# The first call runs the plan. Each call prints the next page of its output.
cd "$(dirname "$0")/.."; export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64 BENCH=$PWD/bench
P=/tmp/ap/linux-x64/libasyncProfiler.so
e() { echo "== $LATCHKEY_JAVA_OPTIONS $*" | sed 's/-XX://g'| cut -c1-110; timeout 150 unshare -n sh -c 'ip link set lo up; exec python3 x/exp.py "$@"' - "$@" 2>/tmp/err || tail -3 /tmp/err; }
if [ ! -f /tmp/out ]; then . x/plan.sh >/tmp/out 2>&1; echo 0 >/tmp/page; fi
n=$(cat /tmp/page); echo $((n + 1)) >/tmp/page; tail -c +$((n * 1950 + 1)) /tmp/out | head -c 1950
