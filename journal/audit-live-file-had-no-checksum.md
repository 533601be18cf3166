# A changed byte in the live audit file was passed on

**Found by** a model tester of the audit log, by reading. `report-export-passes-on-a-damaged-record.py` and `ShelfTest.aRecordThatChangesInTheLiveFileIsNotPassedOn` show it.

Only compressed files had checksums. A record that was damaged in `audit.jsonl` was exported, or copied to a member, as it then stood. One that no longer parsed was owed until the file was closed.

The file's format is released, and has no place for a checksum. So a process keeps one in memory for each page that it has written, and checks it at every read. A file that fails is put aside as a compressed one is, and its records come from the members.

The cost is a CRC of each batch and of each page that is read. Lines that an earlier process wrote to a file which is still uncompressed are not checked.
