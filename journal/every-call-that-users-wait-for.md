# Every call that users wait for

## Problem

Only the devices' requests had been timed with care. `latchkey token` was known to take 0.66 s, and only one device. `bench/calls.py` now times 39 calls, by the command, the API and the Python client, and checks each answer.

## Method

`bench/calls.py OLD NEW`, and the same with `--large`, on a quiet machine of 32 AMD EPYC CPUs. The small pair of labs had 12 of them and the large pair 20, at the same time. The host withheld 27 CPU-seconds in 353 s. Regions were 80 ms apart.
Small is 600 devices. Large is 45,000 devices, 8,200 principals, 20,000 rules, 10,000 grants and a million marks. Each has 200 open logins, and no other load.
The releases took turns, three times for each call. Each cell is the median and the longest, in ms. No answer was wrong.

| Call | Small: 0.6.0 | 4d995869 | Large: 0.6.0 | 4d995869 |
|---|---|---|---|---|
| --version | 692; 718 | 325; 345 | 703; 704 | 313; 321 |
| login | 1,055; 1,070 | 741; 777 | 1,127; 1,158 | 726; 851 |
| token | 497; 552 | 468; 479 | 512; 594 | 464; 506 |
| token --json | 634; 644 | 518; 520 | 647; 648 | 481; 499 |
| token, far | 575; 584 | 545; 562 | 616; 636 | 512; 623 |
| tokens, 300 |  | 1,462; 1,471 |  | 1,546; 1,591 |
| whoami | 785; 847 | 566; 581 | 805; 820 | 576; 584 |
| access | 663; 686 | 536; 551 | 822; 871 | 640; 695 |
| access device | 648; 685 | 514; 534 | 820; 825 | 606; 648 |
| requests | 791; 819 | 546; 550 | 742; 794 | 542; 568 |
| status | 970; 982 | 707; 996 | 986; 1,099 | 721; 943 |
| get one | 691; 695 | 544; 562 | 776; 822 | 567; 583 |
| get devices | 830; 952 | 637; 645 | 2,116; 2,225 | 1,894; 1,959 |
| export | 888; 932 | 699; 733 | 2,669; 2,789 | 2,417; 2,517 |
| explain | 728; 861 | 611; 620 | 880; 888 | 684; 740 |
| logins | 970; 1,200 | 849; 1,052 | 1,373; 1,651 | 979; 1,247 |
| audit | 931; 1,000 | 849; 885 | 1,812; 2,087 | 1,184; 1,618 |
| dry run | 997; 1,027 | 736; 841 | 2,346; 6,826 | 919; 4,201 |
| apply | 1,387; 1,500 | 981; 1,008 | 2,930; 2,979 | 1,142; 1,163 |
| revoke | 1,253; 1,261 | 1,015; 1,080 | 1,429; 1,589 | 1,297; 1,302 |
| invite | 865; 932 | 614; 624 | 968; 1,133 | 665; 706 |
| backup | 963; 1,004 | 743; 782 | 5,531; 6,260 | 3,743; 4,941 |
| API code | 283; 286 | 202; 203 | 285; 289 | 216; 220 |
| API key | 3.9; 4.7 | 2.9; 3.0 | 2.7; 2.9 | 2.8; 3.4 |
| API token | 3.4; 3.7 | 3.7; 4.0 | 3.9; 5.1 | 4.7; 5.5 |
| API far | 86; 88 | 85; 85 | 86; 87 | 85; 85 |
| API access | 14; 15 | 10; 18 | 29; 40 | 35; 38 |
| API access device | 4.7; 4.7 | 5.8; 12 | 71; 79 | 67; 100 |
| API cluster | 171; 174 | 90; 91 | 170; 173 | 89; 94 |
| API devices | 14; 20 | 11; 14 | 646; 788 | 775; 857 |
| API explain | 2.3; 2.6 | 1.7; 2.1 | 5.5; 6.0 | 6.5; 6.9 |
| API logins | 88; 90 | 88; 90 | 91; 92 | 90; 92 |
| API audit | 172; 178 | 254; 255 | 174; 175 | 254; 256 |
| API change | 608; 611 | 360; 360 | 1,596; 1,840 | 392; 412 |
| API revoke | 269; 272 | 265; 270 | 269; 269 | 267; 269 |
| API metrics | 8.9; 41 | 18; 34 | 12; 39 | 12; 37 |
| Python script | 129; 181 | 138; 156 | 200; 202 | 196; 202 |
| Python token | 3.3; 3.6 | 3.1; 3.2 | 3.6; 4.6 | 3.2; 3.5 |
| Python, 300 | 656; 657 | 638; 657 | 677; 688 | 659; 663 |

`tokens` is new. A Python script is its start, a sign-in and two tokens. The API's connections are kept. It leaves out `ssh`, which is `token` and then OpenSSH, and calls that run for minutes, such as a drain.

## Where a command's time goes

The worst gap is the same at both sizes: a command takes about 0.5 s where its request takes 2 to 5 ms. This is `whoami` with its own cache and before the other changes, from samples of its stacks on four busy CPUs:

| Phase | ms |
|---|---|
| The JVM starts, and loads the cache | 105 |
| picocli | 55, with its classes in the cache. Otherwise about 50 more |
| TLS, Netty and the authority are set up. Meanwhile another thread makes the first keys, which takes 75 | 110 |
| Connect, and shake hands | 60 |
| Two requests, and Jackson's first use | 45 |
| Not accounted for, the exit included | 70 |

It is all computing, in code that runs once. With no compiler at all it takes 2.8 s. The least that a JVM with this cache could take is the first row and a handshake, about 120 ms, so we are at four times the limit.

## What was tried

Medians of nine runs on four CPUs, at a load average over 100. Differences under 30 ms mean nothing.

| Change | `whoami`, ms | Kept |
|---|---|---|
| As it was, with the cache of 104 MB that servers and members recorded | 605, 633 | |
| A cache of 45 MB that only commands recorded | 558, 519 | Yes. It replaces the one for `token` alone |
| Also picocli's classes rewritten from Java 5's format to Java 8's, so that the cache takes them | 497, 459 | No. It gains a tenth, but the build would alter a library, and we would ship that |
| On that, no method profiles from the cache | 428, from 493, and a fifth less CPU | Yes. The JVM compiled all that the rehearsal had made hot, at once |
| One compiler thread | 434, from 493 | No. It probably saves the same work as the row above |
| No relocation of the cache, huge pages, a larger young heap, Netty's events off, or its unpooled buffers | 467 to 518 | No gain |
| G1, which can map the cache's heap | An empty run took 130, against 111 | No |

We also start TLS, Netty's buffers and Jackson on two threads before the parser loads, and `--version` makes no commands. We did not time these apart. We guessed that the launcher's search for changed sources costs 100 ms, and it costs 12.

`latchkey tokens` mints for 32 devices at a time. 300 take 1.5 s, where 300 runs of `token` would take over two minutes. A second operand for `token` was rejected, since a script's output would then change its form with the length of its list.

`backup` now fetches four pieces at once. It went from 5.5 to 3.7 s between the releases, which have other differences too.

## What stands in the way

- The rest of a start is spread thinly over the JDK's TLS, Netty and Jackson. Only a native client or a resident helper would remove it. A program that cares should use the Python package, which starts in 0.15 s.
- A change or a revocation takes three to five round trips between regions.
- **An audit search by the API got slower by one round trip**, from 172 to 254 ms. We have not traced it.
- Listing 45,000 devices takes 0.8 s by the API and 1.9 s by the command. One of three dry runs on the large estate took 4.2 s, probably the server's first.
