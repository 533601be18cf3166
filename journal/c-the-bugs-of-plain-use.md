# K201 to K223, checked again from outside

A model tester who had written none of the fixes ran each bug's script, and then other inputs of its kind. The build was 4906e8b1 unless a row says otherwise.
Everything ran on four CPUs beside a soak, so no figure here is a fair wait.

| Bug | Its script | Other inputs | Test in the suite |
|---|---|---|---|
| K201 | Passes with 230-character lines: 2.7 million commands, a heap of 67 to 81 MB. 0.6.0 kept 300 bytes for each | The soak below | `CompiledRolesTest` |
| K202 | Passes | | `HungDiskIT`, with users' flags |
| K203 | Passes | A snapshot over a link of 23 KB/s | `ThinLinkTest`, which now has that case |
| K204 | It has none | | `CeilingTest`, and now `CeilingIT` on a cluster |
| K205 | Passes | 32 other commands with secrets. **Two leaked**, `7z -pSECRET` and `xfreerdp /p:SECRET`, and are fixed | Several, [read again](c-second-reading-of-closes-and-spare-names.md) |
| K206 | Passes, since drops are counted | 3,000 packets from 600 senders now [wait whole](bugs/k206-radius-bursts.md#twenty-sockets-after-all) with no setting | `RadiusListenerTest` |
| K207 | Passes | 12 strings in GBK, Shift JIS, KOI8-R and broken UTF-8 get 12 records, and come back as sent | `DeviceTextTest` |
| K208 | **Fails**: 471 of 480 denials are late or missing, at 2% of a CPU with one server | With two servers, the script in `faults/` passes at 2% | `faults/` only |
| K209 | It has none | A role at 15 that only denies gives no token on four platforms, and raises nobody's privilege | `RolesThatOnlyDenyTest` |
| K211 | Passes | | `NoNativeLibrariesIT`, with users' flags |
| K212 | Both pass | | `LoginNamesTest` |
| K213 | It has none | A lower role with two denies keeps `show` and `ping` beside a higher one | The patterns' property test |
| K214 | Passes, but **proves little**: the CPUs were full, and the control's p99 was 1,167 ms against 438 | | `CompiledRolesTest` |
| K215 | Passes: 4.4 ms, then 16.0 with syncs 10 ms slower, and 17.0 after a restart | | A unit test |
| K216 | Both pass | HEAD and OPTIONS on five paths, in HTTP/1.0 and 1.1 | `ResponderTest`, `HttpsListenerTest` |
| K217 | Passes | Clashes by capitals, by two spellings of an IPv6 address, in a chain of three, and with a stored device, in a file with a BOM and CRLF | |
| K218 | Both pass | | |
| K219 | Both pass | 11 spellings of an address, and 1, 7 and 200 bytes of padding on commands and records | `AddressSpellingsTest`, `PaddingTest` |
| K221 | It has none | `--would-deny` with no upstream exits 1. The rest was not tried | See [its entry](bugs/k221-false-reports.md) |
| K222 | It has none | Read only: each fix has a step in `console.mjs`. One item is known issue 58 | `ConsoleIT` |
| K223 | It has none | A wrong secret is traced, but **its reason was masked** as `wrong key: [secret] [secret] in a [secret]`. Fixed | `SymptomsTest` |

K210 and K220 went with the redesigns of leases and views, and are measured there. No script was run against 0.6.0 again, and only the new tests of K203 and of closes were seen to fail with their fix removed.

## What remains of K208

| Case | Can a design avoid it? |
|---|---|
| The device has one server, or all of its servers are starved | No. A process with 20 ms of CPU a second cannot answer 60 commands, and a refusal makes a device with a fallback run the command. Only the device's own `no_fallback` helps |
| The first moment of a starvation | In part. Nothing can be done before a first stop shows it. But connections that a worker has accepted wait for that worker, and the watching thread could shut them itself |
| A stop of over 3 s with no warning | No. That is a pause |

In a [round under load](c-outside-check-of-0.7.0.md), two servers were starved. Of the denials that they owed, 76 went to a closed port, so that a device would ask its next server, and one came late.

## The soak

`faults/soak-every-heap-ends-level.py` sends commands that all differ, from jobs and devices that have never asked before, under a new role and grant each second or two. It measures all 15 heaps after a full collection.

| Run | Load | Growth in the second half | Level within 2 MB? |
|---|---|---|---|
| Names are added and removed. Stopped at 12 minutes | 286,000 commands | 4.2 MB at the directory and 5.6 at a server, in 6 minutes | **No** |
| 30 minutes, on an estate that stays | 1.46 million commands, 1.57 million records, 11,380 jobs, 13,656 devices | 0.7 MB at the directory, 1.3 to 2.2 at a member, 2.5 to 4.7 at a server | **No**, for the three servers and one member |
| 16 minutes, with the second half coming round to the same names. A later build, f6e059e0 | 602,000 commands, 648,000 records | 0.3 to 0.4 MB at the directory, 0.1 to 1.4 at a member, and servers shrank | Yes |

- **A removed principal or device costs about 1.2 KB in every process, for good.** That is by design: its retired names, lineage and revoked keys are never dropped, since its shells may stay open. A million removals would take over a gigabyte. We had expected the first run to end level, and had forgotten this.
- In the second run, all that grew was kept for a device or user at its first request, or was the feed's backlog, which is bounded. A server's byte arrays also swing by about 2 MB between samples, which was not traced.
  The third run was changed after that miss to tell a cost for each name from a cost for each request, and the limit stayed. **It has not been run for 30 minutes.**
- No answer was wrong. The second run lost one connection that the script had opened and left silent for over 10 s.

### The full soak, run again

At 202a621c, with [flat tables](removed-names-as-bytes.md), the third kind ran for its 30 minutes on two CPUs, which at times also ran a compiler. It sent 1.75 million commands and 1.88 million records for 6,300 jobs and 7,560 devices. No answer was wrong.
**It exited 1: 14 of 15 heaps were level within 2 MB, and one server's grew by 3.4 MB.**

| Live heap in MB, at minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| West's server | 41.1 | 42.5 | 44.4 | 46.2 | **43.6** | 45.5 | 47.1 | **44.6** | 45.8 | 47.0 |
| East's server | 35.6 | 37.8 | 40.1 | **38.7** | 40.2 | 42.2 | **39.9** | 41.8 | 43.5 | **41.1** |
| A store member | 38.3 | 38.4 | 38.8 | 39.2 | 39.3 | 39.6 | 39.7 | 39.9 | 39.8 | 40.2 |
| A directory member | 33.4 | 33.4 | 33.6 | 33.7 | 33.9 | 34.1 | 34.3 | 34.5 | 34.7 | 34.9 |

- Each server's heap is a sawtooth, which drops every 9 minutes. The west's was at a trough in minute 15 and at a peak in minute 30, and 2.4 MB of its growth is byte arrays. From peak to peak it went from 47.1 to 47.0.
  By reading, that is `StreamPacker.frames`: the compressed audit file stays in memory until it rotates, up to 16 MB. A lab rotates at 64 MiB, which is 9 minutes of these records. No heap dump has confirmed it.
- Every process also grew by about 1 MB in the second half. In members that is the feed's backlog and the remembered changes, and in servers the line cache. Each has a bound, which 30 minutes do not reach.
- We left the script's limit alone. A fair test would compare the same phase of two rotations.
- A first start failed in its set-up, when an admin's sign-in was refused while the estate was being applied on those two CPUs. The script did not keep the reason.
- With `--remove`, 5 minutes on crowded CPUs made only 96 changes, and exited 1 as well. That is a warm-up and no measurement. A removed name still costs 100 to 255 bytes for good, so that mode cannot end level.

### The sawtooth, proven

A server of a lab took 244,000 records that all differ. After each 30,000 we counted its live byte arrays, and read the size of its compressed segment on a member's disk.

| Live audit file, MB | 2.4 | 11.8 | 21.3 | 30.8 | 40.2 | 49.7 | 59.2 | 1.6, after its rotation |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Its segment, MB | 0.10 | 0.51 | 0.92 | 1.32 | 1.73 | 2.14 | 2.55 | 0.07 |
| Byte arrays, MB | 5.23 | 5.66 | 6.06 | 6.48 | 6.97 | 7.40 | 7.81 | 5.26 |

The heap follows the segment, and gives all of it back. So it is no leak, and the soak was wrong to compare two phases of a rotation.
Its servers now rotate at 4 MiB. The limit, the load and the length are the same, and sixteen times as many files would show a leak for each file. A second model reader found that as strict.
Comparing like phases would have left only 9 or 18 minutes between the samples, and subtracting the segment would have hidden a fault in it.

At 4c6d7fe3, on two CPUs, it sent 1.67 million commands and 1.76 million records for 6,190 jobs and 7,428 devices. **It exited 0: all 15 heaps were level, and no answer was wrong.**

| Live heap in MB, at minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| West's server | 40.5 | 41.2 | 41.8 | 42.4 | 43.2 | 43.6 | 43.8 | 43.8 | 44.2 | 44.2 |
| East's server | 35.7 | 36.5 | 37.5 | 38.2 | 39.2 | 39.5 | 39.7 | 39.8 | 40.1 | 40.4 |
| A store member | 37.2 | 36.8 | 37.3 | 37.5 | 37.8 | 38.0 | 38.1 | 38.2 | 38.5 | 38.6 |
| A directory member | 33.9 | 33.7 | 33.9 | 34.1 | 34.3 | 34.5 | 34.6 | 34.8 | 34.9 | 35.1 |

Every heap still grew by 0.5 to 1.5 MB in the second half, in the same bounded parts as before. No run has been long enough to see those bounds reached.

Four starts ended before the load. In two the script's new wait was at fault. One found [a server that halts](bugs/a-late-thread-halts-a-starting-server.md). In one the admin's sign-in was again refused while the estate was applied, on two CPUs with no start-up caches, and we still lack its reason. The set-up now waits for the servers after each part.

## The scripts, run again on the later build

Each ran once on four CPUs, most beside a build or unit tests. The build was b4d56d84, or 202a621c where marked with a star.

| Bug | Script | Exit | Note |
|---|---|--:|---|
| K201 | `crash-distinct-commands-fill-the-servers-heap long` | 0 | |
| K202 | `revocation-hung-disk-stops-the-whole-jvm` | 0 | 1,498 denials in 20 s, with the shipped flags |
| K203 | `crash-directory-member-never-catches-up-on-a-thin-link` | 0 | |
| K205 | `permit-and-secret-known-issues-in-plain-use` | 0 | |
| K206 | `loss-radius-burst-is-dropped-unseen` | 0 | Under the kernel's usual cap, one burst of three lost 170 of 3,000 packets, and the server said so |
| K207 | `audit-text-that-is-not-utf-8-is-lost` | 0 | |
| K208* | `revocation-starved-server-is-silent-to-a-revoked-shell` | **1** | 6 of 480 denials in time. It [passes at 5% of a CPU](bugs/k208-a-starved-server-keeps-its-devices.md#the-script-with-one-server-measured). The script with two servers failed once in three |
| K211 | `denial-changes-are-late-without-nettys-native-library` | 0 | |
| K212 | `report-crowds-heal-gives-a-sign-in-name-as-standing`, `report-drill-calls-a-sign-in-name-retired` | 0, 0 | |
| K214* | `overload-role-requests-recompile-every-role` | 0 | p99 100 ms, and 110 in the control |
| K215* | `cost-slower-disk-spaces-out-a-lone-shells-records` | 0 | 1.4 ms, and 13.4 with syncs 10 ms slower |
| K216 | `denial-status-server-misleads-a-radius-balancer`, `denial-readyz-refuses-head` | 0, 0 | |
| K217 | `denial-one-clash-refuses-a-whole-netbox-export` | 0 | |
| K218 | `denial-kafka-config-providers-stop-the-server`, `cost-kafka-topic-with-many-partitions` | 0, 0 | |
| K219 | `denial-from-addresses-misses-an-address-with-more-after-it`, `report-padded-packet-is-blamed-on-the-key` | 0, 0 | |

Two scripts need more CPUs, and ran once each at 5b25134b on 32 idle ones.

| Bug | Script | Result | CPU withheld |
|---|---|---|--:|
| K210 | `denial-import-costs-many-servers-their-leases` | Exit 0, with no good command denied | 456 s, beside 2,391 used |
| K220 | `measure-2-inventory` | A change of one record takes 74 to 114 ms at 450,000 devices, where it took 2 to 4 s. Our own limit of 220 s ended the script in its last step, a start with no snapshots | 16 s, beside 835 |

K204, K209, K213 and K221 to K223 have no script. Their tests are in the first table, and K222's last item, known issue 58, is now fixed. That fix changed only the API's reply, and got its case in the browser later.

## Two cluster tests on half their CPUs

`DrainIT` and `RestoreIT` ask for eight CPUs. Each ran once at 0ac35925 on four, with no start-up caches and no CPU withheld, and each failed.

- `DrainIT`'s two tests of a lost region passed. In the third, one good command was permitted after 2.7 s, by a server that had just restarted and opened its port.
- In `RestoreIT`, two good commands were denied as `no_store`, and eight requests failed, with no fault near them. The examples are from the load's first 12 s, when the test starts several commands beside it. Nothing wrong was permitted. Its lab's logs were not kept, so the cause is not proven.

Neither has been traced further. `RestoreIT`'s report shows stalls of 2 to 8 s in two regions at once, between its seconds 2 and 13, which fits full CPUs and no one process. Both have since passed on the eight CPUs that the suite gives them.

## The closing table

| Target | Result | Commit | What stands in the way |
|---|---|---|---|
| 1. Each script exits 0, and each fix has a test | **Missed for K208.** The table below has the rest | Below | At 2% of a CPU, [a server cannot answer or hang up in time](bugs/k208-a-starved-server-keeps-its-devices.md#the-script-with-two-servers-traced). It is known issue 1 |
| 2. A soak of 30 minutes ends level | Shown, within 2 MB | 4c6d7fe3 | |
| 3. A hung disk and a missing library, with users' flags | Shown by `HungDiskIT`, `NoNativeLibrariesIT` and both scripts | 85cbf0c7 | |
| 4. K205 under default settings | Shown by its script, and [argued for the rest](c-second-reading-of-closes-and-spare-names.md) | 85cbf0c7 | |
| 5. Each fix to the console has a case in a browser | Shown. `ConsoleIT` now cuts the east off, and reads its time to the ceiling from the west. That case was not run without its fix | 37420741 | |

A model tester ran the scripts at 85cbf0c7, seven at a time on eight CPUs. The CPU withheld was not measured in these runs.

| Bug | Script | Exit | Note |
|---|---|--:|---|
| K201 | `crash-distinct-commands-fill-the-servers-heap` | 0 | |
| K202 | `revocation-hung-disk-stops-the-whole-jvm` | 0 | |
| K203 | `crash-directory-member-never-catches-up-on-a-thin-link` | 0 | |
| K205 | `permit-and-secret-known-issues-in-plain-use` | 0 | |
| K206 | `loss-radius-burst-is-dropped-unseen` | 0 | |
| K207 | `audit-text-that-is-not-utf-8-is-lost` | 0 | |
| K208 | `revocation-starved-server-is-silent-to-a-revoked-shell`, with two servers | **1**, 0 | The tester's own, with one server, was last run at 202a621c, and exited **1** |
| K210 | `denial-import-costs-many-servers-their-leases` | No verdict | Its 104 servers need 32 CPUs, and the load never began. It exited 0 at 5b25134b, and `bulk.py` passed the same case at 792af49d |
| K211 | `denial-changes-are-late-without-nettys-native-library` | 0 | |
| K212 | `report-crowds-heal-gives-a-sign-in-name-as-standing` | 0 | |
| K212 | `report-drill-calls-a-sign-in-name-retired` | **1**, 0, 0 | In the first run all regions were overloaded, and its one case was a denial that timed out, not a misjudged name. That drill also had 3 wrong denials. The others ran alone, the last at 824028a7 |
| K214 | `overload-role-requests-recompile-every-role` | 2, 0 | Its set-up got `no_majority` on the shared CPUs. Alone on eight, at ee161d0a, the p99 was 3.1 ms, as in the control |
| K215 | `cost-slower-disk-spaces-out-a-lone-shells-records` | 0 | |
| K216 | `denial-status-server-misleads-a-radius-balancer`, `denial-readyz-refuses-head` | 0, 0 | |
| K217 | `denial-one-clash-refuses-a-whole-netbox-export` | 0 | |
| K218 | `denial-kafka-config-providers-stop-the-server`, `cost-kafka-topic-with-many-partitions` | 0, 0 | |
| K219 | `denial-from-addresses-misses-an-address-with-more-after-it`, `report-padded-packet-is-blamed-on-the-key` | 0, 0 | |
| K220 | `measure-2-inventory` | 0 | Alone on eight CPUs, at ee161d0a, a change of one record took 85 to 175 ms at 450,000 devices |
| K204, K209, K213, K221 to K223 | None | | The suite has their tests, which the first table names |
