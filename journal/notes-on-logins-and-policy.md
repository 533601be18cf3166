# Notes on logins, policy and admin rights

This detail and reasoning stood in the manual until it was [rewritten for newcomers](a-manual-by-reader.md). It describes release 0.5.0.

## Spelling a login name

A name is spelt so that its device takes it, and so that no principal can have it:

| Device | Spelling |
|---|---|
| A Linux switch, whose `useradd` refuses `+`, or another platform with `numbered_names: dot` | `_alice.k7m2q9xd` |
| Any other | `alice+k7m2q9xd` |
| Past the platform's `longest_user_name`, which is 28 on NX-OS and 32 on Linux | The start of the principal's name, up to 11 letters of its hash, and the tag: `svc-conf+hqzkxwpfbmak7m2q9xd` |

Every spelling means the same lines. `apply` warns of a principal that leaves no room for a tag, since its shells will be harder to recognize on the device.

## RADIUS disconnects

| What | How |
|---|---|
| Sender | One live server of the region that took the login, from its RADIUS address. Let the device accept all of them, with its shared secret |
| Address | The device's `address`, and then each of its `other_addresses`, until one answers |
| Attributes | Message-Authenticator, User-Name in lower case and with its tag, NAS-Port (or NAS-Port-Id if the port is no number), Acct-Session-Id if it is known, Event-Timestamp, and the device's address as NAS-IP-Address or NAS-IPv6-Address |
| Start | About 1 s after the region has the mark, or 8 s if the sender has just failed. Within 30 s of a start record that comes later than the mark |
| Pace | 50 requests a second in each region |
| Resends | After about 1 s and 3 s. After 7 s, or at once if the port is closed, the attempt has failed at that address |
| Disconnect-ACK | Closes the line. If the request named a session, its stop record ends the login instead. A removed device's line closes once all its sessions are acknowledged |
| Disconnect-NAK | The request is made once more without the address, which a device behind NAT does not know as its own. Then, unless the line may have a good login, both are tried without Acct-Session-Id |
| A NAK with Error-Cause 502, 504, 505 or 506 | The device or a proxy could not do it, so the shell may go on. The outcome is `failed`, and counts as no answer |
| An ACK with Error-Cause 201 | The session was over already, so no stop record is awaited |
| A NAK to all of those, or no answer | The login stays `unstoppable`, and an alert fires. It is tried again after 5 s, and each wait is twice the last: up to 5 min after silence, and 1 h after a NAK. A new mark on the user or a change to the device's record ends the wait |

- Acct-Session-Id is known if the device's start record repeats the Access-Accept's Class. Each such session gets a request of its own.
- A revoked login whose sessions seem to have stopped gets one request too, unless a good login shares its port. These go out at up to 25 a second.
- Logins that are no longer known one by one get one request without the id, if a mark on their user or device hits every session on the line.
  Otherwise a session is asked for by its id, if a mark hits the token, sign-in or key that its Class names. The rest stay `unstoppable`.
  A Class has room for the sign-in only if the names of the principal and the device have at most 185 characters together.
- A revoked row whose protocol is `any` has no port, and its logins expired long ago. It gets one request with the user's plain name alone, and another after each new mark.
  That ends all the user's shells on the device, so it waits until the user has no good login there. The row stays until you close it. A row for `*` names no user, and gets none.
- A device that insists on an id that is not known, or on the user name's original case, answers NAK.
- A reply whose Event-Timestamp is over 5 min from the server's clock is ignored.
- A request without the id also ends a good shell of the same user with the same NAS-Port. So beside a good login it is sent only for a login that a mark names and whose id is not known. It is then not repeated after a NAK, or once the line has gained a shell.
  A new sender cannot know what the last one tried. It sends none beside a login that was minted after the mark.
- After a rename or a move, requests go by the record that has the box now. A mark on one credential then reaches only sessions whose id is known.
- The shard is asked again just before each copy of a request without the id. None is sent if the shell has gone, if a good one has come, or if the shard does not answer within 1 s.
- A device that is removed is sent requests for all its sessions. For that the directory keeps its record, with its sealed secret, until another record takes its name or its address, or holds that address in its network.

## Local locks

The region's witness commits the lock, and its servers then refuse the subject's sign-ins, mints, logins, commands and admin requests.
They also refuse an invitation that is for the subject, or that it made.
A server that is running hears of it within moments. The reply waits for 4 s, so that within 2 s of the reply a server that is paused, or cannot reach
the witness, has lost its lease. A server that restarts gets its region's local locks before its first lease, whatever became of its snapshots.

The subject's logins in the region are listed as revoked, and its RADIUS shells are sent a Disconnect-Request.

