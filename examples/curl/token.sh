#!/usr/bin/env bash
# Prints a token for one connection to a device, with only curl and jq.
#
#   LATCHKEY_SERVERS=https://lk1.example:8443 LATCHKEY_CA=ca.pem LATCHKEY_KEY=... token.sh core-1 [--json]
#
# Log in under the name that --json gives as "user". On most switches it has a tag, which is new
# for each sign-in. Without --json, a tagged name is told on standard error.
#
# No secret is an argument of any program, where other users could read it.
set -euo pipefail

post() {
  curl --silent --show-error --fail-with-body --max-time 10 --cacert "$LATCHKEY_CA" \
    --json @- "${@:2}" "${LATCHKEY_SERVERS%%,*}$1"
}

# field NAME: prints that field of a reply, or fails with the reason for a refusal.
field() {
  jq --raw-output --arg name "$1" '.[$name] // (.detail + "\n" | halt_error(1))'
}

# A long-running job keeps this credential, and mints a token for each connection.
credential=$(jq --null-input '{key: env.LATCHKEY_KEY}' | post /v1/sign-ins | field credential)

minted=$(jq --null-input --arg device "$1" '{device: $device}' |
  post /v1/tokens --header @<(echo "Authorization: Bearer $credential")) || {
  echo "$minted" | field token
  exit 1
}

if [[ ${2:-} == --json ]]; then
  echo "$minted"
else
  user=$(echo "$minted" | field user)
  [[ $user != *+* && $user != _* ]] || echo "Log in as $user." >&2
  echo "$minted" | field token
fi
