# Ways to lose or hide an audit record

Each of these was shown on a lab of a548f32, and now has a test in `CopiesTest` or `ShelfTest`, but for the last.

| Fault | Root | Fix |
|---|---|---|
| A file that was moved in was cut short | A name in the folder was taken to mean a whole file | It is read at once, but compressed or deleted only when the kernel grants a read lease, which it does only if nobody has the file open for writing. An archive is never replaced by other bytes |
| A slow member stalled the third copy | Only a failure made repair choose another member, and it sent 1 MiB for each sync | A copy that takes 500 ms shuns the member, and batches share a sync |
| `copies_owed` said 0 meanwhile | It counted only what no member held | Members report what only they hold |
| Undelivered records were not repaired past the retention | Repair knew the retention and not the exporters | Both ask the same claims. Members pass claims on, since a server that is away cannot tell a replaced member |
| A server with no snapshot deleted files | It took level 1, where there are no copies, for a fact | At level 1 it deletes only under a lease |
| Names were used again | The next number came from the files that were left | An empty file's name holds the highest. Renaming it needs no room on a full disk |
| A search was short and exited 0 | "All but one member" assumed that every record was on two | A member that answers must vouch for the silent one, from its last stock |
| A `noexec` temporary folder stopped compression | The library unpacks itself there | It is loaded from a `memfd` |

## What was weighed

- **Waiting until a file stops growing** needs no system call, but any pause in a copy that is longer than the wait loses records. It remains
  for files on which the kernel gives no lease, with a wait of ten minutes.
- **A mark on disk that a member has been refilled** would let a search be complete after a whole region restarts with one member missing.
  It says nothing of a damaged file or a slow copy, though. Vouching covers all three and keeps no state. Its price is that such a search exits 4
  until the member is back or replaced, although it may be complete.
- **Unpacking the library into the audit folder** moves the problem, since data disks are mounted `noexec` too.
