# A changed byte in the live audit file was passed on

**Found by** a model tester of the audit log, by reading. `report-export-passes-on-a-damaged-record.py` and `ShelfTest.aRecordThatChangesInTheLiveFileIsNotPassedOn` show it.

Only compressed files had checksums. A record that was damaged in `audit.jsonl` was exported, or copied to a member, as it then stood. One that no longer parsed was owed until the file was closed.

The file's format is released, and has no place for a checksum. So a process keeps one in memory for each page that it has written, and checks it at every read. A file that fails is put aside as a compressed one is, and its records come from the members.

The cost is a CRC of each batch and of each page that is read.

## Across a restart

Lines that an earlier process had written were still unchecked. Taking their checksums at the start passes the test that showed this, but would bless any damage from while the process was down.
So `Sums` also writes them to a hidden file, after each sync and with no sync of its own. It follows its file when that is closed, and is checked at the start.

Release 0.3.0 may close a file and leave its checksums behind. They count as another file's if neither of the first two stretches fits, and the first is 40 bytes, so that one changed byte never looks like that.
We weighed the inode's number instead, but a file system uses those again.

The cost is one small write for each batch, and one more read of the file at a start. The tests are `ShelfTest.norOneThatChangedWhileNoProcessRan` and those beside it, and the script's second trial.
