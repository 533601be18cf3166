# Known issue 37: why it stays

Revoking one sign-in ends its user's shells under the standing name, even if that sign-in never logged in. We looked for a fix, and built none.

A shell may stay open after its login has expired and been dropped, and the next login on its line revives it. So to spare a line, a shard must know that the revoked sign-in **never** logged in there.

| Option | What stands in the way |
|---|---|
| Spare a line that has never lost a row | It needs a note for good of each line that has. And a line in daily use always has, so plain use would gain nothing |
| A filter of all sign-ins that have logged in, for each principal | It fills up, since a sign-in of any age can be revoked |
| Spare the line if the revoked sign-in is newer than the line's last dropped row | This would work. A mark names a sign-in by its serial, which has no date, and the view gives only the newest mark of a principal. So it needs dated serials, a list of each principal's marks, and a date for what a shard has dropped or lost |

The third changes three formats that P6 rests on, to spare a shell whose user can log in again. It errs toward denial today. Only Linux has to use standing names, and there the checks are advice.
