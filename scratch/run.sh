#!/bin/bash
n=$(cat /tmp/login-n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/login-n
C=$(dirname "$(readlink -f "$0")")/..; T="timeout 130 python3 $C/scratch/turns.py"
export LATCHKEY_JAVA_OPTIONS='-Xlog:safepoint:file=/tmp/login-sp%p.log:timenanos'
[ $n = 3 ] && LATCHKEY_JAVA_OPTIONS+=' -Dcarried=0'
case $n in
0) $T ../start carrier '600:7:1:-E' '3000:14:8:-E' '3000:8:12:-E:hogs2' ;;
1) $T $C carrier '600:7:1:-E' '3000:14:8:-E' '3000:8:12:-E:hogs2' ;;
2|3) $T $C ios '6000:6:1:-s redeem' '15000:8:3:-s redeem' '45000:2:5:-s redeem -m128' '45000:2:5:-s redeem' '3000:12:6:-E';;
esac 2>&1
