# Proving the audit log

## The problem

Records had numbers and three copies, but whoever could write to the disks could change all three, and an auditor could show nothing to an outsider. The check must name what was changed, dropped, moved or added. It must stay silent for retention, repairs, crashes, rotations and upgrades, which is the harder half.

## The choices

These were settled by reasoning, and only the last column was built.

| Question | Rejected | Chosen |
|---|---|---|
| What is chained | Each record's hash in the next. That is 16 bytes that do not compress, which doubles a record | A hash for each 1,024 records, in a checkpoint that names the one before: about 0.1 bytes a record |
| Where checkpoints live | A file or a stream of their own, which would need its own copies, repair, retention and export | They are records |
| The key | One for the cluster, which any server could use in another's name | The process's key for the link. Its certificate is in each checkpoint, so a renewal needs no step, and `openssl` needs only the authority |
| When a batch is hashed | As it is numbered. A refused batch may be on no disk, or on one, and would look like a drop | Once its outcome is known, while the next batch is being synced. Refused ones are signed as such |
| Naming one record among 1,024 | Smaller stretches | Two sums of the records' hashes, one weighted by place. Their differences' ratio is the place of a single change. It only points, and the hash proves |
| Retention | A signed note of each deletion, from three machines that delete at different times | Each checkpoint states the retention, and its time |

A checkpoint is written only once the one before it is kept. Otherwise a crash after a refused one would leave a hole in the chain.

A run's first record is a checkpoint that covers nothing. So a run with no checkpoint, at a time when the cluster was at level 7, has been made up.

## What I changed my mind on

I first signed once a minute. But a lab is stopped by a kill, so a short trial left every record unsigned, and so would any crash of a quiet server. A process now also signs after a second's silence. It earns one such turn a minute and can save 30, so a trickle costs at most two checkpoints a minute.

## What a checkpoint could leak

A reader who is not an admin sees `bad_credentials` where the record says `locked`. With the hashes, that reader could test which it was, and so learn that a password was right. A search therefore withholds the signed text and the signature from all but admins.

## The end of a run that crashed

Up to a minute of records, or 10,240 at the peak, followed the last checkpoint. In one outside check that was 13,000 of 288,000, and anybody could have changed them unseen.

| Option | Verdict |
|---|---|
| Sign every batch | It leaves no gap at all. But a light server's batch is one record, so a signature would take five times the room of what it signs |
| A key that moves on with each batch | The same room, and whoever checks would need a secret |
| The server's next run signs the end | A destroyed server has no next run, and a stopped one's disk is open to change for as long as it is down |
| **Store members sign it** | They got the records from the server over TLS, and are still running |

A member that holds the last record of a run looks at it once its writer has a newer run or has fallen silent, and the end has stood still for 2.5 s. It reads back to the last checkpoint, from other members if need be, and writes a **seal** into its own log. That is a checkpoint with `sealed_by`, so it is copied, exported and checked by `openssl` like any other.

The danger is that a member launders a forgery: add records to its disk, and it would seal them. So only seals within five minutes of a run's first count, none counts after a clean stop, and `audit verify` prints when the first was made.
A server that was only paused is sealed too. That is harmless, because seals are checked beside the run's own checkpoints and never in their place.

**No design can do the rest.** If every machine stops at once, whatever signs afterwards can only sign what the disks then hold, unless each batch was signed. And even then a run whose last batches were removed looks like one that crashed a little earlier, to anybody who kept nothing outside.

## What it cannot do

- A record that is added after a crashed run's seals looks like a batch that only its server's disk had, and both are listed as `unsigned`.
- Lines that have only changed places are seen in a server's files and in segments, but not in a member's other files, where repairs arrive newest first. Their order is in their numbers anyway.
- It holds every stretch in memory, so a check of billions of records has to go run by run.

## What was run

A model tester who had not written the code ran `faults/loss-audit-records-under-faults.py` on c4fdebd4. A server and a member were each hung, filled, crashed and destroyed. All 261,400 acknowledged records were found once and unchanged. `audit verify` left none unsigned, listed three runs as sealed, and found one flipped bit, though it printed that twice. All eight forgeries of signed and sealed records were named.

On a lab whose authority was rotated under a running server, `audit verify` raised no alarm, and a changed file showed as a warning in `status`. On a terminal a long search showed its progress, and Ctrl-C ended it in 0.35 s.

One drill with nine faults failed. It ran 18 processes on four CPUs, and all three regions were overloaded from its first second, before any fault. It had 91 late logins, 21 late commands and 9 denials for want of a lease or of room, but no wrong permit, and none of 37,893 records was missing. Members wrote eight seals in all, so those were not its load. [It was traced later](audit-against-its-targets.md#the-drill-that-failed-on-four-cpus), to a want of CPU.
