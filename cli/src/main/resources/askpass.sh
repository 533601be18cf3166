#!/bin/sh
# Answers one question of ssh, given as $1, for `latchkey ssh`.
#
# The token goes only to the ssh process that talks to the device (a jump host has a process of its
# own, whatever its prompt says), only at a password prompt, and only once. The user gets the rest.
folder=${0%/*}

# ssh itself writes the "USER@HOST" that starts both forms, and never so in another question.
is_password_prompt() {
  printf '%s' "$1" | tr '\n' ' ' |
    grep -Eiq "^([^ ]+@[^ ]+'s|\([^ ]+@[^ ]+\)( +[^ ]+'s)?) +password( for [^ ]+)?: *\$"
}

if [ "$PPID" = "$LATCHKEY_SSH_PID" ] && [ -p "$folder/token" ] && is_password_prompt "$1"; then
  if mkdir "$folder/asked" 2>/dev/null; then
    exec cat "$folder/token"
  fi
  echo "latchkey: the device did not take the token. Check that the name is this device's," \
    "and that it reaches Latchkey. The audit log has the reason for a refusal." >&2
  # Left to go on, ssh would try an empty password, which counts against the user.
  kill "$PPID"
  exit 1
fi

if ! (: </dev/tty) 2>/dev/null; then
  [ -z "$LATCHKEY_OTHER_ASKPASS" ] || exec "$LATCHKEY_OTHER_ASKPASS" "$@"
  printf 'latchkey: ssh needs a terminal to ask: %s\n' "$1" >&2
  exit 1
fi

# A notice, such as to touch a security key, takes no answer.
if [ "${SSH_ASKPASS_PROMPT:-}" = none ]; then
  printf '%s\n' "$1" >/dev/tty
  exit
fi
case $1 in
*"(yes/no"* | *"type 'yes'"*) ;;
*)
  modes=$(stty -g </dev/tty)
  trap 'stty "$modes" </dev/tty; echo >/dev/tty' EXIT
  trap 'exit 1' HUP INT TERM
  stty -echo </dev/tty
  ;;
esac
printf '%s' "$1" >/dev/tty
IFS= read -r answer </dev/tty && printf '%s\n' "$answer"
