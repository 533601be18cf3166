# A region restored from backups

## The problem

A directory member keeps its promise record in its own region's witness. Restoring a whole region therefore rolled back the disk and
the record together, and the member took the old record for proof that its disk was current. We cut east off, saved a lock and spent
a code in west and central, restored west, and let it reach east alone. At 2775af4 the two elected a leader that had neither. The
locked job signed in, the code worked again, and after the heal three regions were `current` at one index with different marks.

## Knowing that a witness started cold

A store member's own record is in memory. If it is gone the machine has rebooted, and its disk may or may not have been restored.

| Option | Why not |
|---|---|
| The leader commits a "forget the promise" command if no member had a record | The members write new records first. A crash between the two leaves a restored witness that trusts itself |
| A flag for that doubt in the `standing` file | A new file version, which a member must write before it can know the committed feature level |
| A new field in the floor's question | The same: the floor is found before the state, and so the level, is loaded |
| **Put it in the term**, as eras are | Chosen |

A member that cannot show its disk to be current answers its peers with the last term of its *stretch* of 65,536 terms. That is
only honest, since it may have forgotten any of them. A member that takes its floor from such an answer starts at the end of the highest stretch, so the next
election is in a new one. The term reaches the disk before anything else happens, spreads by Raft, and needs no new format. The state
machine sees the stretch change, and forgets the directory member's promise.

The plan was to forget only if *no* member had a record. We forget if two lack one, because two members can commit without the third: a
member that was down during the backup and never rebooted proves nothing about what the other two did. One reboot still costs nothing.

## The operator's word

A power loss looks the same as a restore, so a power loss during another region's cut leaves the directory with no majority.

| Option | Why not |
|---|---|
| An API call | Nobody can sign in with a code at that moment |
| An option at start, like the override | Options get left in unit files. A left-over override is ignored unless it is needed, but this one would be obeyed on the day of a real restore |
| **A local command to the running member**, through a file that the member deletes as it starts | Chosen |

## Telling a shard that it lost state

Comparing log positions does not work, because a restored shard uses the same indexes again. Group time does: it never runs backward, and an idle log
has an entry every 250 ms. The shard remembers the gaps in its log's time. Directory members remember when it last committed, and move that note on only
once the shard has checked the old one, so a lost reply loses no evidence. A time inside a gap is proof of a lost entry, and a power loss can never
produce one. We kept the notes in memory, since logging them would add several directory entries a second for good. The price is that a restore
is missed if both other members have restarted since.

Two holes showed only once a test asked whether a forgotten shell could be revived. The shard first assumed that only marks *after it learnt* of the loss could have
hit a lost shell, though it may have caught up on marks before learning. Each gap now keeps the mark index at its start. And a shard that was overridden on three empty disks
began its era with an empty mirror, at the first feature level, where there is no record of lost shells. It now makes that record when it reaches the second.

## The chain

A false word from an operator, or two restored regions, can still fork the feed. Each view now carries a hash of its deltas. A page of deltas
names the hash that it starts from, and the reply to every poll already holds such a page, so servers needed no new message. The hash follows each
delta's own feature level and not the mirror's, since a mirror keeps its level when a restored directory falls below it.

## Evidence

`RestoresTest` plays the case above, a crash just after the restore, the power loss with the operator's word, a restore inside a cut, and a false word.
`PowerLossIT` follows the runbook on real processes.

## Snapshots after a power loss

Servers on separate machines were seen to find their snapshots "cut short" after a power loss. We guessed at a missing sync of the data, and were wrong. On ext4 with
unsynced writes dropped, we replayed the old sequence (write, `fdatasync`, rename) and the new one, which also syncs the folder:

| How the file was written | After the power loss |
|---|---|
| The old sequence | Whole, but the newest one had lost its name and was still `draft` |
| The new sequence | Whole, under its name |
| Copied into place with `cp`, and not synced | Under its name, and empty |

So the server's own fault was the lost rename, which is fixed. Only the last row gives "cut short". The likely cause is therefore old snapshots that the test itself had put back
shortly before, but that run's files are gone, so this is not proven. Every atomic replace now goes through `DurableFile`.
