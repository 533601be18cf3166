# What the status knows

## The problem

`latchkey status --wait` is the gate for the next restart. It passed a follower whose disk had hung for 20 s, and the next restart then stopped the region. It passed a member whose
audit copies were refilling, and a search then printed 38 of 360 records. With two directory disks hung, every region showed `current`.

All three had one cause. The status showed the role that each process believed it had, and a role says nothing of whether work gets done.

## What it measures now

| Question | Option | Outcome |
|---|---|---|
| Is this member a spare? | A limit on its slowest sync | Kept for feature level 2, where nothing else is sent, so that the gate works during an upgrade. It misses a follower that hears no leader |
| | Whatever its log has called unwell in the last 5 s | Rejected on paper. On a busy host some member nearly always has, so the gate might never open |
| | **Its ailment at this moment, or else the age of the last entry that it applied** | Chosen. An idle leader appends at least twice a second, so any cause of falling behind shows |
| Can a revocation be saved? | Count the members that look well | Rejected on paper. It would repeat the mistake |
| | **Take the first step of a change**, which commits an empty entry | Chosen. Each server does so every 5 s for its metric. In a cut the status takes 3 s |

Servers accept no calls, so each tells its witness its release, its audit disk and its exporters' lag once a second. That is a request of its own, because a poll is on the path of every lease.

Releases matter most before an upgrade is committed, which is when the new fields cannot be sent. Sending ahead of the committed level would have needed a second client for each witness.
The level that a process shows in its handshake says nearly as much, so the status derives the release from that, and adds "or later" where the observer cannot tell.

The gate does not wait for an exporter. A dead sink makes no restart less safe, and a restart is often how it is repaired.
