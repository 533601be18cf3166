# K43: a revoked connection with no shell opens one later

**Found by** a model that read the manual's assumptions. It had no script.

**How it showed.** We reproduced it on a shard's state machine. A revoked login's only shell stops, so its line empties. The user logs in again under the plain name. The old SSH connection asks for a shell, and is permitted.

**Cause.** No record says that a connection has ended, only that a shell has.

**No fix that keeps the plain name.** Take two histories. In one the old connection asks for that shell. In the other the old connection is gone, and the new one asks for its second. The exec request has the same name and remote
address in both, and a shared line's port means nothing. So any rule gives both the same answer, and one of them is wrong. The two differ only if the new login has another name, which means that a name which a mark has hit never comes back.

**Considered and dropped.** Retiring the name does cure it. But the manual promises the plain name after the last stop record, and programs that keep to the plain name rely on that. It also would not be enough:
a connection that is revoked after its line has emptied is known to no shard, so each mark would have to retire the name on every device that the principal has ever used.

Make the device end a connection with its last shell, or give it an idle time-out.

**Test.** `RevivedShellsTest.aRevokedConnectionWithNoShellOpensNoneBesideANewerLogin` is expected to fail.

We weighed retiring the name again, for this and for the lost start on NX-OS. It cures only the half in which the mark comes before the newer login. An engineer's logout is a mark too, so every engineer would lose the plain name
within a day. Retiring it only at an admin's mark breaks the promised return of the plain name just as surely, in the commonest case.
Denying every exec but the new login's first fails if the old connection asks first. The manual has [the proof](../../docs/internals/shells.md).
