# A second reading of the limits on shells

A limit needs two histories that look the same, whatever the system keeps or asks. A model fixer that wrote none of these arguments tried, for each, to name something that tells the two apart.
This is by reading. Nothing that is named here was built.

## Arguments that fail

| Argument | What tells the histories apart | Verdict |
|---|---|---|
| An unlock with no lock and no date | The sender. In one history it has given up, and in the other it waits. A reply that it must follow, such as a 307 to an address that names the lock, reaches only the second | A choice, since programs that follow no redirect would break. A known issue |
| A standing name after a mark on one sign-in | Whether the shard has dropped or lost a login of that user, which it could note in one bit. The row's second history needs that, but the denial comes without it too | Forced only after such a loss. The rest is the price of resting safety on the directory alone |
| A mark, and a note of a long expired RADIUS shell | The audit log, whose record of the login names its sign-in. A bound on a shard's memory is none on what can be asked | Forced only once `audit_retention` has passed |
| A woken server and a new login in another region | A word from the shard to each server that it told of the dead login. It would lie in the server's socket at the wake. The argument weighed only polling | Forced only if that link is down too. It is a known issue, and no row |
| An ended shell beside a live login, where the mint offered the shared name | The name. The system chose it, to spare Linux and NX-OS an account | Forced only where the user picks the standing name. It is a known issue, and no row |

## Arguments that hold

| Argument | What we tried | Why it does not do |
|---|---|---|
| A closed name and a silent revoked shell | The missing stop record; the port; the TCP connection | A stop can be lost, and a connection with no session has had one. Ports of shared lines are constant or reused. The connection is the device's, and not the shell's |
| An IOS record takes another's address | The records' secrets, if they differ | A box that stayed can be given the other secret with its shells open. A stop record of the other shell would settle it, so only the row's form is forced, and not the README's wider one |
| A late one-packet login and a resent exec | A reset from the socket that the device has given up; the status RESTART | A proxy or a shared connection hides the first. A device may take the second for a failure |
| On IOS, a mark after a gap | The audit log | A login's record can be lost with the shard that held it. A RADIUS login's port is not spelt as a TACACS+ one is |
| A start record with no second Class | The audit log | It settles the line only if a single sign-in ever used it. With two, the record fits both |
| A login with no stop; a second Junos session; a start with the same bytes | A question to the device | TACACS+ has none. RFC 5176 has requests that end or change a session, and few devices take them |
| A `linux` host that may have turned to TACACS+ | The protocol of its next packet | The mint comes first |
| A shell that never asks, and a lost region's logins | A copy of each login in another region | A cut region must serve without one |
| A woken server with no lease | The same word from the shard or the witness | It can show a mark, but never that there is none. The 0.1 s before the denial remain a choice |

## Afterwards

The unlock's row was dropped, and the other two now name the lost login or the lost record. Both hold as they now stand. Latchkey gives the same answer without those losses too, which is no limit.
