# The checkers' excuses in full

[The manual](../docs/internals/excuses.md) sums up the excuses. This is the argument behind them, with their exact bounds, as of release 0.7.0.

An **excuse** is a case in which a checker accepts an answer that a [promise](../docs/promises.md) seems to forbid. This page lists them all, grouped by the limit that allows them.
Each group first names the two histories that force its limit: they look the same, and need opposite answers. An answer that no row covers is a violation.

When a check fails, fix the product. Add a row only if the promise itself has that limit, and the manual states it. [Some rows](#excuses-that-are-too-wide) accept more than their limit needs.

Only one thing excuses a permit for a revoked shell's command after P6's deadline: an admin has closed its plain name meanwhile.
Each checker counts silence from a running server as a permit, because many devices then run the command.

Each row gives a name in the source of the [simulation](#the-simulation) (S), the [drill's checker](#the-drills-checker) (D) or the [independent check](#the-independent-check) (I).

## A change takes time to arrive

A change takes effect at some moment between its request and the deadline of P6 or P15, and no client can see when. One [reported as `unknown`](../docs/api.md#saved-refused-unknown) may apply too.

| One history | The other |
|---|---|
| A mark that the server lacks was saved a moment ago | None was, and the command is good |
| A mark that was reported as `unknown` has applied | It never will |

| Excuse | What it accepts |
|---|---|
| S `Truth.dueIndex` | A permit for a revoked login until 2 s after "saved", or 10 s after its region regains a directory majority or reaches a witness that has the mark. Not from a server that already has the mark |
| D `Cluster.deadlineUs` | A permit for a revoked login until 2 s after "saved", or 10 s after its region reaches a directory majority or one region that has the mark. A request that crosses regions gets the later of their deadlines |
| I `Timeline.deadline` | A permit for a revoked login until 2 s after "saved". A region with no directory majority has until 10 s after it regains one, or after it can talk to a region that has the mark, whichever is sooner |
| S `EmergencyCheck.hasHealed`, D `NightCheck.byItsCut` | Emergency access for P18's 10 s after a heal, at a server that has not yet said that it is `current` |
| S `EmergencyCheck.mayPair`, D `Extensions.mayCover` | A request to extend that got no answer counts as one of the two, and as taken up to 10 s later |
| D `NightCheck.TO_NOTICE` | A refusal of emergency access in the first 3 s of a cut, since a server may not know of the cut yet |
| S `Revocations.surelyKill` | Either answer for a token that was minted while a mark on its device was on its way |
| D `Marks.onOwner` | Either answer for a sign-in or token that was issued while a mark on its principal or device was on its way |
| S `Revocations.mayKill`, `mayLock` | A refusal from the moment a mark is sent, or until the server has the unlock |
| S `Revocations.passLocksOn` | A refusal on a record that has taken a locked box, from when that edit is sent until the lock is released there |
| D `Revocation.mayApply`, `Marks.lockDuty` | A denial from the moment a mark is submitted, or until an unlock's deadline. Not of a command if its server said that it could not judge, or has been cut off since before the mark |
| I `Marks.may_have_killed`, `may_be_blocked` | A refusal from the moment a mark is submitted, or until its release's deadline. The same for a credential that was issued while a mark on its owner was on its way |
| D `Login.loggingOut`, `ChangeCheck.dutyOf` | A denial from the moment a job's logout is submitted; the refusal of a logout whose sign-in may be dead already |
| S `Revocations.mayLockLocally` | `locked` from the moment a local lock is sent until the server has the mark that settles it, for the retry of a code sign-in too. From P15's deadline until the lock is settled, that retry must be refused. Until the lock is saved, only if its region, or one that it has followed a device to, has the server or has kept the box or the token |

## A command does not name its login

Shells on one [line](../docs/internals/shells.md#lines) send the same requests, and denying the good one would be wrong. Junos names neither a port nor an address, and asks about no command.
Linux gives only the user's name, and looks it up before any password. When an admin closes a name, Latchkey takes their word that no revoked shell is left.

| One history | The other |
|---|---|
| A live login's shell sent this command | An ended or refused one on the same line sent the same bytes |

| Excuse | What it accepts |
|---|---|
| S `Lines.mayBeLive` | A permit for an expired, logged-out or ended shell that is not revoked, while a live login may share its line |
| D `NamedLine.mayHaveLiveLogin` | A permit for an expired or logged-out shell, or for the probe that follows a refused login, while a login on the same line is live and unrevoked |
| I `History.joiners` | A permit for an expired, unrevoked shell while a later login on its line is live |
| I `may_borrow_rights` | On a Linux switch, a permit for an expired shell or a refused login while another login of the same name, from whichever address, is within its lifetime or has a copy that got no answer. Not once that login's revocation is due |
| D `Need.LINE` look-ups | Linux's exec before the login, unless the user or device is locked or the name is retired |
| S `isJunos`, in `CommandCheck` | A Junos exec for a revoked login, while its user has a live login on that box. Each such shell must be listed |
| D `Line.Kind.UNASKED` | A Junos exec for a revoked login, while the user has another live login there |
| S `Revocations.isClosedOver` | A permit for a revoked shell under the plain name, if it was connected when an admin listed for a close that covers each of its marks. Its line still needs another login that is live |

## A revocation retires names

A revocation [retires every name that it may affect](../docs/internals/shells.md), so good shells can end with it. On IOS, another login may have [taken a port unseen](../docs/internals/shells.md#ports-of-their-own).

| One history | The other |
|---|---|
| A good shell sent this command under the retired name | A revoked shell sent the same bytes |

| Excuse | What it accepts |
|---|---|
| S `Names.mayBeOutOfUse` | The refusal of a login, or of a Linux look-up, under a name that may be retired or that came with another token |
| S `Names.mayMeetAMissedShell` | The refusal of a plain-name login on the line of a shell whose name was retired, if that shell was denied after a close, and its stop may not have reached the shard since. A Linux mint may then offer the tagged standing name |
| S `Names.mayBeRetired` | The denial of a good shell whose name may have been retired since its login. For a sign-in's name, only a mark on its device or on one of its own tokens there does that |
| D `NamedLines.retiring` | A denial of a good shell, login or look-up on a shared line, or of a RADIUS login under a tagged name that its mint did not offer, from the submission of a mark that [retires its name](../docs/internals/checker.md#revoked-shells), if its token was minted before that mark's deadline. A mark on a token for another device excuses no denied command |
| I `Retirements.may_end` | The refusal of a login or a command whose name a mark may have retired since its mint, and of a login under the plain name after any such mark. On IOS, only once that principal has logged in to the box over RADIUS. Never after a logout |
| D `NamedLines.by` | The denial of a [stand-in's](../docs/stand-ins.md) shell after a mark that retires its name, on IOS too, since its name is tagged |
| S `NameCheck.mayHaveEnded` | The refusal of a Linux look-up under a stand-in's name, once that name's token or login may have ended |
| D `Session.ignoredName` | The refusal of a login on a shared line under neither of the names that its mint gave |
| I `Call.joins` | The refusal of a login under the name and from the address of a revoked shell. The name that the mint gives must work |
| S `Retirements.earlierHeirsOf` | The retirement of standing names on a record that took an address from a device which is marked later. That device's shells may still be there |
| S `Names.mayShareLines` | That a port of its own is offered the standing name, and loses a retired plain name, once its box has changed region. The former region may be cut off, and still take logins on that port. That lasts a day, which no random run reaches |
| S `Names.mayOfferTheStandingName` | The standing name from a mint on NX-OS, once the principal may have had 16 sign-in names there. NX-OS keeps an account for each name |
| S `Names.mayOfferASpareName` | A spare standing name from a mint on Linux, if another sign-in of its principal has sent a login there under the plain name, or got a token with that name within two minutes. Also if its own sign-in may have been offered a tagged name there for another reason, or has a login that may have expired, have ended when its device moved, or be unknown to the shard |
| S `Lines.mayLoseItsPort` | On a port of its own, the denial of a login that shares its port with a revoked one. After a revocation of its principal, also of one that a newer login may have replaced unseen, or that asks from an address which its record took after the mint |
| S `Lines.mayBeOnAnothersPort` | The denial of an IOS shell under a standing name whose record has, since the mint, taken an address that another had. Under the plain name, only if its user has had two logins on one port or one on a shared line, or if a shard may be silent or have forgotten one |
| D `NamedLine.sharerMayBeRevokedUs` | On a port of its own, a denial after a mark on another login there, which had not opened when this one's token was minted |
| D `NamedLines.doubtFromUs` | A denial after any later revocation of the principal: on a port of its own once the principal has logged in to the device over RADIUS or two members of a shard have lost their memory together |
| I In `scenarios/sequences.py` | The denial of a good shell after a mark that retires its name, or a new address while a mark is not closed. On IOS, also after a late login request on its port, or a mark that follows an edit |

## A token or code works once

P1 and P3 allow one use, which may have gone to a request that got no answer. P2 and P3 demand the same answer to a resend, but only for 60 s or 2 minutes. A second use leaves no stored answer.

| One history | The other |
|---|---|
| The request that got no answer never arrived | It spent the token or the code, and its answer was lost |
| A copy that comes after its stored answer has gone is a resend | It is a second use |

| Excuse | What it accepts |
|---|---|
| S `rivalsOf`, `maySeemSpent` | A refusal when another request may have spent the token or the code |
| D `Cause.SPENT` | A refusal when another request, which got no answer, may have spent the token or the code |
| I `spent` and `rivals`, in `entitled` | A refusal when another request may have spent the token or the code, or after five wrong codes in 15 min |
| S `SignInCheck.check` | `code_locked`, once as many of the engineer's attempts as [`wrong_code_limit`](../docs/configuration.md#settings) got no decision, or were refused outside their code's time since the last sign-in |
| S `RedemptionCheck.checkDecision`, `isRetry` in `SignInCheck` | A resend, or the retry of a code sign-in, that gets its first answer again after a mark or past the ceiling. What it opened is still denied |
| I `History.asked_at` | A resend that gets its first answer again after a mark or past the ceiling. The login's commands are still denied |
| I `_repeats_a_stale_refusal` | A healthy server that repeats the refusal which another copy got at a stale one |
| S `RECEIPT_MS`, in `RedemptionCheck` | A refusal of a copy that ends over 60 s after the first was sent, or after its shard has lost all its disks. A second use may then be refused in other words |
| D `Times.RECEIPT` | Another answer to a copy that ends over 60 s after the first was sent, unless it turns a refusal into a login |
| I `RECEIPT_S` | Another answer to a copy that ends over 60 s after the first was sent, unless it turns a refusal into a login |
| S `RedemptionCheck.isForgotten` | `already_used` and `unknown_token` for two copies of a second use, in either order if they overlapped, once the first use is 60 s old |
| S `RETRY_MS`, in `SignInCheck` | The refusal of a sign-in's retry after 2 minutes |

## Logins end, and so does a cut region's service

Lifetimes go by the [median of three clocks](../docs/internals/architecture.md#time), and the checker has a fourth. P7 demands a refusal at the ceiling, which counts from the last round before the cut and ends only with a new one.

| One history | The other |
|---|---|
| The group's clocks are right, and the lifetime or the ceiling has just passed | They are a moment fast, and it has not |

| Excuse | What it accepts |
|---|---|
| S `Conditions.CLOCK_SLACK_MS` | Either answer within 1 s of a lifetime's end |
| D `Times.CLOCK_SLACK` | Either answer within 1 s of a lifetime's end |
| I `EXPIRY_SLACK_S` | Either answer within 1 s of a lifetime's end |
| S `Lines.earliestEndMs` | Any denial of a shell whose login may have expired, or whose user has sent its logout |
| S `Shell.closedMs` | Any answer that comes after its shell has ended, or after its device has given up waiting. It reaches nobody, but a permit still needs a live login on its line |
| S `Judge.mayBeStale` | `stale`, or `no_store` for a mint, from 2 s before a region may reach the ceiling, or from when one of its shards loses all its disks until it is confirmed again |
| D `Region.mayBeStale` | A denial from 1 s before a cut region reaches the ceiling until 10 s after its heal |
| I `Timeline.maybe_stale` | A refusal from 2 s before a region may reach the ceiling until 10 s after its heal. Not of a receipt, nor at home of a token that was minted after the ceiling |

## A shard denies what it has forgotten

A shard may [drop or lose logins](../docs/internals/shells.md#memory), and [cannot tell a loss of power from a restore](../docs/limits.md#restores-and-loss-of-power). Some edits end a device's logins.
A region that is [drained as lost](../docs/draining.md) hands nothing over. A shard cannot tell a token that is gone from one that another region has.

| One history | The other |
|---|---|
| The login or the token that a shard lacks was good | It was revoked, spent or never made |
| A region that is lost or out of reach has this token unspent | It has spent it |

| Excuse | What it accepts |
|---|---|
| S `Lines.mayBeForgotten` | A denial after the login's shard has lost all its disks, or after a stop record on its line under a small `remembered_shells` |
| D `NamedLines.keptUntilUs` | A denial after the session's stop record, once its login is older than a token's lifetime and the run has minted more tokens than `remembered_shells`. No client sees how full a shard is |
| S `Listings.mayOmit` | A listing without an open Junos shell, if its shard has lost or dropped the login, if an admin has closed its user or device and its login is over, or if another shell's stop may pass for its own: the two have one task id, or its start may not have reached the shard |
| S `Outages.mayDoubt` | `unknown_token` for a token that was minted before its home shard restarted in doubt, or after a growth any shard of its region |
| S `Outages.mayHaveArrived` | The loss of a login that a drain brought to its shard after the backup from which that shard was restored |
| S `Lines.mayBeMoved`, `Moves.since` | Any denial of a shell whose record was renamed or removed, or got another region or platform, or whose box has another record. The refusal of a token by a user or a server that had the old record. A new address alone excuses no denial |
| S `Judge.losesItsHome`, and the drill's `Drains.mayPart` | The denial of a login, or the refusal of a token, whose home was called lost between its mint and the request. Its ports then count as shared. After the undrain, an earlier login is excused only under a retired plain name on IOS. A drain without `--lost` excuses no denial |
| S `RedemptionCheck.checkServed`, and the drill's `Drains.mayMissItsToken` | No decision on a token whose home was called lost since its mint. The simulation accepts that during any fault, and the drill only across a cut |
| S `CommandCheck.mayNeedItsHomesWord` | No decision on the exec of a stand-in's Junos login that has ended, where a login that its home keeps would be owed none. The device's home may have a good login on that line |
| S `RedemptionCheck.mayNeedAnotherRegionsWord` | While more than one member is away, no decision at a token's home once it has expired or been lost, or its stored answer has. Another region must have minted it, so that it may pass for a new one from after `--lost`. Or it has moved, and a region was called lost since, or its home has grown or restarted in doubt |

## A restore ends all that came before

A [restore](../docs/backups.md) of the directory may have lost any revocation or spent code. No client can see exactly when a server learns of it.

| One history | The other |
|---|---|
| Nothing happened to this sign-in or code after the backup | It was revoked or spent, and the record of that is lost |

| Excuse | What it accepts |
|---|---|
| D `Restores` | From a restored directory's launch, a denial of any earlier sign-in, the admin's too, and of its tokens and logins, and the refusal of a code up to the next step. Each is then demanded. Either answer for a job's sign-in from while the directory came back, and for a code whose step depends on that moment |

## A local lock follows its box

A [local lock](../docs/local-locks.md) stays on a box that gets another name or region, and a region may not know the new name yet. Behind the horizon, marks on the lock's author may have been dropped.

| One history | The other |
|---|---|
| The box that has another record now is the one that was locked | The locked box is gone, and this is its replacement |
| A local lock's author, from behind the horizon, is in good standing | The author was revoked, and that mark has been dropped |

| Excuse | What it accepts |
|---|---|
| S `LocalLockCheck.movedMs` | A permit under a local lock on the device that a login's mint named, once a move has given its box another record. The move itself revokes or bars that login |
| S `LocalLockCheck.followsItsBox` | That the home region of a locked device holds another region's local lock on it, once a box that has had that name has moved within or out of the lock's region since its author signed in. The lock must have followed after 10 s without faults |
| S `LocalLockCheck.checkHeir` | A local lock on a further name, once a box that had the locked name has moved, or one that fell into the locked network has left it, since the lock's author signed in |
| S `LocalLockCheck.check` | `unknown_subject` for a local lock on a device, if no record had that name in some view from the server's to the newest |
| S `LocalLockCheck.isBehindTheHorizon` | A local lock that is refused or stays local, once the horizon has passed its author's sign-in |

## Changes can conflict

A server plans a change at most five times, and refuses some [late requests](../docs/api.md#requests-that-arrive-late). A conflict speaks only for its own attempt, and leaves the request id unused.

| One history | The other |
|---|---|
| A request that arrives after a newer change was meant to replace it | It was sent earlier, and would undo that change |

| Excuse | What it accepts |
|---|---|
| S `Change.isRefused` | `conflict` for one attempt at some edits, while another attempt is still on its way and is then saved |
| I `_may_lack_the_log` | `conflict` for a revert while any region may be out of its server's reach, since the change's records may be there |
| I `Marks.overtakings` | `conflict` for an edit of the estate that five others of the same records may have overtaken. Never for a mark |
| I `is_excused`, for a change | `conflict`, wherever a fault in the sections below would excuse a failed change, if the request took over 0.3 s or its server had just stood still. Never for a revocation or a lock |

## A server is away or isolated

A process that does not run cannot answer, and one that reaches nobody can neither tell what is revoked nor copy an audit record. P11 allows that to cost time, and the device or client asks its next server.

| One history | The other |
|---|---|
| Nothing was revoked while the server heard nothing | This shell was |

| Excuse | What it accepts |
|---|---|
| S `Wakes.mayRepeat` | The denial of a good command by a server that woke from a stop of 1 s or more about 70 ms before the command or its answer, if it had seen a mark end an earlier login on that line. It may stop again before a far shard answers |
| S `Truth.ranThroughout` | Silence from a server that is dead, paused or starved within the 2 s |
| D `Servers.mayBeAway` | Silence from a server that is dead, paused or starved, until 2 s after it is back. A restarted one is back at its first answer, or 60 s after its launch. ERROR to a revoked command still counts as a permit |
| I `Timeline.down` | Any failure at a server that is dead, paused or starved, until 1 s after it is back. A restarted one is back once its status says so |
| D `Servers.mayBeOut` | A request that never got a connection, if its wait began while its server was dead, paused or starved. Earlier requests hold the load's fixed number of connections |
| D `PowerLosses` | One reset of each connection that was kept to a server that lost power |
| D `Servers.mayHaveHadNoTime` | A denial within 0.25 s of the moment at which a device may give up, 3 or 5 s after its command, by a server that woke from a pause under 0.7 s before that moment. [Denying in time](../docs/overload.md#deadlines) needs 0.2 s. The other 0.5 s are an unmeasured allowance for a lease and a read. Also a denial in the first 0.7 s after a pause of about 3 s or more, if the device keeps one connection and sent that server a later packet. The server sees the same whether a command there is 1 s old and good, or 2.85 s old and of a shell that was revoked in the pause |
| D `Servers.mayReachNobody` | FAIL from a server that is isolated from everything, and for 10 s after. A `no_fallback` device must get ERROR instead |
| I `Timeline.isolated` | A prompt FAIL or ERROR from a server that can reach no member, and for 3 s after. A `no_fallback` device must get ERROR |
| D `Servers.mayBeImpaired` | A failed request other than a command, at a server whose disk is slow or that is isolated, and for 10 s after |
| D `Cluster.hasNoFallback` | ERROR to a command of a `no_fallback` device, wherever a fault would explain a denial |
| S `Outcome.UNKNOWN_BOX` | Silence toward a box for which the server has no record. It has no secret with which to answer |

## A shard has no leader or no majority

[Replacing one bad member](../docs/members.md#one-bad-member) takes up to P12's 2 s, and may take longer beside a second fault. One member alone cannot know what the other two have committed.

| One history | The other |
|---|---|
| The silent members are dead, and committed nothing more | They are cut off, and have spent the token or ended the login |

| Excuse | What it accepts |
|---|---|
| S `Judge.served` | A prompt failure, `overloaded` included, unless all was at peace but for one member (P12), or the request's own region had been whole for 5 s, and for 8 s had no slow path to the directory and at most one change in which members it reaches (P7) |
| D `Cluster.mayMeetHandOver` | A failed mint, login, job sign-in, start or stop that took under 2 s and ended within 2 s of a store member going bad |
| I `Timeline.held_up` | ERROR or 503 for anything but a command, given within 2 s of a store member going bad or coming back |
| I `Timeline._store_outage` | Any failure for 5 s after a store member goes or returns, but only beside a second fault: a cut, a directory member, or another member in that region |
| D `Region.storeMayBeDown` | A denied command while a shard lacks two members, and for 10 s after one is back |
| D `storeMayBeDown`, `mayBeStale`, `mayMissHome` | A failed mint, login, job sign-in, start, stop or command record, for as long as those faults last |
| I `Timeline._no_quorum` | Any failure while a shard lacks two members, and for 5 s after |

## The directory or another region is out of reach

Without a directory majority, nobody can spend a code (P4) or save a change (P8). Only a device's home shard knows its tokens and logins. A sign-in from outside a cut may depend on marks that the region lacks.

| One history | The other |
|---|---|
| The side that cannot be reached has not seen this code, token or shell | It has spent the code or the token, or ended the login |

| Excuse | What it accepts |
|---|---|
| S `Judge.servedInPeace` | A failed code sign-in, change, or request about a box that is moving, within 10 s of any fault |
| D `Region.directoryMayStall` | A failed code sign-in or change while its region has no directory majority, a cut link or a shard that lacks two members, and for 10 s after. The same for 5 s after any member is lost or a cut begins |
| I `Timeline._directory_outage`, `lag` | A failed code sign-in or change while the region has no majority or has a cut link, and for 10 s after a directory member or a link goes or returns |
| D `Cluster.mayMissHome` | A denied command that was sent to another region than the device's, across a cut with no way through the third region, or while that home has no directory majority, and for 10 s after |
| I `Timeline.outage`, for another region's device | A failure across a cut with no way through the third region, or while the device's home lags the directory, and for 10 s after |
| D `Judge.mayUseNewerSignIn` | A failed mint in a cut region, with a sign-in that another region issued during the cut |
| I `_is_ahead_of_its_region` | A failed mint in a lagging region, with a sign-in that was issued elsewhere |
| D `AuditCheck.outOfReach` | Records that are missing from a region which the search names as unanswered, if a fault lasts to the end of the run |

## New work gives way in an overload

P14 puts open shells first. A new server is slow, so it [refuses new work](../docs/overload.md#what-gives-way) and [sends devices on](../docs/overload.md#spreading-devices).

| One history | The other |
|---|---|
| The open shells will send little, so there is room for this login | They will send their usual commands, and the login would make some too late |

| Excuse | What it accepts |
|---|---|
| D `OverloadCheck.isRefusalWhileCold` | A mint or sign-in that is refused as `overloaded`, or gets no connection, until 10 s after the first answer of a restarted server in its region or the device's. Beside a bad member it must come within 2 s |
| D `OverloadCheck.isRefusalWhileFull` | The same while those regions' [CPUs are full](../docs/internals/checker.md#overload). Never where P7, P10 or P12 promises service |
| D `HangUps` | For each `no_fallback` device and each start of a server, one break of a command's record on a connection of its own, in the six minutes after the launch, if the server gave 100 permits in the last few seconds |

## What each checker leaves out

No limit of a promise calls for these gaps.

### The simulation

Its checks are in `latchkey.simulation.check`. Only scenarios and the other checkers cover what its random runs leave out:

- No box uses RADIUS. A Linux or Junos box never changes its platform or swaps addresses.
- The directory is restored only after a run's faults have ended.
- A run in which whole shards lose their disks has no local lock, growth or upgrade.

### The drill's checker

Its checks are in `latchkey.drill.check`, and have [further limits](../docs/internals/checker.md#limits).

| Excuse | What it accepts |
|---|---|
| D `AuditCheck.expect` | Missing records of devices that the search [leaves out](../docs/internals/checker.md#the-audit-log), only in a run of over 500,000 records. Such a run is sampled to save time |

### The independent check

Its checks are in `independent-check/checker`, and its README says what it covers. No fault excuses a refusal on the merits there, except a change's `conflict`.

## Excuses that are too wide

No two histories force these parts. They are a [known issue](../docs/known-issues.md) of the checkers. Only the first could hide a wrong permit.

| Where | What it accepts beyond its limit |
|---|---|
| S `Truth.dueIndex` | A permit in a region with no directory majority that reaches another with the mark, while one of its own processes or of the other's witness is away, or their link is slow |
| S `LocalLockCheck.followsADrain` | A server that holds another region's local lock, which two drains in turn brought by way of the third region, though it keeps no device of the lock's |
| S `Lines.mayBeOnAnothersPort` | A denial though the other record had no login on that port, if the name is tagged, the user had two logins on one port or a shared line of any edited device, or the run has had any close, drain, upgrade or restart in doubt |
| S `Judge.losesItsHome` | A denial after the lost region has been undrained, if the login came while it was lost or a second region was called lost |
| S `RedemptionCheck.mayNeedAnotherRegionsWord` | No decision on an expired token that has been through a drain, if its home has grown |
| S `Wakes.mayRepeat` | A denial though the new login came before the pause, its shard is in the server's own region, or the server took the command up at its wake and then ran for longer |
| D `NamedLines.doubtFromUs` | A denial after a revocation from well before the RADIUS login or the restart. Level 5 does deny there, and a history does not tell it from level 6 |
