# What a restore could still lift

Known issues 5, 8 and 64 and the exception in P19 were of one kind: some copy of a denial survived, and the restore did not use it. All of the changes below belong to level 7.

## A lost `deny_always`

The restore could only lock and remove. So for a veto that it could not make, it removed every grant of the veto's principals. That was both too much and too little. A veto for `"*"` removed all grants, and whoever joined the group later was under no veto at all.

A role that only vetoes gives nothing, so the directory may add one on a witness's word. `LostVeto` is such a role with its grant, named by a hash of what it denies to whom. The name makes a second witness, or a second reading of the log, add nothing, and so does a policy that the admin has already applied again. It replaced `LostVetoes`.

| Where the veto was | Now |
|---|---|
| A late witness's view or notices | It is added as the witness has it |
| A grant that the restore removes because it doubts its permits | Its vetoes stay |
| An audit record that cannot be made, or that an override lost | It is added. If its rules cannot be read, as when one was masked, it denies every command |
| An outline | The outline now carries the grant, which it had left out among the gifts. It may still lack who joined the group, so each principal whom the veto reached is locked |
| An audit record, with data below level 7 and no record of the commit | Those whom it covers are locked. A later member is not covered |

We considered adding the veto under its own names, so that `apply` would have nothing to clean up. That works only for a role with no permits, and would have needed both ways.

## A service's password

A restore ends every token and login, but not a password. The password's next login then revives every old shell that shares its line, also a revoked one.

| Option | Why not, or what it costs |
|---|---|
| End every password at a restore | Every poller stops until someone gives it a new password, even after a restore that lost nothing |
| Put the era into the login name | The same, since a program stores the name. And the refusal tells a thief the new one |
| Refuse passwords until `logins close --era` | That close needs every old shell on every device to be ended, which may take days |
| **Lock the passwords if a region gave nothing** | Chosen. One `unlock` for each password, and none if all three regions answered |

That lock is the only one that leaves a password usable afterwards. No login can have come under it, so a late revocation still finds the shell denied.

Reading the code found a second hole. A late witness handed over a device's revocation only as "retire its plain names", which does not change a password's name there. It now has the device revoked again if the lost directory had any service. That ends the device's logins from after the restore, once.

We first thought that an override has no step in which to take such a lock, and had P19 say so. That let a revoked service through. In `ServicesTest.norDoesAnOverride` the only region that has the mark is cut off, and the revoked password logged in elsewhere.
The log entry that begins the era is such a step. It now locks every working password, in the same jump of the view, so no follower sees the era without the locks. It has heard no region by then, so it always locks.
Lifting the locks once every witness and the audit log have been heard would spare the admin one `unlock` for each password. It needs more stored state for a rare event that ends every login anyway, and was not built.

## Changes that only a server's folder has

A server whose store is down fetches the directory's news for it, and keeps that in `for-the-witness.snapshot`. The restore now reads it (`LoosePages`). We expected those pages to follow on from the server's snapshots. On a real lab the folder had no snapshot yet, and the pages fitted only because the backup was fresh. So from pages beyond a gap it takes the marks and the removals of principals and grants, and says so.

## Records that the late region never saw

An outline says "some devices have left `core`". The witness turned that into the names of the devices that it had, and so missed those that were added during its catch-up. It now sends the groups, regions and edited roles too (`Unseen`), and the directory finds its own records.

## What no design can avoid

A revocation or veto whose every copy is gone: no backup, witness, snapshot folder or audit record that the restore or the new directory can read has it. The report gives that period.

## Tests

`LateAdminsTest`, `AuditReplayTest` and `OutlinesTest` have the vetoes. Their cases that expected removed grants now expect the veto itself to hold, also for a later member. `ServicesTest.noRestoreRevivesAShellWhileARegionMayKnowOfItsMark` and `LostDirectoryTest.aLockThatOnlyAServersFolderHasIsRestored` have the rest.
The simulation shares the restore's parts but not `Restoring` itself. That was tried once on a lab: the folder's lock came back, the password was locked, and `unlock` released it.
