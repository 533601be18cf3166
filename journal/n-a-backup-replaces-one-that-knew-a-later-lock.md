# A backup replaced one that knew a later lock

**Found by** a model tester of backups, by reading.

**How it showed.** A late region's backup holds the locks that came ahead of its view. A backup through a cut region, whose view was as far but which lacked those locks, replaced that file and exited 0.

**Cause.** [K27](k27-backup-replaces-a-newer-one.md) compares the views' indexes. The heading said only *that* a file had notices, and not how far they went.

**Fix.** The heading has their reach, which is compared too.

**Rejected.** Comparing the two times needs no new field, but servers give one state different times.

**Test.** `BackupCommandTest.oneWithALockThatCameAheadIsKeptUntilAnotherReachesIt`.
