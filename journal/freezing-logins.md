# Freezing a shard's logins

## The problem

A snapshot copied every login on the member's loop. If a tenth of the peak's logins get no stop record, the default
lifetime leaves 8.6 million, and we estimated that walking their tree would stall requests for half a second or more.
That came from reading the code. We measured no such stall, before or after.

## Options

| Option | |
|---|---|
| Keep the tree, and copy it | The stall grows with the logins |
| Pages of 1,024 slots, all cloned for each snapshot | Not built. Pages are sparse, so that would copy some 350 MB |
| **The same pages, shared with the snapshot until one is next changed** (0e85a76) | A freeze costs one step for each page. The stored form is unchanged |

A page stays while one login in it does. In the thirty-minute run, 127,000 logins lay in 880 pages, at 28 bytes each.

## What is left

Receipts and stop records are still copied on the loop. They are bounded by time, at about 440,000 together at the peak.
