#!/usr/bin/env bash
# Times searches and exports of the audit log, on a checkout that `./latchkey test build` has built.
#   bench/audit.sh FOLDER write [MILLIONS]   first; 200 million records take 16 GB
#   bench/audit.sh FOLDER search|longer|cold|crowd|growing|lab|kafka|syslog
set -euo pipefail
dir=$(realpath "$1")
cd "$(dirname "$0")/.."

run() {
  "${JAVA_HOME:+$JAVA_HOME/bin/}java" @src/main/resources/jvm/common.options \
    -cp "tests/target/test-classes:$(cat target/test-classpath)" "$@"
}

# As on a store member with eight CPUs.
search() {
  run -XX:ActiveProcessorCount=8 -Xmx4g "-Donly=$1" "${@:2:$#-2}" \
    latchkey.audit.disk.SearchBenchmark "$dir/${*: -1}"
}

# What is left of a command without its JVM: a sign-in, and the search on an open connection.
through_the_api() {
  PYTHONPATH=bench python3 - "$dir/lab/lab.json" "$1" <<'END'
import json, logins, sys, time
lab = json.load(open(sys.argv[1]))
api, began = logins.Api(lab, lab["regions"][0]["servers"][0]), time.monotonic()
admin, path = api.sign_in(lab["admin_key"]), f"/v1/audit?limit=10000&{sys.argv[2]}"
signed_in, pages = time.monotonic(), [api.post(path, None, admin)]
while "next" in pages[-1]:
    pages.append(api.post(f"{path}&after={pages[-1]['next']}", None, admin))
took, found = time.monotonic() - signed_in, sum(len(it["records"]) for it in pages)
print(f"API: {found} in {len(pages)} pages {took:.3f}, sign-in {signed_in - began:.3f}", end="; ")
END
}

through_a_lab() {
  ./latchkey lab up --dir "$dir/lab" --servers 1 --wan-rtt 80ms >/dev/null
  trap './latchkey lab down --dir "$dir/lab" >/dev/null' EXIT
  for member in 0 1; do
    ln "$dir"/packed/*.columns "$(find "$dir/lab" -path "*west-store-0-$member*" -name copies)"
  done
  sleep 15
  local TIMEFORMAT=%R
  for filter in --user=nobody --user=engineer-350 --user=engineer-3500 --command=reload; do
    echo "$filter: records and seconds"
    for _ in 1 2 3; do
      through_the_api "${filter#--}"
      { time ./latchkey audit --lab "$dir/lab" --json "$filter" | wc -l; } 2>&1 | paste -s
    done
  done
}

keys='.*user|device|.*engineer'
case $2 in
write)
  mkdir -p "$dir"/{lines,crowd-lines,longer,backlog}
  run latchkey.audit.disk.ManyRecords "$dir/lines" "${3:-200}"
  run latchkey.audit.disk.ManyRecords "$dir/crowd-lines" "$((${3:-200} * 3 / 20))" 300
  run latchkey.audit.disk.OlderFiles "$dir/longer" "$((${3:-200} * 45 / 2))"
  run -Donly=none latchkey.audit.disk.SearchBenchmark "$dir/lines" "$dir/packed"
  run -Donly=none latchkey.audit.disk.SearchBenchmark "$dir/crowd-lines" "$dir/crowd"
  ln "$dir"/packed/*.columns "$dir/longer"
  ln "$dir"/packed/audit-0000000[0-4]*.columns "$dir/backlog"
  ;;
search) search '(?!census).*' packed ;;
longer) search "$keys" -Dindexed=false longer && search "$keys" longer ;;
cold) search "$keys|absent word" -Dcold=true packed && search "$keys" -Dcold=true longer ;;
crowd) search "$keys|pages.*" crowd && search "$keys|pages of all" -Dcold=true crowd ;;
growing)
  run -XX:ActiveProcessorCount=8 "-Donly=$keys" -Dgrowing=true \
    latchkey.audit.disk.SearchBenchmark "$dir/crowd-lines" "$dir/growing"
  ;;
lab) through_a_lab ;;
kafka | syslog)
  run @src/main/resources/jvm/server.options -XX:ActiveProcessorCount=8 \
    latchkey.interop.ExportBenchmark "$2" 60000 "$dir/backlog" | grep '^[123]0\.[0-9] s'
  ;;
*) exit 2 ;;
esac
