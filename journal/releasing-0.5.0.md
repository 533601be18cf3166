# Releasing 0.5.0

## Level 5's samples

Level 5 added about 240 components, cases and constants to logs and snapshots. We ran whole classes of scenarios through the picker, and kept each scenario that held a new one.
That left 54 which no test's scenario reaches, mostly of change windows, upstreams and syncs, whose tests use real clusters. `SampleScenarios` now makes those.

The last one missing was `Account.rank`, and it showed a hole in the test. From level 5 a snapshot holds accounts and devices as packed bytes, and `Tap` did not listen to the codecs that unpack them. It does now.

The first samples lasted under an hour. Sign-ins then gained a salt, and two of the stored tests failed on them, as they should. The backup and the audit files come from a lab of f72c6623, and hold no sign-in.
The shapes and samples of levels 1 to 4 are byte for byte those of a7b024c6.

## A release that was moved

We renamed a built checkout, and every drill in it died with a null pointer. The JVM accepts a class cache whose jars have moved together, but its classes then have no code source, and the lab used that to find its own jar.
It now asks for its class file as a resource. `DeployingIT` moves a rehearsed archive and runs the demo.

## Planted bugs

All 70 were caught, on the code of a0769b24. The fixes after that were checked only by the suite's sample of six, which also shows that the others still match the source.

## Left out

| Change | Why |
|---|---|
| TACACS+ threads that help a late one | [Two drills were far worse with it](one-late-thread.md) |
| Keeping a returning server's ports closed | [A seed fails with it](a-region-returns.md) |
| Counting `drain --lost` as a second home in the simulation's checker | It would excuse seed 930000399, in which a good login is refused. That is a known issue instead |

Seed 970000125 of `--draining` also fails, with the fix of cc679c2f: a stand-in's token got `no_store` in a stalled step. We suspect the fence for renames, and have not traced it.

Two changes to tests had a second reader. `TwoShards` now decodes an entry at the level that wrote it. A drill's set-up now tries its standing marks 60 times, where it was 10, since bulk marks are paced; that is before time zero, and no judged request is affected.
