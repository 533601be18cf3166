N="-XX:-UseG1GC -XX:-UseSerialGC"
e --modes plain,slice --load=-E
LATCHKEY_JAVA_OPTIONS="$N -XX:+UseZGC -Xms1g -XX:SoftMaxHeapSize=1g" e --modes plain,slice --load=-E --warmup 20
LATCHKEY_JAVA_OPTIONS="$N -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational -Xms1g -Xmx4g -XX:SoftMaxHeapSize=1g" e --modes plain,slice --load=-E
e --rate 26000 --first 5000 --warmup 12 --seconds 5 --load='-E -s redeem -m256' --prof $P --event ctimer
python3 x/top.py /tmp/L.txt '^\[loop' 12; python3 x/top.py /tmp/L.txt '^\[loop' 40 self;  python3 x/top.py /tmp/S.txt '^\[loop' 20; python3 x/top.py /tmp/S.txt '^\[api' 20
e --load=-E --seconds 8 --prof $P --event ctimer
python3 x/top.py /tmp/L.txt '^\[loop' 15;python3 x/top.py /tmp/L.txt '^\[loop' 30 self; python3 x/top.py /tmp/L.txt '^\[raft-\d' 30;  python3 x/top.py /tmp/F.txt '^\[raft-log' 30; python3 x/top.py /tmp/F.txt '^\[loop' 40; python3 x/top.py /tmp/F.txt '^\[snap' 60
