# A crowd shares its answers

## The problem

In [the storm of 1,000 servers](storms-of-300-and-1000-servers.md#1000-servers-the-storm), the witness's leader fell behind and 96,501 good requests were denied. Its loop spent 31% of its time on pages of busy lines, up to 26% on listing all servers, and up to 19% on encoding replies.
With 300 servers that loop was already 92 to 97% busy in a storm, against 40% before it.

## The changes

| Change | What keeps it right |
|---|---|
| A crowded server reads one page of lines. It read sixteen, since the warm-up's copy of `Core` did not know of the crowd | |
| The leader gives the same encoded page to all who ask within 500 ms | A new index makes a new page. The server dates its question 500 ms earlier, so no login outlives its end. Earlier releases do not, so this waits for level 7 |
| It reuses its report for 1 ms for each ten servers | A new index, lock or leader makes a new one, since a token for an unknown shard is refused by the report's index. Under ten servers nothing is reused |

`CrowdStartTest` fails without each of the three, and without the page's index or its earlier date.

| Also weighed | Why not |
|---|---|
| Reuse the report for a fixed second | `status` would lag in every small cluster, for no gain there |
| Tell each server only its own place, and the votes on keys | It would also spare the leader 100 KB of TLS for each question at 1,000 servers. But it needs two new requests, with the old ones kept for level 6 |

## The question for many machines

Does `restart-storm.json` now pass at the peak with 300 servers of half a core? How much of the leader's loop does a start still take, and so what would 1,000 meet? Does an import then cost any of them its lease?
One machine cannot say, since there the servers starve long before the leader does.
