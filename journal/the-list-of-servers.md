# The directory lists the servers

## The problem

Only a region knew its own servers, and only in memory or on its own disks. That gave two false reports.

- `upgrade` did not wait for a server that was down while all three members of its witness restarted.
- After a region lost every disk and was rebuilt, a search lacked its records and exited 0 (`report-search-after-a-rebuild.py`). Nothing was left that knew of them.

## Where the list lives

| Option | Outcome |
|---|---|
| In the witness's log | Rejected on paper. A rebuild loses it |
| In the view | Rejected on paper. Each report would move the index and go to every mirror: 90,000 deliveries for 300 servers |
| In the directory's state, beside the view | Chosen. A report is one small command, and only an upgrade or a search reads the list |

A server reports when its lease is renewed, at most once a minute, and only while it is `current`. So it has no timer, and a restart inside a cut sends nothing. Three hundred servers make five commands a second.

## How a search sees a loss

The first idea was to note the time of each rebuild. But the runbook has the operator put back audit folders from backups, so a rebuild may lose nothing, and disks can be lost with no rebuild.
So a report carries the number of the server's newest acknowledged record, and a search checks that some member still has it. That sees any loss of a run's end, and stops complaining once the files are back.
It costs the first page one read of the directory and one stock from each member.

## What is left

- The list starts with level 5, so it cannot help the upgrade that commits that level.
- Records that a server wrote after its last report are not covered by themselves. That is a minute, or the length of a cut.
- A restored directory has an empty list, which the running servers fill within a minute. Their earlier runs are then no longer checked.
