c() { [ $SECONDS -lt 425 ] || return; echo "== $1 at $SECONDS"; timeout 170 unshare -n sh -c 'ip link set lo up; exec python3 x/cmp.py "$@"' - "$@" 2>/tmp/err || tail -3 /tmp/err; }
c . peak,alone; c ../start peak,alone
c . peak,signins,killed,silent; c ../start peak,alone
c . peak,alone; c ../start peak
