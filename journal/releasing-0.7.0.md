# Releasing 0.7.0

The release's code is commit 5f56f73e.

| It had to show | Result |
|---|---|
| A newcomer finds the way, and can explain the known issues | [A model reader](a-second-newcomers-read.md) found the three places in two minutes. **The known issues missed:** two of ten were explained rightly, and six in part. Fifteen rows were then rewritten, and no fresh reader has tried them |
| A check from outside, after the last fix | [88,784 calls broke no promise, and 50 of 50 planted lies were caught](c-the-last-check-of-0.7.0.md), on ee161d0a. Another of its rounds found the halt below. After that fix, only that round and the suite's own checks ran again |
| The fault scripts | [288 of 293 exit 0](c-the-rest-of-the-sweep-for-0.7.0.md). Four of the others are known issues, and one needs the whole machine |
| 15,000 clean seeds | **Missed.** [Eleven still fail](c-seeds-of-0.7.0.md) |
| The upgrade, the way back, and earlier releases' data | [Shown](c-upgrades-to-0.7.0-by-hand.md) |
| The suite within 30 minutes in a fresh clone | [Only just](tests-in-lanes.md) |
| The demo and the archive | The demo passed in a fresh clone and from the archive, before the last fixes. The archive's checksum and links hold. Its notices name 57 libraries and their licences, without the licences' texts |
| A line and a test for each open bug | Known issues 23 and 74 have no test in the project |

## A server stopped at a name

A model tester paused a server while a device asked about commands as `CORP\rancid`. On waking, the server had to say whether each late request seemed good, and looked for a lock on that name. No principal can have it, so the look-up threw.
In an exchange that is a denial. But deadlines run outside any exchange, so the failure reached the thread, and the process stopped.

| Option | Judgement |
|---|---|
| List it as a known issue, since the suite had already passed | Users of an upstream send such names all day, and a stopped server is silent where denials are owed |
| Look locks up without checking the name | It fixes this one name, and the next failure there stops the server again |
| **Deny whatever a deadline fails to judge** | It covers both of a deadline's questions, and can permit nothing |

`crash-woken-server-stops-at-a-name-that-is-no-principals.py` shows it from outside. Running the suite again cost the last half hour of the machine, which the device path's drills would have had.

## A record refused during a growth

The suite passed on ee161d0a. On 5f56f73e **`GrowIT` failed**, with no CPU withheld: one of 3,313 accounting records was answered "send it again" after 0.2 s, 1.5 s before the test's first kill. No promise broke.

The server logged `too few machines took them: null`, and that its log worked again 9 ms later. That was 2.4 s after the new shards' members had started. The null says that the last member to answer had taken the batch, yet `Keeper` found that the copies could not suffice and asked nobody else.
We infer that the growth changed which members count while the batch was under way. That is not proven. The halt's fix touches only authorizations, so we take the fault to be older.
There was no time to run the suite on a fix, so it is known issue 75, and the test is unchanged.

## Beside the baseline

`bench/peak.py --mix ios --warmup 10 --seconds 8 --no-rest --only latchkey`, alternating, on 32 CPUs that ran nothing else. The baseline refuses the default load's policy. Waits are in ms.

| | 6d4e0a4 | 5f56f73e |
|---|---|---|
| CPUs withheld | 0.2, 7.5, 3.6 | 2.4, 1.8, 4.3 |
| Every answer right and in time | Yes, no, yes | Yes, yes, yes |
| Cores | 8.0, 7.6, 8.2 | 9.4, 9.5, 9.2 |
| GB | 4.2, 3.2, 4.5 | 2.4, 2.6, 2.6 |
| A cached command's p99 | 9.0, 5,399, 104 | 79, 85, 666 |
| A redemption's p50 | 5.1, 3,923, 27 | 17, 17, 75 |

The waits follow what the host withheld, so no pair is fair. The release takes about a sixth more CPU than the baseline on this load, and less memory. Its packing of audit files, 0.8 cores in other runs, may be much of that. We did not split it.

## What we would do otherwise

Both this halt and the [lease that put changes off](c-seeds-of-0.7.0.md#a-lease-that-served-nobody-still-put-changes-off) were found by cheap checks that we had kept for the end. Seeds at idle priority cost nobody anything, and should run all the time.
