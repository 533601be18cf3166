#!/bin/bash
# The two builds take turns inside the first run. Later runs print the rest of its figures.
n=$(cat /tmp/login-n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/login-n
C=$(dirname "$(readlink -f "$0")")/..; export OUT=/tmp/login-out; mkdir -p $OUT
case $n in
0) timeout 500 python3 $C/scratch/rows.py $C $C/../start 2>$OUT/err; cat $OUT/0 $OUT/1 ;;
1) cat $OUT/2 $OUT/4; sort $OUT/3 2>/dev/null | uniq -c | head -4 ;;
2) cut -c1-170 $OUT/err | sort | uniq -c | sort -rn | head -10 ;;
esac
