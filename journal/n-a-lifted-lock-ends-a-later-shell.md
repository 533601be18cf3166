# A lock that came and went in a cut ends a later shell

We found this in `restart-storm` at full scale (seed 90914). Two good commands of 11.7 million were denied as `locked`, 0.6 s after the heal.

A job had been locked and unlocked in east while west was cut off. It then signed in at east, and opened shells in west. West's catch-up passed through the lock on its way to the unlock, and a lock hit every sign-in, however new.
Notices carry locks and no unlocks, so in a long catch-up those shells stopped until its end.

## The fix

Our first guess was the server's own [quick denial](k106-an-owed-denial-comes-late.md), since the answers took under a millisecond. That now needs a view which has caught up. The test still failed, because the shard judges in the same way.

Nobody signs in under a lock. So from level 6, a view that has yet to reach a sign-in ignores the earlier locks on its principal, for its tokens and shells. The sign-in must be of the view's own era and salt.

We did not put the rule in `Marks` for every caller. Several test for a lock with a made-up sign-in of the newest index.

`CatchUpTest.aLockThatCameAndWentInTheCutEndsNoLaterShell` fails without the fix. `butASecondLockDoes` guards the other side.

## What is left

A look-up before a login names no sign-in, so it is still refused while the catch-up has the lock and lacks the unlock.
