# Masking missed listed secrets in wrapped commands

**Found by** a model tester of clients and devices, with `security-masking-misses-wrapped-and-signed-secrets.py`. Fifteen commands were logged in clear, each beside a twin that was masked.

| What went wrong | The cause | The fix |
|---|---|---|
| A device's command after `ssh HOST`, `docker exec ... vtysh -c` or `python3 .../config` | Linux sends no quotes, and only the first program was looked at | A device's rules apply from such a word on, unless `ssh` runs a Unix program |
| `--password=a&b` | An assignment ended at `&` or a quote, for the sake of URLs | Only a query's parameter does |
| `useradd -G ssh -p X` | Any word `ssh` ended the program's options | Only those of `sshpass` |
| NX-OS's `hsrp 1 ; authentication X` | Each command was read alone | The mode carries on to the end of the line |
| `ipmitool user set password 10 X`, `chpasswd <<<bob:X`, EEM's `cli command "..."` | Narrow rules | Each is wider |

The cost is that a little more is hidden: the rest of an unknown remote command after the word `password`, and what follows `&` in `curl -d password=a&b=c`. The new examples in `CommandSecretsTest` show it.

## What the fix broke

A model tester of this fix found two faults, with `security-masking-hides-a-second-command-after-an-assignment.py`. `ssh h TOKEN=x&&reboot` lost its second command, so `&` ends a value again wherever signs are signs.
And an argument such as `/bin/bash` switched a program's own rules off, so that `useradd -s /bin/bash -c description --password X` was in clear. Those rules now run to the end, but for a keyword whose secret a device's rules have found.

## Here-strings and abbreviations

The same tester found `chpasswd<<<bob:X` and `cli com "..."` in clear. The sign had to start a word, and EEM's keyword had to be whole. Both now count anywhere, as do here-documents and `passwd`.
A line that is run later is not expanded by the device, so the usual short forms of `secret`, `password`, `key-string` and `community` are known too. `sec` and `pas` count only after `username`, `enable` or `neighbor`, since `| sec bgp` is a filter.

## What that fix broke

A model tester of it found `echo PASSWORD | sudo -S` in clear inside a here-document, where 0.3.0 masks it (`security-masking-skips-what-follows-a-here-document.py`). One loop served all three forms, and it jumped past the document.
Any `passwd` in the line, even `/etc/passwd`, also hid each word of a document that has a colon.

Each form now has a pass of its own, so none can take from another. A document's words are hidden only in a line with `chpasswd`, and a URL stays. The cases are in `CommandSecretsTest`.

We then masked 300,000 generated lines with both releases, and read what only 0.3.0 hid. That showed two more leaks of ours: a script in `bash <<<'...'`, and all that follows an apostrophe in a shell's line. Each had become one word, and is now also read as commands.
`printf '%s' PASSWORD | sudo -S` was in clear in both releases, and is masked too.

What 0.3.0 alone still hides is of three kinds: what follows an unquoted `;`, `&`, `|` or `>` in a shell, which is another command; words that it hid by mistake, along with an earlier secret; and a few lines with broken quoting, or a device's command among a program's arguments.

## More platforms' wording

A model tester of clients and connectors found 12 forms in clear, mostly of SNMP on IOS XR, SONiC, SR OS and VRP (`security-masking-misses-snmp-and-routing-keys.py`). Their words were missing from our lists, and are now there, with a case each in `CommandSecretsTest`.
The vendors' syntax was from the tester's memory. A password in JSON is masked too.

A model tester of these fixes found that two hid other commands (`security-masking-hides-commands-after-json-or-printf.py`). A JSON value ran to any later quote, and `printf`'s arguments ran past the end of their line. Both now stop.
It also found `cat <<EOF | chpasswd` in clear, as it always was. A line that starts with `USER:` is now masked wherever such a document is.

## Subshells

A model tester left the lead that `passwd bob <<< $(echo PASSWORD)` is in clear, and it was. So were `chpasswd < <(echo ...)` and the first half of `(echo A; echo A) | passwd`.
An `echo` counted only beside a pipe, and only with no bracket before it. Both rules are wider (`aPasswordIsMaskedInASubshellToo`, and the last cases of `security-masking-misses-wrapped-and-signed-secrets.py`). The cost is that any other `echo` on such a line loses its words, as it does beside a pipe.
A model tester of this fix found that it hid the command after the bracket too (`security-masking-hides-what-follows-a-subshells-echo.py`). An `echo` now ends with its subshell (`whatFollowsTheSubshellStays`).

`yes PASSWORD | passwd` and `sshpass -p $(echo PASSWORD)` stay in clear (`andWhateverProgramHandsItOn`, expected to fail). Any program can print a password, and to hide whatever feeds one would hide commands that are evidence.

## A command from the root

A model tester of clients found SR OS's keys in clear after `/configure`, and masked after `configure` (`security-masking-takes-a-slash-command-for-a-program.py`). Any first word with a leading slash passed for a Unix program.
`/configure`, its short forms, `/admin` and `/bof` are now a device's commands. The platform does not decide, since a stored record must be masked alike when its device has gone. We first took any plain word after the slash, and a model tester of that fix found that a program such as `/entrypoint` then lost its own rules.

The same script showed an SNMP key such as `private` in clear after its protocol: any word that starts with `auth` or `priv` passed for a keyword. Those keywords are now listed. `CommandSecretsTest` has both.

The same tester then found `//configure`, and a password piped to a `sudo` whose `-S` is not its first option (`security-masking-misses-a-double-slash-and-sudos-input.py`). Its leads were EIGRP's `hmac-sha-256`, `test aaa group`, `crypto key export`, `-cvauth=key,`, `MYSQL_PWD=` and a BGP group named `term`.
Each lacked a rule, and has a case in `CommandSecretsTest` and in that script. NX-OS's `authentication KEY` with no `hsrp` on its line stays in clear, since it has the form of `authentication open` (`andAnHsrpKeyOnALineOfItsOwn`, expected to fail).

It also suspected that the search for tokens is quadratic, after a search of 26,000 long records took minutes. Runs of 9,000, 18,000 and 36,000 letters took about 4, 9 and 16 ms at worst, so it is linear, and we left it.
