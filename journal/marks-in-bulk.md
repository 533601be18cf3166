# Marks in bulk

## The problem

When 73 writers saved a million marks at once, [71 of 73 servers lost their leases](the-most-a-server-carries.md). Nothing held the writers back.
By the code, each request of 5,000 marks puts 10,000 audit records through its server's loop, and deposits half of them with the witness if the audit log is slow. And a lease holds only once its server has applied every batch before it.

## The change

- A server works on one body of marks over 32 KiB at a time. Others wait 5 s for a turn, and are then refused before anything is sent. A chunked body declares no size, and takes no turn.
- The directory's leader spaces batches of 500 or more at 25,000 marks a second. One that would wait over 3 s is turned away, which its server reports as `unknown`. A resend keeps its turn.

Small requests pass both queues, so one urgent revocation never waits for a bulk.

## Result

`faults/denial-marks-in-bulk-cost-the-leases.py` has 72 writers and three servers on four CPUs. One run each; a turn was then awaited for 3 s.

| | All saved after | Commands permitted | Denied | Late | Writes refused, unknown |
|---|---|---|---|---|---|
| f72c6623 | 65 s | 217 | 67 | 11 | 138, 123 |
| Both changes | 61 s | 1,661 | 0 | 0 | 716, 0 |

The two were measured only together. That run saved 16,000 marks a second, so the servers' turns probably did the work. The leader's pace is for clusters with many servers. Its rate is a guess, and no such cluster was run.

## Not built

A pace that follows the slowest server would need no guess, but one bad server could then hold up revocations.
The [gaps in notices](marks-ahead-of-bulk-edits.md#what-is-left) during a long catch-up are as they were.
