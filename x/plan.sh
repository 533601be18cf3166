e --modes all,plain,300,some,now,two-now,own,own-now --load=-E --warmup 25 --seconds 32
e --modes some --load=-E --warmup 25 --seconds 15 --prof $P --event ctimer
python3 x/top.py /tmp/L.txt '^\[loop' 12
e --modes some,own --rate 32000 --first 5000 --warmup 12 --seconds 5 --load='-E -s redeem -m256' 
LATCHKEY_JAVA_OPTIONS="-XX:-UseG1GC -XX:-UseSerialGC -XX:+UseZGC -Xms1g -XX:SoftMaxHeapSize=1g" e --modes some,now,own,own-now --load=-E --warmup 25 --seconds 16
