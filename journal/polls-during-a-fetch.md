# Polls during a fetch

## The problem

With [1,000 servers](storms-of-300-and-1000-servers.md#1000-servers-an-import-and-a-million-marks), an import cost 333 of them their leases. All 333 logged that they were catching up, so their fetches were moving and no renewal had come for a second. They lost their leases in bursts, 240 of them within 0.2 s, which fits one reply better than dropped packets.

The logs do not show the replies, so what follows is a cause that fits, and is not proven for that run.

We had suspected a reply with no losses. But an import's losses can always be told, and a server that is told none needs the deltas whatever it asks. Reading found another way:

1. The server runs ahead by losses, so its view is some deltas behind its witness's.
2. The witness falls 200 ms behind a bulk change, and fetches notices. Those begin at the witness's index.
3. A mirror takes no notices beyond a gap. So that reply gives no lease, which is right.
4. The server then sent no further poll until it had fetched and built everything, though the witness might have caught up a moment later.

`SlowViewsTest` shows this for a fetch and for a build, in all of its worlds. Our first version of that test passed without any fix: the directory gives notices only when they save 128 KiB, so a late mark alone brings none.

## Options

| Option | Verdict |
|---|---|
| **Poll every 250 ms while the notices do not fit** | Chosen. It adds no way to a lease, and the witness gets no more polls than in any round |
| Poll during every fetch | A start or a change with no losses gains nothing, and each such poll is answered at once |
| Let notices lie over a gap that losses cover | It would also keep the lease while the witness *stays* late. But a notice edits roles and grants, and would be applied to an estate that it does not follow |
| The witness keeps notices of its own deltas, to bridge the gap | The same gain. Its loop would have to decode every bulk delta again |

**What remains:** a server that is behind still loses its lease if its witness is late for more than about a second at the same time.
