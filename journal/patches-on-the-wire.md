# Patches on the wire

## The problem

[Snapshots were flat pages](views-as-flat-pages.md), but the feed still sent servers what was asked for. So each of them hashed every mark three times and decoded every device, and a thousand servers all worked out the same result. A million marks cost one crowded server 27 to 30 CPU-seconds.
An earlier attempt built the patches on the witness's loop, and held that loop for 0.5 to 2.6 s. Its code is lost.

## The design

A member keeps the view from before each large delta for 10 to 20 s. The first server to ask from such an index has a patch made from there to the member's present view, on a thread of its own. Later servers get the same pages, and the patch's end is the next start. So a crowd follows one line of patches, and a slow server finds them ready.
A server with nothing, or one beyond the kept deltas, gets the patch from the empty view. It keeps most of those pages as they came, until a request needs one.

| Question | Chosen | Rejected |
|---|---|---|
| Which view does a patch start from? | The server's very own. It takes small deltas up to the next kept view | Applying a patch from an earlier view. A record that changed and changed back in between would keep its middle value |
| How many views are kept? | 32, before large deltas only. One costs about 1 MB for a thousand marks | One for each delta in the tail, which is hundreds of MB in a flood |
| Which cached lines does a patch void? | The member sends those slots of its own `Touches` that are newer than the start | Voiding every line, which sends all of a region's lines to its shard at each flood. Working it out from the two views, which cannot say whose tokens were marked |
| Staged chunks | They travel as bytes, and are decoded only if the switch then comes as a delta | Leaving them out, which halves an import's bytes. But a backup is a server's view, and a restore may step it by the switch's delta. It would then import nothing, silently |
| When does it begin? | As soon as the member runs this release. A server with no snapshot does not know the committed level | Waiting for level 7, which such a server learns only from the view that it is fetching |

The other shards still take deltas and images, since their logs must hold the same bytes on every member.

## Numbers

| A million marks, in batches of 5,000 | Deltas | Patches |
|---|--:|--:|
| A crowded server's CPU-seconds, all threads | 30 | 4.7 |
| Of which building views | 19 | 1.3 |
| Of which collecting | 6 | 0.8 |
| A lone server's, with a snapshot every 2 s | 7.2 | 5.9 |

The crowded figures are one run each, on a machine at a load above 100, and by different methods. The first is scaled from a run at 3,000 marks a second, and the second had the profiler on and includes 84 s of idling. The lone ones are one run each, side by side on a quiet machine that withheld under 0.1% of its CPU.

**We expected the lone server to gain as much, and it gained a fifth.** We think that its optimizing compiler had already made hashing cheap, and that the rest is its snapshots, but did not profile it.

**An import gained nothing that we could measure.** For 45,000 devices a crowded server spent 0.92 and 1.04 CPU-seconds, and one of 0.6.0 spent 0.86 and 0.84, in two runs each. Over half of each is what a server that has just started spends idle. We think that receiving twice the bytes takes back what building the view saves.
We had expected 1.8 s for 0.6.0, from a profile that included snapshots every 2 s. So imports should probably go back to deltas, for the reason below. We learnt this too late to change it.

## What it costs

- **An import's bytes double**: once as chunks, and once as tables. The second half comes all at the switch. With 1,000 servers and 45,000 devices that is 8 GB from two members, or 8 s at the [half a GB a second](a-restart-storm-on-many-machines.md) that each has reached. A change that takes rights away makes the requests that it may hit wait that long. With deltas the same wait was the servers' own CPU, which grows with their machines. If it ever shows, servers must fetch pages from each other.
- A member holds each patch twice, plain and encoded, while it is in use: 45 MB for a whole view with a million marks.
- The slots of `Touches` are now part of what members send.

## P9

| Rule | What it stops | Its planted bug is caught by |
|---|---|---|
| Each patch has a drawn id, which all its pages carry | Pages of two members, who may cut one patch differently, or of two histories | `PatchPublisherTest` |
| Pages count only in their order | A repeated page in place of a lost one | `PatchPublisherTest` |
| A patch voids the lines that its deltas would | A cached yes that outlives its mark | `PatchesTest`, in the simulation |
| It voids all lines if one of its deltas would | The same after a close or a drain | `PatchPublisherTest` |
| A member that takes an image forgets its kept views | A patch across two histories, which would lack the new one's older marks | `PatchPublisherTest` |
| A member's own mirror takes no patch | Members whose logs differ | `PatchPublisherTest` |

The fifth was **missed** at first. The test's two histories had the same view at the patch's start, so the patch was right by luck.
That a patch fits only its own index and chain is the snapshots' rule, and the same code.

One trap was found by reading. A server of another history refuses a patch and asks again. If asking kept the patch alive, it would never get the whole view that mends it. So only a request for a later page counts as a use.

On a lab, `faults/revocation-tampered-snapshots.py` restarts four servers six times, with eight kinds of tampering, while connected, in a cut and after a restore. All 27 checks held before this change (seed 10945120) and after it (seed 169939994). Pages on the wire are mixed only in the unit test, since a lab's links are authenticated.
