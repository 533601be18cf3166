#!/usr/bin/env python3
"""Shows that the simulation's checks can fail.

Plants each bug, one at a time, in scratch copies of the sources that it touches, and runs seeds
until an invariant breaks. For a bug that random traffic does not show, it runs scenarios instead.
Usage: scripts/plant_bugs.py [--seeds N] [--threads N] [--classpath PATH] [--sample | BUG...]
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JDK = Path(os.environ["JAVA_HOME"], "bin") if "JAVA_HOME" in os.environ else Path()

# Each bug is a list of (file, code, replacement). White space in the code matches any.
BUGS: dict[str, list[tuple[str, str, str]]] = {
    "no-receipt": [
        ("store/tokens/Tokens", "keep(receipt, minted.signIn().principal(), minted.device());", "")
    ],
    "a-late-witness-hands-nothing-over": [
        ("store/witness/EraCrossing", "&& crosses(part)", "&& false")
    ],
    "a-late-witness-takes-an-early-image": [
        (
            "directory/DirectoryClient",
            "CompletableFuture.completedFuture(found.index())",
            "completedFuture(0L)",
        )
    ],
    "a-moved-token-is-unknown": [
        ("store/tokens/Tokens", "to = forwarded.get(hash);", "to = null;")
    ],
    "moved-mints-are-numbered-afresh": [
        ("store/tokens/Tokens", "lastNumber = Math.max(lastNumber, theirNewestMint);", "")
    ],
    "a-deposit-is-dropped": [
        (
            "store/tokens/Deposits",
            'held.putLast(id, new Deposit(id, record, tokenId, nowMs, nowMs, ""));',
            "",
        )
    ],
    "a-dead-server-goes-on-watching": [
        ("store/witness/Witness", "it.getValue().atMs() >= sinceMs", "true")
    ],
    "only-watchers-take-deposits": [
        (
            "server/login/Depositor",
            "WHILE_OTHERS_WATCH_MS = 30_000",
            "WHILE_OTHERS_WATCH_MS = 3_000_000",
        )
    ],
    "snapshot-drops-deposits": [
        (
            "store/tokens/Deposits",
            "FrozenPart.of(CODEC, held.values())",
            "FrozenPart.of(CODEC, List.of())",
        )
    ],
    "no-receipt-for-a-refusal": [
        (
            "store/tokens/Tokens",
            "spend(token, redeem, refusal, 0, nowMs).redemption(false)",
            'Redemption.refused(refusal, "")',
        )
    ],
    "a-receipt-answers-any-request": [
        (
            "store/tokens/Tokens",
            "bothHaveSenders ? sent.equals(copy) : request.equals(asked.request())",
            "true",
        )
    ],
    "snapshot-drops-receipts": [
        (
            "store/tokens/Tokens",
            "RECEIPTS.readEach(in, this::keepRestored);",
            "RECEIPTS.readAll(in);",
        )
    ],
    "a-spent-step-signs-in-again": [
        ("directory/CodeSteps", "step <= lastStep &&", "step < lastStep &&"),
        ("directory/CodeSteps", "matched <= lastStep", "matched < lastStep"),
    ],
    "a-server-signs-in-alone-in-a-cut": [
        (
            "server/signin/SignIns",
            "() -> tryCode(name, password, code, requestId, source)",
            "() -> tryCode(name, password, code, requestId, source).exceptionallyCompose(failure ->"
            " Refused.reasonOf(failure) != Refusal.NO_MAJORITY ? failedFuture(failure)"
            " : CompletableFuture.completedFuture(new SignIn(name, core.around.random().nextLong(),"
            " 0, core.view().index(), core.lease.timeMs() + 10_000)))",
        )
    ],
    "a-server-judges-wrong-codes-itself": [
        (
            "server/signin/SignIns",
            "String hash = enrolment",
            "if (enrolment.isPresent() && CodeSteps.matches(core.keyring.open("
            "Keyring.Purpose.CODE_SECRET, enrolment.get().sealedCodeSecret()).get(), code,"
            " core.lease.timeMs()).length == 0)"
            " return failedFuture(new Refused(Refusal.BAD_CREDENTIALS)); String hash = enrolment",
        )
    ],
    "saved-before-a-majority-applied": [
        ("directory/DirectoryMember", "? appliedByAPeer(saved)", "? completedFuture(result)")
    ],
    "no-majority-check-before-a-change": [
        (
            "directory/DirectoryMember",
            "CheckMajority() -> replica.barrier()",
            "CheckMajority() -> (replica.isLeader() ? completedFuture(null) : replica.barrier())",
        )
    ],
    "marks-pruned-early": [
        ("directory/DirectoryState", ".timeMs() >= markLifetimeMs", ".timeMs() >= 0")
    ],
    "lease-counted-from-receipt": [
        (
            "server/lease/Lease",
            "sentAtMs + renewal.leaseMs()",
            "loop.monotonicMs() + renewal.leaseMs()",
        )
    ],
    "lease-of-three-seconds": [
        ("store/witness/RegionLease", "sentAtMs + LEASE_MS", "sentAtMs + 3000")
    ],
    "a-handshake-is-no-sign-of-a-heal": [("store/witness/Rounds", "lease.mayHaveHealed();", "")],
    "a-heal-counts-from-the-first-answer": [
        (
            "store/witness/RegionLease",
            "lackedSinceMs = Math.min(firstSignAtMs,",
            "lackedSinceMs = (",
        )
    ],
    "a-long-lease-needs-no-witness": [("store/witness/Renewal", "leaseMs > 2 * LEASE_MS", "false")],
    "one-answer-confirms-a-round": [
        (
            "store/witness/RoundAnswers",
            "return answered.size() >= 2",
            "return answered.size() >= 1",
        ),
        ("store/witness/RoundAnswers", "checked.size() >= 2;", "checked.size() >= 1;"),
        ("store/witness/RoundAnswers", "answered.size() - 2L", "answered.size() - 1L"),
    ],
    "no-lease-in-a-cut": [("store/witness/Rounds", "lease.renewInACut(sentAtMs);", "")],
    "no-witness-poll": [
        (
            "server/lease/Lease",
            "? Standing.UNSURE : Standing.of",
            "? Standing.CURRENT : Standing.of",
        )
    ],
    "no-barrier-in-a-poll": [
        ("store/witness/Witness", "poll.caughtUp() ||", "true ||"),
        ("store/witness/Witness", ".thenCompose(_ -> backLease())", ""),
    ],
    "a-prebuilt-view-fits-any-delta": [
        ("feed/Prebuilder", "&& Arrays.equals(next.delta(), delta)", "")
    ],
    "a-prebuilt-view-fits-any-view": [("feed/Prebuilder", "forgetUnlessTheyFollow(view);", "")],
    "losses-are-not-enforced": [("store/follower/Follower", "owner.enforce(losses, renewal);", "")],
    "losses-are-due-late": [
        ("server/lease/Lease", "with(losses, dueAtMs, view)", "with(losses, dueAtMs + 2000, view)")
    ],
    "losses-outlast-a-suspension": [("server/lease/Lease", ".dueBy(loop.monotonicMs())", "")],
    "losses-give-a-first-lease": [
        ("store/follower/Follower", "caughtUp && pagesWaiting <", "pagesWaiting <")
    ],
    "losses-are-told-of-any-change": [("feed/LossFinder", "return isTold ?", "return true ?")],
    "losses-leave-the-cache": [
        ("feed/Knowledge", "> Math.max(markIndex, noticedIndex)", "> Long.MAX_VALUE - 1")
    ],
    "losses-miss-a-devices-mark": [
        ("feed/LossFinder", "keys.add(LOGINS_ON_DEVICE.key(name));", "")
    ],
    "losses-end-at-an-image": [("feed/RecentLosses", "JumpLosses.of(last, view)", "null")],
    "losses-of-an-image-are-none": [
        ("feed/RecentLosses", "JumpLosses.of(last, view)", "LossKeys.NONE")
    ],
    "losses-miss-a-taken-address": [
        ("feed/LossFinder", "addRightsOn(before.estate().deviceAt(address));", "")
    ],
    "losses-miss-a-lost-secret": [
        ("feed/LossFinder", "next.sealedSecrets().containsAll(old.sealedSecrets())", "true")
    ],
    "losses-miss-a-left-group": [("feed/LossFinder", "!isGranted(it)", "true")],
    "losses-miss-a-principals-edit": [
        ("feed/LossFinder", "!Outline.onlyGains(account.principal(), before.estate())", "false")
    ],
    "losses-miss-a-vetoing-grant": [
        ("feed/LossFinder", "vetoes.grants().forEach(this::addVetoing);", "")
    ],
    "losses-miss-a-vetoed-group": [
        ("feed/LossFinder", "vetoes.principals().forEach(this::addRightsOf);", "")
    ],
    "losses-miss-a-vetoed-device": [("feed/LossFinder", "vetoes.reaches(device.name())", "false")],
    "outlines-miss-a-veto": [("feed/Notices", "draft.add(next.vetoed());", "")],
    "losses-miss-a-role": [("feed/LossFinder", "editedRoles.contains(grant.role())", "false")],
    "losses-of-another-history": [("feed/RecentLosses", "&& next.chainBefore() == chain", "")],
    "losses-miss-a-grant": [("feed/LossFinder", "addPolicy(old.policy(), next.policy());", "")],
    "losses-miss-a-lock": [
        ("feed/Knowledge", "|| unbuilt.doubtsLocks(principal, device, view)", "")
    ],
    "losses-miss-a-sign-in": [
        ("feed/Knowledge", "unbuilt.doubtsSignIns(signIn.principal(), view)", "false")
    ],
    "losses-miss-a-key": [
        ("feed/Knowledge", "unbuilt.doubtsAccount(signIn.principal(), view)", "false")
    ],
    "losses-miss-a-retired-name": [
        ("feed/Unbuilt", "isDue(LOGINS_OF_PRINCIPAL.key(Names.fold(principal)), view)", "false")
    ],
    "losses-are-not-asked-of-a-shard": [
        (
            "feed/Knowledge",
            "Math.max(view.index(), unbuilt.newestMarkOn(principal, device, view))",
            "view.index()",
        )
    ],
    "local-lock-leaves-the-cache": [("server/Broker", "cache.forgetLocked();", "")],
    "local-lock-lets-a-login-in": [
        ("store/tokens/Tokens", "refusal != null || redeem.locked().isPresent()", "refusal != null")
    ],
    "local-lock-is-not-in-snapshots": [
        ("store/locks/KeptLocks", "frozen = locks.all()", "frozen = List.of()")
    ],
    "local-lock-is-untold-at-a-start": [("store/witness/Witness", "return untold", "return false")],
    "local-lock-ends-with-the-heal": [
        (
            "server/Broker",
            "saver.progressed();",
            "saver.progressed(); if (!renewal.cut()) core.enforce(LocalLocks.NONE);",
        )
    ],
    "local-lock-is-saved-again": [
        ("directory/LocalLockRules", "view.marks().settles(lock) || !stillMayLock", "!stillMayLock")
    ],
    "local-lock-outlives-its-author": [
        ("directory/LocalLockRules", "view.marks().revocationOf(by) == null", "true")
    ],
    "local-lock-is-lifted-before-saving": [
        ("directory/LocalLockRules", "|| !savable(List.of(lock), view).isEmpty()", "")
    ],
    "local-lock-is-reported-at-once": [
        ("server/admin/LocalLocking", "= LocalLock.LIST_HOLDS_MS - 2000", "= 0")
    ],
    "local-lock-stays-with-its-name": [
        ("store/locks/KeptLocks", "heirs.after(earlier)", "List.<LocalLock>of()")
    ],
    "no-ceiling": [("model/Standing", "pastCeiling ? STALE", "false ? STALE")],
    "a-shard-ignores-the-senders-index": [
        ("store/StoreMember", "markIndex() >= markIndex,", "true,"),
        ("store/StoreMember", "markIndex() >= markIndex ||", "true ||"),
    ],
    "one-answer-for-a-batch-of-lines": [
        ("server/decide/LineReads", "lines.summaries().get(i)", "lines.summaries().getFirst()")
    ],
    "a-network-is-one-box": [("server/decide/Asker", "device.prefix().isHost() ?", "true ?")],
    "a-denial-waits-for-the-store": [
        ("server/decide/LineReads", "+ Core.DEVICE_PATIENCE_MS -", "+ 5000 -"),
        ("server/Core", "sinceMs + HOLD_MS", "sinceMs + 5000"),
    ],
    "an-unwell-leader-stays": [
        (
            "consensus/health/Health",
            "private void decide(Report latest) {",
            "private void decide(Report latest) { if (true) return;",
        )
    ],
    "no-floor": [("consensus/floor/Floor", "log.compareTo(current) >= 0", "true")],
    "time-from-the-leaders-clock": [
        ("consensus/GroupClock", "loop.monotonicMs() + estimateOffsetMs", "loop.wallMs()")
    ],
    "the-earlier-of-two-clocks": [
        (
            "consensus/GroupClock",
            "dispute = new Dispute(peer, offsets.getFirst(), offsets.getLast());",
            "settle(offsets.getFirst());",
        )
    ],
    "the-later-of-two-clocks": [
        (
            "consensus/GroupClock",
            "dispute = new Dispute(peer, offsets.getFirst(), offsets.getLast());",
            "settle(offsets.getLast());",
        )
    ],
    "deny-everything": [
        ("model/policy/Rights", "permitting(command, parts, hearing) != null", "false")
    ],
    # Sign-in names
    "sign-ins-share-a-name": [
        ("model/names/LoginName", 'signIn.serial() + " " + signIn.epoch() + " " + device', "device")
    ],
    "a-tokens-mark-retires-no-name": [
        ("feed/NameRules", "marks.newestOnTokensBeside(token),", "0,")
    ],
    "any-sign-in-name-takes-a-token": [
        ("feed/NameRules", "? token.namesItsSignIn() &&", "? true ||")
    ],
    "a-mark-retires-other-sign-ins": [
        (
            "feed/NameRules",
            "return retiredAt > redeemedAt",
            "return retaggedAt(line.user(), line.device()) > redeemedAt",
        )
    ],
    # Standing names
    "a-principal-keeps-its-plain-name": [
        ("feed/NameRules", "retirements.ofPrincipal(principal).isOpen()", "false")
    ],
    "a-device-keeps-its-plain-name": [
        ("feed/NameRules", "retirements.ofDevice(device).isOpen()", "false")
    ],
    "an-era-keeps-the-plain-name": [("feed/NameRules", "|| retirements.era().isOpen();", ";")],
    "the-standing-tag-never-changes": [
        ("model/names/LoginName", 'principal + " " + index', "principal")
    ],
    # What ends a login
    "a-retirement-ends-no-login": [("feed/NameRules", "byMarks != Fate.REVOKED &&", "false &&")],
    "a-logout-ends-nothing": [
        ("feed/NameRules", "marks.hasLoggedOut(token.signIn()) ?", "false ?")
    ],
    # Closes
    "a-close-brings-nothing-back": [
        ("model/names/Retirement", "retiredAt > closedAt", "retiredAt > 0")
    ],
    "a-close-lasts-for-good": [
        ("model/names/Retirement", "retiredAt > closedAt", "retiredAt > 0 && closedAt == 0")
    ],
    "a-close-waits-for-no-region": [
        ("server/admin/Closes", "if (!silent.isEmpty())", "if (false)")
    ],
    # Ports of their own
    "any-login-replaces-a-ports-last": [
        ("store/logins/LineLog", "mint <= row.terms().lastMint()", "false")
    ],
    "no-login-replaces-a-ports-last": [
        ("store/logins/LineLog", "mint <= row.terms().lastMint()", "true")
    ],
    "a-restore-leaves-no-doubt": [("store/logins/LoginBook", "doubts.add();", "")],
    "a-moved-port-is-never-shared": [
        ("feed/NameRules", "Tenure tenure = revokedSomewhere ?", "Tenure tenure = false ?")
    ],
    # Lines that never ask
    "junos-loses-its-plain-name": [
        ("feed/NameRules", "name.isPlain() || !mayAskAboutCommands(line) ||", "")
    ],
    # The name that a mint offers
    "linux-is-offered-a-sign-in-name": [("feed/NameRules", "platform.looksUpBeforeLogin() ||", "")],
    "nxos-has-no-limit-on-names": [("store/logins/NamesGiven", "had < MOST_IN_A_DAY", "true")],
    # Accounting
    "a-stop-ends-rights": [
        (
            "store/logins/Accounting",
            "return after.allStopped()",
            "return after.with(List.of(), Sessions.NONE)",
        )
    ],
    "any-stop-empties-a-listing": [("store/logins/Accounting", "after.open() == 0", "true")],
    # A server's kept yes
    "no-flush-on-a-mark": [
        ("server/decide/LineCache", ">= core.mirror.touches().latest(line)", ">= 0")
    ],
    "a-kept-yes-outlives-its-login": [
        ("server/decide/LineCache", "(kept ? summary.liveForMs() :", "(kept ? 3_600_000 :")
    ],
    # A shard's budget
    "open-lines-are-dropped-for-room": [
        (
            "store/logins/LoginBook",
            "when log.newest(Row.Terms::untilMs) <= nowMs ->",
            "when nowMs > 0 ->",
        )
    ],
    # Snapshots and their pages (P9)
    "a-page-may-come-from-any-file": [
        ("server/snapshot/PatchFile", "!Arrays.equals(tagOf(sealed), page.tag())", "false")
    ],
    "a-start-checks-no-unread-page": [
        (
            "server/snapshot/PatchFile",
            "checksumUpTo(pagesEnd, onProgress) != contents.checksum()",
            "false",
        )
    ],
    "a-patch-fits-any-history": [
        (
            "feed/PatchedView",
            "!first.from().equals(Section.Position.of(base))",
            "first.from().index() != base.index()",
        )
    ],
    "a-patch-fits-any-index": [
        (
            "feed/PatchedView",
            "!first.from().equals(Section.Position.of(base))",
            "first.from().chain() != base.chain()",
        )
    ],
    "an-image-is-saved-as-an-increment": [("server/snapshot/Snapshots", "handedOver = null;", "")],
    "a-lost-page-is-kept-quiet": [("server/snapshot/PatchFile", "onLoss.accept(loss);", "")],
    "pages-of-two-patches-mix": [("feed/PatchAssembly", "page.id() == first.id() &&", "")],
    "a-patch-skips-a-page": [("feed/PatchAssembly", "&& page.number() == added", "")],
    "a-patch-touches-no-line": [
        ("feed/Mirror", "touches.touchAll(begun.first().touches(), next.index());", "")
    ],
    "a-patch-never-touches-everything": [
        ("feed/Touches", "touched.set(slots.length(), everything > index);", "")
    ],
    "a-patch-crosses-an-image": [("feed/PatchPublisher", "starts.clear();", "")],
    "a-member-takes-a-patch": [("feed/Mirror", "!takesPatches() ||", "")],
    "a-patch-drops-its-chunks": [("feed/EncodedChunk", "return section.count();", "return 0;")],
    "a-patch-removes-nothing": [
        ("model/tables/Packed", "&& Arrays.binarySearch(patch.removed(), hash) < 0", "")
    ],
    "a-patch-keeps-a-replaced-record": [
        ("model/tables/PackedMap", "&& !patch.put().has(hash)", "")
    ],
    "a-patch-leaves-out-settled-marks": [
        (
            "model/marks/Fingerprints",
            "settled[b] == earlier.settled[b] ? FingerprintBucket.EMPTY",
            "earlier != EMPTY ? FingerprintBucket.EMPTY",
        )
    ],
    # Cached lines
    "a-network-that-loses-a-box-is-not-touched": [
        ("feed/Touches", "tenures.stream().map(Tenure::prefix).flatMap(is::namesAround),", "")
    ],
    "a-renumbered-network-is-not-touched": [("feed/Touches", "tenures.isEmpty() ?", "true ?")],
    # Edits of a device
    "an-edit-retires-the-plain-name": [
        ("feed/Retiring", ".ending(isADevice", ".retiring(isADevice")
    ],
    "a-new-record-inherits-nothing": [("model/names/Retirements", "change.follow(edited);", "")],
    "an-emergency-outlasts-the-heal": [
        (
            "server/lease/EmergencyLease",
            "case CURRENT -> throw new Refused(Refusal.NOT_CUT);",
            "case CURRENT -> standing;",
        ),
        (
            "server/lease/EmergencyLease",
            "return hasHealedSince(emergency.atMs())",
            "return hasHealedSince(emergency.atMs() + 5000)",
        ),
    ],
    "a-healed-emergency-is-never-decided": [
        (
            "server/lease/EmergencyLease",
            "throw new Refused(Refusal.NOT_CUT);",
            "throw new Refused(Refusal.NO_LEASE);",
        )
    ],
    "a-healed-emergency-shell-gets-silence": [
        (
            "server/decide/Authorizer",
            "return authorize(asker, command, false);",
            "return asker.line().isForAnEmergency() && core.lease.standing() == latchkey.model.Standing.CURRENT ? new CompletableFuture<>() : authorize(asker, command, false);",
        )
    ],
    "an-extensions-second-is-the-next-ones-first": [
        (
            "store/witness/KeptExtension",
            "request.by().principal()), Optional.empty());",
            'request.by().principal()), Optional.of(new Request(request.by(), "", request.forMs(), nowMs)));',
        )
    ],
    "a-wrong-address-is-never-decided": [
        (
            "server/login/ServiceLogins",
            "return why.undecided() ?",
            "return why.undecided() || why == Refusal.WRONG_ADDRESS ?",
        ),
        (
            "server/login/ServiceLogins",
            "failedFuture(new Refused(why))",
            "failedFuture(new Refused(Refusal.NO_STORE))",
        ),
    ],
    "a-revoked-services-shell-gets-silence": [
        (
            "server/decide/Authorizer",
            "return authorize(asker, command, false);",
            'return authorize(asker, command, false).thenCompose(it -> it instanceof Authorization.Deny && asker.line().user().equals("poller") ? new CompletableFuture<>() : CompletableFuture.completedFuture(it));',
        )
    ],
}

# These need a record, a delay or a fault that the random runs seldom or never have.
SCENARIOS = {
    "an-emergency-outlasts-the-heal": "EmergencyRunsTest",
    "a-healed-emergency-is-never-decided": "EmergencyRunsTest",
    "a-healed-emergency-shell-gets-silence": "EmergencyRunsTest",
    "an-extensions-second-is-the-next-ones-first": "EmergencyRunsTest",
    "a-wrong-address-is-never-decided": "EmergencyRunsTest",
    "a-revoked-services-shell-gets-silence": "EmergencyRunsTest",
    "a-dead-server-goes-on-watching": "DepositsTest",
    "only-watchers-take-deposits": "DepositsTest",
    "a-prebuilt-view-fits-any-delta": "feed.PrebuilderTest",
    "a-prebuilt-view-fits-any-view": "feed.PrebuilderTest",
    "a-long-lease-needs-no-witness": "LeaseEndsTest",
    "a-close-waits-for-no-region": "LoginNamesTest",
    "any-stop-empties-a-listing": "RecordsTest",
    "nxos-has-no-limit-on-names": "LoginNamesTest",
    "a-new-record-inherits-nothing": "LoginNamesTest",
    "a-restore-leaves-no-doubt": "ReplacedUnseenTest",
    "a-moved-port-is-never-shared": "ReplacedUnseenTest",
    "any-login-replaces-a-ports-last": "LinesTest",
    "an-unwell-leader-stays": "BadMemberTest",
    "a-late-witness-hands-nothing-over": "LostDirectoryTest",
    "a-late-witness-takes-an-early-image": "LostDirectoryTest",
    "local-lock-leaves-the-cache": "LocalLocksTest",
    "local-lock-is-reported-at-once": "LocalLocksTest",
    "a-loss-of-power-loses-shells": "RestoresTest",
    "a-deposit-is-dropped": "DepositsTest",
    "snapshot-drops-deposits": "DepositsTest",
    "a-page-may-come-from-any-file": "server.snapshot.PatchFileTest",
    "a-start-checks-no-unread-page": "server.snapshot.PatchFileTest",
    "a-patch-fits-any-history": "server.snapshot.PatchFileTest",
    "a-patch-fits-any-index": "feed.PatchTest",
    "an-image-is-saved-as-an-increment": "server.snapshot.PatchFileTest",
    "a-lost-page-is-kept-quiet": "server.snapshot.PatchFileTest",
    "pages-of-two-patches-mix": "feed.PatchPublisherTest",
    "a-patch-skips-a-page": "feed.PatchPublisherTest",
    "a-handshake-is-no-sign-of-a-heal": "HealsTest",
    "a-heal-counts-from-the-first-answer": "HealsTest",
    "a-patch-touches-no-line": "PatchesTest",
    "a-patch-never-touches-everything": "feed.PatchPublisherTest",
    "a-patch-crosses-an-image": "feed.PatchPublisherTest",
    "a-member-takes-a-patch": "feed.PatchPublisherTest",
    "a-patch-drops-its-chunks": "feed.PatchPublisherTest",
    "a-patch-removes-nothing": "feed.PatchTest",
    "a-patch-keeps-a-replaced-record": "feed.PatchTest",
    "a-patch-leaves-out-settled-marks": "feed.PatchTest",
    "a-network-that-loses-a-box-is-not-touched": "feed.TouchesTest",
    "a-renumbered-network-is-not-touched": "feed.TouchesTest",
    "losses-outlast-a-suspension": "SlowViewsTest",
    "losses-give-a-first-lease": "SlowViewsTest",
    "losses-are-told-of-any-change": "SlowViewsTest",
    "losses-miss-a-devices-mark": "SlowViewsTest",
    "losses-end-at-an-image": "SlowViewsTest",
    "losses-miss-a-grant": "SlowViewsTest",
    "losses-miss-a-sign-in": "SlowViewsTest",
    "losses-miss-a-key": "SlowViewsTest",
    "losses-miss-a-retired-name": "SlowViewsTest",
    "losses-are-not-asked-of-a-shard": "SlowViewsTest",
    "losses-of-an-image-are-none": "feed.LossesTest",
    "losses-miss-a-lock": "feed.LossesTest",
    "losses-miss-a-taken-address": "feed.LossesTest",
    "losses-miss-a-lost-secret": "feed.LossesTest",
    "losses-miss-a-left-group": "feed.LossesTest",
    "losses-miss-a-principals-edit": "feed.LossesTest",
    "losses-miss-a-vetoing-grant": "feed.LossesTest",
    "losses-miss-a-vetoed-group": "feed.LossesTest",
    "losses-miss-a-vetoed-device": "feed.LossesTest",
    "outlines-miss-a-veto": "OutlinesTest",
    "losses-miss-a-role": "feed.LossesTest",
    "losses-of-another-history": "feed.LossesTest",
}

SAMPLE = [
    "a-tokens-mark-retires-no-name",
    "a-principal-keeps-its-plain-name",
    "a-retirement-ends-no-login",
    "a-stop-ends-rights",
    "a-receipt-answers-any-request",
    "no-flush-on-a-mark",
]


def build() -> str:
    """Compiles the product and the simulation, and returns their class path."""
    subprocess.run([ROOT / "scripts/simulate.sh", "0", "0"], check=True, stdout=subprocess.DEVNULL)
    target = ROOT / "target"
    libraries = (target / "test-classpath").read_text()
    return f"{ROOT}/tests/target/test-classes:{libraries}"


def planted(bug: str) -> dict[str, str]:
    """Returns the text of each file that the bug changes. Exits if the bug no longer fits."""
    sources: dict[str, str] = {}
    for file, code, replacement in BUGS[bug]:
        (path,) = ROOT.glob(f"*/src/main/java/latchkey/{file}.java")
        source = sources.get(file) or path.read_text()
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", code)))
        sources[file], count = re.subn(pattern, lambda _: replacement, source)
        if count != 1:
            sys.exit(f"{bug}: {file}.java has '{code}' {count} times. Bring the bug up to date.")
    return sources


def compile_into(scratch: Path, sources: dict[str, str], classpath: str) -> None:
    for file, source in sources.items():
        (scratch / (Path(file).name + ".java")).write_text(source)
    javac: list[str | Path] = [JDK / "javac", "-proc:none", "-cp", classpath, "-d", scratch]
    subprocess.run([*javac, *scratch.glob("*.java")], check=True)


def command(bug: str, classpath: str, first: int, seeds: int, threads: int) -> list[str]:
    main = ["latchkey.simulation.random.Seeds", str(first), str(seeds), str(threads)]
    if bug.startswith("local-lock"):
        main.insert(1, "--locking")
    if bug in SCENARIOS:
        main = ["latchkey.simulation.Scenarios", SCENARIOS[bug]]
    return [str(JDK / "java"), "-XX:+UseSerialGC", "-Xmx2g", "-cp", classpath, *main]


def shows(bug: str, line: str, classpath: str) -> bool:
    """Whether the line reports a failure. That of a seed counts if it passes without the bug."""
    if not (failed := re.match(r"seed (\d+): ", line)):
        return line.startswith("scenario ")
    replay = command(bug, classpath, int(failed[1]), 1, 1)
    passes = subprocess.run(replay, stdout=subprocess.DEVNULL, check=False).returncode == 0
    if not passes:
        print(f"{bug:42}seed {failed[1]} fails without it too", flush=True)
    return passes


def first_failure(bug: str, scratch: str, classpath: str, seeds: int, threads: int) -> str | None:
    bugged = command(bug, f"{scratch}:{classpath}", 1, seeds, threads)
    with subprocess.Popen(bugged, stdout=subprocess.PIPE, text=True) as run:
        failure = next((line for line in run.stdout or () if shows(bug, line, classpath)), None)
        run.terminate()
    return failure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("bugs", nargs="*", metavar="BUG", help=", ".join(BUGS))
    parser.add_argument("--seeds", type=int, default=2000, help="how many to try for each bug")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--sample", action="store_true", help="run only the few that CI runs")
    parser.add_argument("--classpath", help="of a build that exists, so that none is made")
    options = parser.parse_args()
    if unknown := set(options.bugs) - set(BUGS):
        parser.error("there is no bug named " + ", ".join(unknown))
    if options.sample and options.bugs:
        parser.error("give --sample or some bugs, not both")
    # A sample, too, fails if any bug at all has fallen behind the code.
    sources = {bug: planted(bug) for bug in options.bugs or BUGS}
    classpath = options.classpath or build()
    missed = False
    for bug in SAMPLE if options.sample else sources:
        with tempfile.TemporaryDirectory() as scratch:
            compile_into(Path(scratch), sources[bug], classpath)
            failure = first_failure(bug, scratch, classpath, options.seeds, options.threads)
        missed |= failure is None
        verdict = "MISSED" if failure is None else ": ".join(failure.strip().split(": ")[:2])
        print(f"{bug:42}{verdict}", flush=True)
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
