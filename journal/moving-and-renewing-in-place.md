# New addresses and certificates without a restart

**The problem.** A process read its peers' addresses and its certificates only at its start. To move one member, an operator restarted the 14 other processes, and the member's group stopped twice.

| Option | Outcome |
|---|---|
| A moved member announces its address on the link | Rejected on paper. Servers accept no links, and a member does not know at which address each region reaches it |
| Keep addresses in the directory | Rejected on paper. A server needs its witness's address before it has a view, and a region could not move a member inside a cut |
| Read the files again on a signal | Rejected. It is one more step on every host, and a forgotten one shows only when a certificate expires |
| Read the files again when they change | Chosen. `issue` and a copy were already the runbook's first two steps |

Each process hashes up to six small files every 2 s, on a thread of its own. Times of modification would miss a copy that keeps them, and inotify a swapped link to a folder.

A copy is not atomic, so a process may see a new certificate beside an old key. It takes the files only if the key fits, the certificate is valid and its own, and one of the listed authorities has signed it.
Open connections stay, unless their peer's authority was dropped. A restart used to end those, and a rotation after a leak relies on it.

A dial kept its first address for up to a minute of silence. Each attempt now asks again.

`MovingIT` moves a witness's leader and a directory member under a checked load, and replaces the authority meanwhile. No request failed.
Sealing keys and settings still need a restart.
