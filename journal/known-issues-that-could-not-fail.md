# Known issues that could not fail

Fifteen of the sixteen scripts of known issues were marked as depending on timing, and passed with any exit status, even that of a failed set-up. The mark is gone. A script must exit 1 and print a failed check, since Python also exits 1 when it cannot load one.

The first strict run caught `denial-server-that-runs-in-bursts.py`: at 3 ms in each 400, the server permitted all 400 commands. In the next run it denied 211. The script now also tries 3 ms in 1,000 and in 2,000, which in that run denied 66 and 5.

It also caught `denial-ended-login-bars-the-next-one.py`, which did not show. That and the other scripts about counted shells leave the list with the count itself.

## Seed 101696349 of release 0.4.0

It failed with a refusal that had no cause, and looked like a local lock that had followed a rename. The rename was 38 s old, and played no part.
The locked device's record was removed just after the lock, so its box fell into the network around it, and the lock rightly passed to that one address of the network.
The checker knew a box's own records only. It had accepted such a lock only when another box of that network happened to move. It now accepts one that holds exactly the removed box.
With only that change, the seed is clean at a7b024c6. Of the 600 seeds from 101692090, one still fails there, for another reason: in 101692412 a plain name did not come back.

## The server that runs in bursts, again

Three fixed paces were not enough. On one CI machine the server was silent at all three, denied nothing, and so failed the run by not showing its bug.
The wrong guess was that a harsher pace shows more. A server denies only when it nearly keeps up: with less time it is silent, and once it is warm it permits everything.
At 10 ms in 400 and in 1,000, two warm labs permitted all 400 commands. At 1 ms in 200, one denied 41 and the other none.

The script keeps its three paces and its limit of no denial. If they show nothing, it takes up to ten more rounds, with less time after permits and more after silence.
The search alone showed the bug in three labs of three, in its first round twice and its second once. No lab here began too silent and then recovered, which is what the CI machine needs.
This makes a false pass less likely, not impossible. The product's bug is not fixed.
