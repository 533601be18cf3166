# Cases from the field

A model tester rebuilt records and files from public reports, manuals and RFCs. None is from hardware.

| Case | Cause | Cure, and what was not chosen |
|---|---|---|
| A change on FortiOS hid a revoked shell | It is a STOP with no command | A STOP that names an event and no task ends no shell, on any platform. A new field of the platform would have waited for the level's commit |
| `reason="set password X"` was logged | A quoted value was one word | Any quoted value is also read as a command. It runs to the next pair, since FortiOS nests quotes |
| A trap's address was masked, on ASA and AOS-CX | The community was known by its place | Where the keyword follows, that decides |
| A RADIUS password with old bytes after a zero | Only trailing zeros were cut | It ends at the first zero |
| Another Class came first | Only the first was read | Ours is looked for |
| A busy device was never asked again | Every NAK meant that the shell was gone | Causes 502 and 504 to 506 count as silence, and never widen a request to the whole line |
| A session that was over stayed listed | Its stop record was awaited | An ACK with cause 201 stands for it |
| A German export | Its header is translated | The error says so. Statuses are translated too, so a table of headers would not have been enough |

## Two forms of masking that were known issues

`yes PASSWORD | passwd` and `sshpass -p $(echo PASSWORD)` now count as feeding a program, as `echo` into `chpasswd` did. So do pipes into `sshpass`, `su`, `kinit`, `cryptsetup` and `--password-stdin`.

NX-OS sends HSRP's `authentication KEY` alone, in the form of `authentication open`. Remembering each shell's mode would need state that a lost record breaks.
The one word after `authentication` is now masked unless it is a keyword that we know. An unknown keyword is hidden, which costs less than a key in the log.

## The drill's Linux host

The drill sent `show logging | include A|B` as one program's arguments, which no shell does, and its checker split those otherwise than the manual says.
The host now asks about the line's first program, without its quotes. Asking about each further program would need several answers for one command in the history, so the drill leaves them out.
