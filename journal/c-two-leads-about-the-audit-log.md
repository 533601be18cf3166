# Two leads about the audit log

A model tester of the last fixes had no time for these. A model fixer followed both in the code, and changed nothing.

## A restart that looks like an older disk

A member takes a server for an older disk if its files go less far at a start than at its last word. The lead was that `audit_files` deletes a whole run at a restart, and so lowers that sum.

It cannot do so first. A file is spare only once a poll has shown it on two members, and the first poll after the files are read fixes the sum for that run.
That leaves a run that is deleted in the last 1.5 s before a crash, or that `audit_retention` deletes at the start. Either only doubts a member that has been silent since the server's last word. The search then exits 4 where 0 was true, until that member returns.

## An override's day of reading

If a server never returns, one server reads the log again every 20 s for about a day. We looked for a repair of an admin's that a later reading could undo.

| What is read again | Why it changes nothing |
|---|---|
| A whole change | It is remembered as read |
| A change with records missing | It has only marks, and each is remembered |
| A local lock | It is settled under its number, whether it stands or was released |
| A mark with no known outcome | It is remembered once made. If its subject or its author's right comes only later that day, it is made then, as the lost directory might have made it |

What remains is a cost, which we did not measure: each reading searches all marks and edits since the override, and holds them in memory.
Reading less often would leave a lost lock lifted for longer once its record arrives. Stopping the search at the override would miss the unlocks that cancel a mark.
