#!/usr/bin/env bash
# Runs seeds of the deterministic simulation. See docs/internals/simulation.md.
set -euo pipefail
cd "$(dirname "$0")/.."

mvn --quiet --batch-mode process-test-classes >&2
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseParallelGC -Xmx4g -Xmn1g -enableassertions \
  -cp "tests/target/test-classes:$(<target/test-classpath)" \
  latchkey.simulation.random.Seeds "$@"
