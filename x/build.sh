export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64
(mkdir -p /tmp/ap; cd /tmp/ap; mvn -q -B dependency:copy -Dmaven.repo.local=/tmp/ap/m2 -Dartifact=tools.profiler:async-profiler:4.6 -DoutputDirectory=. && unzip -qo async*.jar) >/dev/null 2>&1 &
./latchkey --version; wait
