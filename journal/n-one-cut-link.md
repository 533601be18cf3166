# One cut link denies a region's devices at another region's servers

**Found by** a model tester of the record, with `denial-one-cut-link-denies-a-connected-region.py`, and in three rounds under load. It is open.

## How it showed

Only the link between west and east was down. Both said `current`, and both saved changes through central. East refused a mint for a device of west with 503,
and answered FAIL to a good shell of that device, for as long as the link was down. The device's own region served it throughout.

Earlier checks had these cases too. The outside checker counted them under `~across a cut`, which is no violation, though P7's limit speaks only of a region that is cut.

## The cause

A server asks a device's home shard directly, or through one of that shard's followers. All of those are in the device's region. The directory has a member in each region, so the same rule finds a way round for it.

## Why it is not fixed

No fix was tried. One exists: a member in the third region could pass the request on. But a member passes on requests only to its own group's leader, so this needs a new message, a rule for who may speak for whom
across groups, and a leader search with two hops inside a command's 1.75 s. There was no time to test that before the release, and the present answer errs toward denial.

The script is expected to fail, and the README lists the issue.
