# An admin's plain slips

A model tester played an access team's ordinary day, and four things went wrong.

## Releasing one lock released an older one

A subject had one lock, and a second replaced it. Releasing "under investigation" therefore released "has left".

| Option | Verdict |
|---|---|
| Refuse a second lock | A lock must never be refused, and its reason would be lost |
| Keep only the first | Releasing it would release the second |
| **Keep each** | Chosen, from level 5 |

The newest stays where it was stored, so no decision reads anything new. A tool that locks every minute must not grow the list, so the 33rd replaces the 32nd.
A witness's late lock is still not added to a subject that is locked already, since three witnesses would add three.

## `deny: "clear ip bgp *"` missed that very command

As a regular expression it means any number of spaces. Reading it as a wildcard would change stored roles, and would be a guess. So a new or changed role is refused if a word is or ends in a bare star.
A star after a class, an escape or a group is taken, and so is ` *` before a word, as in `\| *count`.

## A sync reset what was set elsewhere

A row of a table replaced the whole record.

| Option | Verdict |
|---|---|
| The command reads the devices and merges | It reads 450,000 records to change one, and undoes an edit that comes between |
| A field that is left out always keeps its value | A YAML file could no longer take a group away by dropping `groups` |
| **A record can ask for a merge** | Chosen. Every row of a table does |

A NetBox export makes groups from three columns, and each replaces only its own. A group that was set elsewhere cannot be told from a tag that has been taken off, so Tags removes both: keeping a group would keep its grants.

## Removing a user named no shell that goes on

The editor already knew what a change revokes. The diff now lists that, and `apply` runs the report of `revoke` on it. So a new password, a dropped key, a prune and a new platform report too.
