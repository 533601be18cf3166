# K112: renaming a device lifts its lock

## Who found it

A model tester of recorded runs.

## How it showed

An admin's inventory file renamed a locked device, and the box took logins again. A rename that was held up did the same to a newer lock.

## The cause

A lock was on a name. Only callers who were no admins were kept from such edits.

## The fix

From level 6, `BoxLocks` gives each lock to the record that takes the locked address, in the same step as the edit, so no race can lose it. That covers a rename, a swap, a box cut out of a locked network, and a removed box that comes back. A lock keeps its number. A renamed device leaves none on its old name.
A server refuses an edit that drops a locked box into a wider network. If a lock races that edit, the whole network is locked. At level 5 a server refuses every such edit.

## Tests

`BoxLocksTest`. The simulation's checker now expects locks to follow boxes.

## What it costs, and what was dropped

Refusing all such edits is simpler, but makes an admin unlock a box in order to rename it. Locks on single addresses of a network would be a new kind of lock for every reader.
If a locked record moves and another takes its old address, both are locked, since either may be the box. So is a removed name that comes back at a new address.

An unlock that names no lock can still lift one that was saved while it sat in a proxy. The server gets the same bytes at the same moment as from a caller who sent it after that lock, so it cannot tell them apart. `--lock` is safe.
A subject's 33rd lock still replaces its 32nd. Refusing it would fail a whole group's lock, and with no bound an unlock takes quadratic time in the directory.

## Second pass

A model tester of this fix gave a locked record a new address and then renamed it. The rename cleared the old name's lock, through which the vacant address was locked. A name now keeps its lock while it has such an address. `apply` also says when a record inherits one.
