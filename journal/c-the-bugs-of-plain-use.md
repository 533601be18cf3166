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
