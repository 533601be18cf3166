# Trying and undoing a change

A model tester took `show running-config` out of a role. The dry run showed only the rules, and the next of 5,200 backups was denied. Applying an earlier export to go back left the change's new grant in place.

## The replay runs on the server

| Option | Why it lost or won |
|---|---|
| The command fetches records and an export, and judges them | An hour of the peak is 270 million records, or 90 GB of JSON. And the command may be of another release than the servers |
| Members judge their own files | No records would travel, but members would need the planned estate, which is only a server's draft |
| **Members count, and the server judges the counts** | The dry run has both estates in hand, and calls `Rights.permits` as a device thread does. 72 million groups travel in 605 MB |

Both estates judge every command. Comparing with the recorded outcome would blame the change for all that has changed since.

Grouping saves less than we guessed: 90 million records are 72 million groups, since a shell seldom repeats a command. What saves most is reading nobody whom the change cannot concern.

## Where the time goes

`bench/replay.py` on 4 CPUs, which the whole lab shared, on a busy machine. The log had 90 million records, a third of an hour of the peak. One run each.

| Change | Wall | The server's CPU | Members' CPU |
|---|---|---|---|
| Everybody's role, first version, quick compiler only | 182 s | 183 s | 297 s |
| Everybody's role, rights looked up by likeness, full compiler | 65 s | 52 s | 170 s |
| One job's group, the same | 8 s | 2 s | 23 s |

The second row has two changes, which were not timed apart. In a profile of the first, a third of the server's time went on looking up rights for each pair of user and device, and nearly half on judging. Both found the same 2,312,655 denials.

The CPUs were busy throughout, so this is all computing. A whole hour needs about 670 s of CPU, of which 160 s are the server's. That is about 21 s on 32 CPUs if it spreads evenly. The server uses half of its CPUs, so one with fewer than six would miss the minute. Counting costs members 1.9 µs a record, and is the next thing to cut.

The same run imported 45,000 rows of ISE's CSV in 4 s, and applied them in 19 s. A wider export, with all 50 columns and saved as Excel does with semicolons and Windows-1252, took 23 s for both. It cannot be reverted, since one change may remove only 25,000 devices.

## The full hour

That estimate was wrong by three times. On 32 quiet CPUs, with 90 million records in each of three regions, the replay took 65 s and used 7 of the CPUs. The lab tells each process that it has five, the server judged on half of those, and the members waited for it.

| Three runs each | Wall, s | The server's CPU, s | Members' CPU, s | CPU that the host withheld from the whole run, s |
|---|---|---|---|---|
| Half of the server's CPUs (b4d56d84) | 67.0, 63.5, 66.4 | 140, 132, 138 | 333, 327, 321 | 7, 1, 2 |
| All five, at a low priority (8e52a7cc) | 39.7, 35.0, 29.3 | 179, 163, 140 | 426, 376, 288 | 319, 119, 0 |
| One job's group, the same commit | 7.0, 5.0, 4.5 | 3, 3, 2 | 91, 80, 70 | |

The two commits ran in separate turns. Every run judged the same 226,889,850 records of commands, and found the same 6,945,900 denials. The second commit also skips a look-up between two groups of one shell, which gained nothing that we could measure.

The server's five threads are busy throughout, so it is still the limit: 140 s of CPU on five is 28 s. In its profile, 55% is judging each distinct command under both policies, and 12% is numbering names. With enough CPUs the members' 290 s on 36 threads would allow 8 s. We did not time commands beside a replay. The priority is that of the audit log's searches.

To make the records, with the classes of the tests:

```sh
java latchkey.audit.disk.ManyRecords RAW 90
java -DindexOnly=true latchkey.audit.disk.SearchBenchmark RAW RECORDS
bench/replay.py FOLDER RECORDS
```

## What a replay cannot know

A count has no time, address or kind of sign-in. So if a changed grant depends on one of those, an answer that seems to stay is reported as not judged. A first draft said so of every changed grant with any condition. That would have hidden all commands under an imported `expires`.

A command may have both a permit's record and an accounting record. Adding them would double the prediction, so a group takes the larger of the two, plus its denials.

## Revert runs on the server too

A command could read the `edit` records, check for conflicts and call `apply`. But another change could come between its check and its write, and a retry would see its own first attempt as a conflict. On the server the check is part of the plan, which the directory refuses if it was overtaken.

A conflict is a record that differs now from what the change left, so one that was changed and changed back is none. Principals are never reverted: an old record can hold an emergency key or an identity, and putting that back would revive a credential. Old device secrets are not in the log at all. A partial undo must be asked for, since a silent one looks like a whole one.

A revert inside a cut took over 15 s to fail, as a model tester found. The search looks back over four ever longer periods, and each waited anew for the silent regions. They now share what they know of those.
