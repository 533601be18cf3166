# Who had access at an earlier time

An auditor could see who did what, but not who could have. `access --at` answers from the audit log, so nothing new is stored. The options were reasoned about, not built.

| Option | Why not, or why |
|---|---|
| Keep old estates | A year of them, in the directory or beside it, for a rare question |
| Replay the log from its start | Retention deletes the start |
| Undo each saved change, newest first | It needs each change's outcome, and a server that dies leaves that unknown |
| **Take each record's first `before` since then** | Chosen. An edit is logged before it is saved, and its `before` is true whether it was saved or not |

Requests have no `before`, so those that were approved then are made again from their steps. Those do need outcomes: an unknown approval counts and an unknown denial does not, so the list errs toward more access.

A lock is worked out from the locks and unlocks since. An unlock's record does not say which locks it lifted, so one case is missed, and the manual says which.

It refuses if a region's records may be missing, and across a restore or an override, which change the estate with no edits.
