# Level 4's samples

The three samples that each level has are written by a few commands. At level 4 they would have held almost none of its additions, which are mostly in rare states: a closed line, an override, a growth.

We weighed writing each state by hand. That needs every state's exact records, and nothing would say that one was left out. So `MomentPicker` runs scenarios of the simulation, and keeps each entry that first
holds a new part, with the snapshots on both sides. `StoredMomentsTest` finds the new parts from `@Since`, and fails if one is in no sample. Eight scenarios had to be written for parts that we did not reach otherwise.

It was shown to fail when a restore drops `goneUntilMs`, when the directory's tail is not read, and when `HoldLocks` does nothing. It also caught two real changes to level 4 before the release, after which the samples were made again.

Backups, a server's snapshot of the new image parts, and the audit folder's small files have no samples. The image parts are in the members' snapshots. A backup of 0.3.0 was verified, and restored in a dry run, by 0.4.0 on a lab.
