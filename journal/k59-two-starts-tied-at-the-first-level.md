# K59: after an upgrade from level 1, a shell has another login's rights

**Found by** the simulation, in seed 591304547. [An earlier entry](evidence-that-was-thrown-away.md#the-last-sweeps) tells of it.

**How it showed.** Two logins opened 3 ms apart at level 1. After the upgrade one shell stopped and its login's rights ended, and the other was denied.

**Cause.** Level 1 ties a start record to the newest login that has none, so it tied each start to the other login. The migration keeps those ties.

**Not fixed.** Level 1 does not keep which ties were in doubt. The migration to level 2 is released, so members must go on making it in just this way. It touches only shells that are open at that upgrade, and a new login works.

**Test.** `DeniedShellsTest.aShellKeepsItsOwnRightsThoughTheFirstLevelTiedItsStartToAnotherLogin` is expected to fail.