From feature level 4 the region's shards refuse the subject too. So the lock holds for a device of this region that fails over to another region's server,
once that server's cached answer has run out, which takes up to 5 s. Such a server still takes the subject's sign-ins, invitations and admin requests until the lock is saved.

A local lock is kept on a majority of the region's first shard, and in its running servers. An override or a restore of that shard may lose it.
The region's other shards then go on refusing the subject until the lock's author's sign-in is behind the horizon.

Neither limit can be avoided. A lock that is taken inside a cut can be kept only inside it, so it goes if that region's disks do, and nobody outside can know of it before the heal.

### A device that gets another name

From feature level 4 a lock on a device follows its box. When a record takes over the box or one of its addresses, the witness takes a local lock on that record too, with the same author.
This also covers a change that was saved before the lock, and had not reached the region. Each such lock is listed, saved and lifted by itself.
Once the lock on the new name is lifted, the one on the old name no longer follows the box. It stays listed until you unlock that name too. Locks from before the commit of level 4 follow their boxes at the commit, if they are still local then.

If the box falls into a network's record, the new lock is listed under the network's name, and is on that box alone. It stays `held`, since an ordinary lock would be on the whole network.
Lifting it revokes the logins of the whole network.

A change that gives a locked box to another region is refused until the lock is saved or lifted, and so is adding it there after a removal.
If the lock's region does not answer, the move is saved. Once that region hears of the move it sends the lock after the box, and both regions list it under one number until one mark saves or lifts it.
Until then the new region serves the box. It cannot know whether the silent region has a lock, and a move is how an admin rescues the devices of a region that is lost.

## Putting a command in one form

`apply` refuses an empty pattern, and one with a line break, as a YAML block has, with a no-break space, an invisible character, a curly quote or a long dash, or with a space at either end or two in a row.

Before it is matched, a command is put in one form, by the grammar of its device's platform:

- Spaces are folded, and `<cr>` and a leading `do` or `do-exec` are dropped.
- It is split at `;`, `&`, `|`, a backtick, `$(`, `>` and `<`. One role must permit every
  part. A redirect keeps its sign, so `show .*` does not permit `show version > flash:x`.
- A filter that only chooses what is shown needs no rule, as long as it names no file. Any other part after `|` needs one.
- A `description`, `remark` or `banner`, also after its path as in `configure port 1/1/1 description` on SR OS, runs to the end of the line, or to a `;` where that chains commands, as on NX-OS and EOS.
- A filter's pattern may hold signs, as in `show log | include up|down`. It still ends where the line goes on like a write or a
  second command, and on EOS at any bar with a space beside it.
- Where a bar leads to a Unix shell, as on EOS, a filter with an unquoted `*`, `?` or `` may name files, and so needs a rule. Write `grep 'Eth.*up'`.
- There, a shell reads what follows `bash`, `&`, `||`, or a `;` after a pipe into anything but the device's own searches. No description or pattern in it holds a sign, but for a filter's in quotes.
- A deny that names a sign or starts with `do`, such as `show .* \| redirect .*`, is also tried on the whole line, and on each command of a chain with and without its `do`.
- A deny does without its `<cr>`, and without a space that no command can have, as in `write (erase | core)`.
- A command with a control character, or over 8,192 characters, is denied.

| Platform | Filters that need no rule | Examples that need one |
|---|---|---|
| All | `include`, `exclude`, `begin` and `section`, however shortened; `match`, `except`, `grep`, `egrep`, `fgrep`, `head`, `tail`, `last`, `count`, `wc`, `sort`, `uniq`, `cut`, `json`, `xml`, `no-more` | `redirect`, `append`, `tee`, `grep PATTERN FILE` |
| `ios` | `count PATTERN`, `format` | `format FILE` |
| `iosxr` | `utility` before one of the programs above | `file`, `utility script` |
| `nxos` | `json-pretty`, `xmlout`, `human`, `end` | `email`, `sed`, `vsh` |
| `eos` | `nz` | any other Unix program |
| `sros` | `reverse-dns` | `pyexec` |
| `vrp` | `refresh` | |
| `asa` | `count PATTERN`, `grep` with any pattern | |
| `aoscx` | `count PATTERN`, `line-number` | |

On `linux` a request is one program with its arguments, which are not split again. Each program of a pipeline is asked about, `grep` too.

- System directories are dropped, after `sudo` too, so `/usr/bin/sudo /sbin/reboot` is `sudo reboot`. So is the ending of a Debian alternative such as `traceroute.db`.
- A deny also applies to what `sudo`, `env`, `sh -c` and the like would run, so a deny of `reboot` stops `sudo -n reboot`. A permit must match the whole.
- In a script, a variable, a glob or a substitution may stand for anything. The script is denied if an earlier deny could match it then, so a deny of `systemctl halt` stops `systemctl $verb`, and not `echo $HOME`.
  Every deny applies to a script that cannot be read, such as one with `case`, a program in a variable, or a pipe into a shell. No rule sees into a file or another language.
