#!/bin/bash
n=$(cat /tmp/login-n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/login-n
C=$(dirname "$(readlink -f "$0")")/..; T="timeout 150 python3 $C/scratch/turns.py"
case $n in
0) $T $C ios '6000:6:1:-s redeem' '15000:8:3:-s redeem:pua' '24000:2:4:-s redeem:pua/puab' '40000:2:8:-s redeem:/pua/puafs/puax' '40000:2:6:-s redeem -m128:pua/puafs/puax';;
1) $T $C carrier '600:7:1:-E' '3000:14:24:-E:/p/pu/pua' '3000:6:30:-E:pua/puar/puab/puac/puad' ;;
2) $T ../start ios '6000:6:1:-s redeem' '15000:8:3:-s redeem' '24000:2:4:-s redeem' '40000:2:4:-s redeem';;
esac 2>&1
