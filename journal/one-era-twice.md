# One era twice

A standing name's tag is a hash of an index, so no index may be used twice. The clock gives one era for each minute, or from 2029 for each quarter hour.
[Two restores](login-names-from-outside.md#two-restores-in-one-era) in one era had been told apart by the second at which `restore` ran. Overrides had not.

`OneEraTwiceTest` loses everything twice within a minute, and revokes a shell in between.
Before the fix, that shell ran again after two overrides, in both worlds tried. After a restore and then an override it stayed denied, but the indexes went back, so the horizon lay below the restore's sign-ins.
An override and then a restore was sound. All four orders now pass.

| Option | Judgement |
|---|---|
| Put the second into the override's term | Not built. Terms are shared with the frozen levels, and the floor does not know the level |
| Wait until the era has passed | Not built. It adds up to a minute to an outage, and later up to 15 |
| Take the second from the time of the era's first entry | Chosen. Every member has that time, and one rule serves restores and overrides. It also covers the output of one `restore` being used twice |

The first entry can come long after the era was chosen. And a disk of the present era takes the next one, before the clock gives it.
So the count starts 15 minutes before the era, and runs for 4,096 s before it starts again. An era usually leaves about 6% of its indexes unused, and at most 25%.

Distinct indexes brought a fault of their own. A witness that saw only the first beginning took the second for a catch-up within its era, and so lifted its own locks, in four worlds of four.
It now hands over what it denies before any image that is 65,536 indexes ahead, except in the first era. The directory takes that from any index below its own first.

## What is left

- A backup or disk from below level 5 still begins at its era's first index, since those levels are frozen. Two restores of it in one era, each followed by an upgrade, can give the same tags. That was not tried.
- Two beginnings of one era that lie a multiple of 4,096 s apart use the same indexes. So do any two while the log's time is ahead of every clock.

## A hold for sign-ins, not merged

A salt cannot end the first history's sign-ins below level 5, since a frozen view has no place for one. Branch `admit-era-hold` instead gives witnesses nothing until the clock has left the era, if the era began at its first index or the log's time is ahead.
That adds up to a minute to such a restore, or two if it took the next era, and fifteen times as much from 2029. Three cases of `OneEraTwiceTest` then **fail**, because they allow a minute for the whole recovery. The other 14 pass.

## The salt in sign-ins

The hold would also have missed the output of one restore that is used again later. From level 5 a sign-in now carries the salt at its epoch, and one of the present era with another salt is revoked. So is an invitation that it made.
No clock enters into that. A cluster that was never restored has no salt, and its credentials keep their bytes.

| Option | Judgement |
|---|---|
| Check bits in the serial, with no new field | No. An engineer's has 40 random bits, and with 20 left one logout would now and then end another sign-in |
| The salt in the credential's text alone | No. A server reads that before it waits for a lease, and so by a view that may be old |
| A field of `SignIn` | Chosen. Servers, witnesses and the directory each check it by their own view |
| End unsalted sign-ins at the upgrade | No. Every cluster that was ever restored would sign everybody out |

A view with no salt yet cannot tell a sign-in of another history from one after an upgrade that it has missed. It answers `no_lease`.

What is left is a sign-in that was issued below level 5. Two frozen views are then the same byte for byte, and so is a sign-in of either.