- A deny with a slash is also tried with the program's path, with or without `/usr`.
- An argument with spaces is matched as its words, and a blank one as `''`. Among the options of `sudo` and the like, and in a program's name, its spaces are `␣` instead. Give `policy explain` such an argument in quotes, either as a word of its own or inside the whole line.
- The arguments of `show` are split if they hold a `;`, a `|` or the like, since SONiC passes them to a shell.
- These checks are only [advice.

## A device's secret through a rename

A device whose record leaves out `secret` keeps its secrets, through a rename too, if its address stays. If the same change gives its old name to another device, or gives it the name of a device with another secret, the record must give the secret. So must a new device at an address that another leaves in the same change, which looks just the same. Two records that swap addresses keep their secrets by name, so to swap two names, give both secrets. `--device-secret-file` gives a
secret to the new devices that have none. A change of platform or region
ends the device's logins.

## Changes at the same time

Changes that are applied at the same time take effect one after the other. From feature level 5 they get in each other's way only if they name the same record,
if both set code secrets, or if one edits a platform. A change with a prune, or with over 256 records of a kind, also overtakes every other change of that kind.
One that is overtaken five times fails with `conflict`, and changes nothing. So does one that any change overtakes after it was held up.

## A help desk's reach

The rule is checked again when the invitation is used. An invitation does not work if its engineer has been promoted meanwhile.

The help desk may have used the invitation itself. So from feature level 4 an enrolment remembers a help desk's invitation, and a change is refused with 409 `conflict` if it
gives that engineer an admin right, or a grant beyond the help desk's reach. That includes more device groups or another role in a grant that the engineer has. First have the engineer enrol again by an admin's invitation. For a grant, you can instead add its group to the help desk's `invite_groups`.
Another role is taken if the help desk reaches it on those devices anyway, or if it is surely no more: its privilege is no higher, its attributes are the same, and before any deny the old role has each of its permits, or `.*`.
That `.*` covers no other permit if the grant has a Junos device, where a narrower permit overrides the template's class. Latchkey cannot see those classes, so give a lesser role's template no greater one.
An engineer can always be taken out of a group, and a grant removed.

Only a right password earns a lock for wrong codes, so only an admin is shown one. For anyone else, lists leave it out, and a search of the audit log gives a locked engineer's sign-in as `bad_credentials`.
`unlock` still releases it: unlock the engineer by name. From feature level 4 the answer is the same whether or not such a lock stood, and one that is newer than the request stays.
Guesses are throttled and audited. An export has the true outcomes, so guard it as you guard an admin's rights.

## What reading costs

A command holds two pages at a time, however large the estate. A server makes pages on one thread of low priority, shares that thread fairly
among principals, and slows it down when commands are late.

These figures are for 450,000 devices and 8,200 principals, in `latchkey lab up --servers 1` on an AMD EPYC virtual machine with 8 CPUs. The commands found the
cluster through the environment, because `--lab` first reads every device's secret from `lab.json`. Times include the command's start.

| What | Time | Memory |
|---|---|---|
| `export`, which is 37 MB, or `get devices`, in six runs | 9.8 to 10.8 s, and 3 s of the server's CPU | The command has 290 MB resident, or 175 MB with `-Xmx48m`. The server's live heap grows by 2 MB |
| `access`, for a job that reaches every device or for a device that everyone reaches, in nine runs | 0.63 to 0.84 s | |
| The first `access` or list of devices at a server, which sorts them | 1.04 s | |
| `GET /v1/access` alone | 0.03 to 0.07 s, or 0.5 s for the first | |
| `apply --prune` of the export, which changed nothing | 21 s | |

Live traffic was measured with `latchkey drill --cluster`, at 250 sessions and 5,200 commands a second, all at the server that was read without pause.
The lab and its load shared six CPUs. Each of two machines had one run of each kind, and no run had a wrong answer or a time-out.

| | Without reads | With them |
|---|---|---|
| Authorize, p99 ms, in a lab's second run | 8.6 | 7.4 |
| The same in its first run, soon after the import | 86 | 37 |

## The console's list of devices

With 45,000 devices it is 5 MB and loads in 1 to 1.6 s over loopback. The matches for a key are then drawn in 17 ms, and at worst 31 ms
(`./latchkey test ConsoleIT`, with the lab and Chromium on 4 cores of an AMD EPYC). Until it has loaded, you can type a whole name and press Enter.
