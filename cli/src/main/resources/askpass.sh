#!/bin/sh
# Answers one question of ssh, given as $1, for `latchkey ssh`.
#
# The token goes only to the ssh process that talks to the device (a jump host has a process of its
# own, whatever its prompt says), only at a password prompt, and only once. The user gets the rest.
folder=${0%/*}

# ssh itself writes the "USER@HOST" that starts both forms, and never so in another question.
is_password_prompt() {
  printf '%s' "$1" | tr '\r\n\t' '   ' |
    grep -Eiq "^([^ ]+@[^ ]+'s|\([^ ]+@[^ ]+\)( +[^ ]+'s)?) +password( for [^ ]+)?: *\$"
}

# Left to go on, ssh would try an empty password, which counts against the user.
end_ssh() {
  : >"$folder/gave-up"
  kill "$PPID"
  exit 1
}

# Only a host's own questions start with a user's name. For the rest, ssh takes silence as a no.
decline() {
  if printf '%s' "$1" | head -n 1 | grep -Eq "^(\(|Enter |Retype )?[^ ]+@[^ ]+('s |\))"; then
    end_ssh
  fi
  exit 1
}

if [ "$PPID" = "$LATCHKEY_SSH_PID" ] && [ -p "$folder/token" ] && is_password_prompt "$1"; then
  if mkdir "$folder/asked" 2>/dev/null; then
    exec cat "$folder/token"
  fi
  echo "latchkey: the device did not take the token. Check that the name is this device's," \
    "and that it reaches Latchkey. The audit log has the reason for a refusal." >&2
  end_ssh
fi

if [ -n "$LATCHKEY_SSH_BATCH" ]; then
  printf 'latchkey: in batch mode, nobody answers: %s\n' "$1" >&2
  decline "$1"
fi

if ! (: </dev/tty) 2>/dev/null; then
  if [ -z "$LATCHKEY_OTHER_ASKPASS" ]; then
    printf 'latchkey: ssh needs a terminal to ask: %s\n' "$1" >&2
  elif [ "${SSH_ASKPASS_PROMPT:-}" = none ]; then
    # ssh takes a notice down by ending this process.
    exec "$LATCHKEY_OTHER_ASKPASS" "$@"
  elif "$LATCHKEY_OTHER_ASKPASS" "$@"; then
    exit
  fi
  decline "$1"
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
IFS= read -r answer </dev/tty || decline "$1"
printf '%s\n' "$answer"
