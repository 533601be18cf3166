# The journal

One file for each design decision: the problem, the options tried with their numbers and commits, the wrong
guesses, and the choice. An entry tells how things stood when it was written; [`docs/`](../docs) has the present.

"The brief" is the statement of what Latchkey must do, and "the design" is the plan that the project started from. [Architecture](../docs/internals/architecture.md) and
[Promises](../docs/promises.md) describe what became of it.

The main decisions are below. Entries on single bugs are in [`bugs/`](bugs), and those whose names begin with `c-` are about checks.

## The shape of the system

- [Splitting the three largest packages](regrouping-the-packages.md)
- [Servers serve only from level 6](serving-only-from-level-6.md)
- [A lease does not wait for the view](a-lease-does-not-wait-for-the-view.md)
- [What a lease may wait for](what-a-lease-may-wait-for.md)
- [A test that relied on the scheduler](a-test-that-relied-on-the-scheduler.md)
- [An idle server](an-idle-server.md)
- [A light server's cost](a-light-servers-cost.md)
- [A storm, with and without yielding](a-storm-with-and-without-yielding.md)
- [Views as flat pages](views-as-flat-pages.md)
- [Patches on the wire](patches-on-the-wire.md)
- [A neighbour's snapshots](a-neighbours-snapshots.md)
- [Storms of 300 and 1,000 servers](storms-of-300-and-1000-servers.md)
- [A crowd shares its answers](a-crowd-shares-its-answers.md)
- [Polls during a fetch](polls-during-a-fetch.md)
- [Crowds against their targets](crowds-against-their-targets.md)
- [The baseline](baseline.md)
- [The consensus library, and what we replaced in it](consensus-library.md)
- [Who owns a token](token-ownership.md)
- [The feed: deltas and images of an immutable view](the-feed.md)
- [Leases](leases.md)
- [Two clocks that disagree](two-clocks.md)
- [The floor: from the model to real files](floor.md)
- [Feature levels](feature-levels.md)
- [Splitting the build into modules](modules.md)
- [A manual arranged by reader](a-manual-by-reader.md)
- [Details that left the manual](details-that-left-the-manual.md)
- [A second newcomer's read, and a shorter manual](a-second-newcomers-read.md)
- [Releasing 0.5.0](releasing-0.5.0.md)

## Logins and revocation

- [Retiring login names](retiring-login-names.md)
- [Keeping removed names as bytes](removed-names-as-bytes.md)
- [A shard that counts no shells](a-shard-that-counts-no-shells.md)
- [Caching lines](line-cache.md)
- [One-time codes that work once](code-replay.md)
- [Shutting somebody out of a cut region](local-locks.md)
- [Disconnecting revoked RADIUS logins](radius-disconnect.md)
- [Denying in time after a pause](denying-in-time-after-a-pause.md)

## Regions

- [Partial heals, and heals after the ceiling](partial-heals.md)
- [Marks go ahead of bulk edits](marks-ahead-of-bulk-edits.md)
- [Standing in for a region](standing-in-for-a-region.md)
- [Draining a region](draining-a-region.md)
- [Drains and restored shards](drains-and-restored-shards.md)
- [A region returns from a loss of power](a-region-returns.md)
- [Adding shards](adding-shards.md)
- [Restoring the directory](restoring-the-directory.md)

## Speed and load

- [Figures on the way to 0.7.0](figures-on-the-way-to-0.7.0.md)
- [The peak after the first steps of 0.7.0](the-peak-after-the-first-steps.md)
- [The peak after the redesigns](the-peak-after-the-redesigns.md)
- [Where the time goes in 0.6.0](where-the-time-goes-in-0.6.0.md)
- [Where a login's time goes](where-a-logins-time-goes.md)
- [Where a server's start, an import and one change spend their CPU](where-a-servers-start-and-changes-go.md)
- [Every call that users wait for](every-call-that-users-wait-for.md)
- [A benchmark that hides nothing](a-benchmark-that-hides-nothing.md)
- [A device path with little garbage](a-device-path-with-little-garbage.md)
- [How many device threads, and how they are scheduled](device-threads.md)
- [The device path has no one large item left](no-one-large-item.md)
- [Device threads that follow the load](threads-that-follow-the-load.md)
- [A woken server denies good commands at the peak](a-woken-server-at-the-peak.md)
- [The device path against its targets](the-device-path-against-its-targets.md)
- [The storms on one machine](the-storms-on-one-machine.md)
- [A policy before its first request, and after an edit](a-policy-before-its-first-request.md)
- [Masking in one pass](masking-in-one-pass.md)
- [Fewer hops in a commit](fewer-hops-in-a-commit.md)
- [Flat tables for lines, and a mint's own link](flat-lines-and-a-mints-own-link.md)
- [Fewer and fuller entries](fewer-and-fuller-entries.md)
- [A leader that cannot keep up](a-leader-that-cannot-keep-up.md)
- [Logins beside 0.6.0, a crowd signing in, and lost leaders](logins-beside-0.6.0.md)
- [Logins and ten times the peak, against their targets](logins-against-their-targets.md)
- [Probes for a thousand servers, and a load for ten times the peak](probes-for-a-thousand-servers.md)
- [One change, and only what it touches](one-change-and-what-it-touches.md)
- [A start with less to do](a-start-with-less-to-do.md)
- [Commands first at a start](commands-first-at-a-start.md)
- [A restart storm on many machines](a-restart-storm-on-many-machines.md)
- [The login path](login-path.md)
- [A cheaper login](a-cheaper-login.md)
- [The device path at the peak](the-device-path-at-the-peak.md)
- [Holding back new work](holding-back-new-work.md)
- [One job sends half](one-job-sends-half.md)
- [What one of many servers costs](a-cheap-server.md)
- [Replacing a leader sooner](replacing-a-leader-sooner.md)
- [Ten times the peak](ten-times-the-peak.md)
- [Ten times the peak, again](ten-times-the-peak-again.md)
- [The most that a server carries, and ten times the peak again](the-most-a-server-carries.md)
- [One late thread holds back a region](one-late-thread.md)
- [Elected before it has replayed its log](elected-before-it-has-replayed.md)
- [The wrong answers of the storm of 300 servers](a-queue-that-let-newcomers-pass.md)
- [Marks in bulk](marks-in-bulk.md)
- [Why a server in bursts denied too late](a-collection-in-bursts.md)

## People and policy

- [Importing without permitting more, and `deny_always`](importing-without-permitting-more.md)
- [Trying and undoing a change](trying-and-undoing-a-change.md)
- [An upstream server](an-upstream-server.md)
- [The web console](the-web-console.md)
- [Single sign-on](single-sign-on.md)
- [Syncing engineers from LDAP](syncing-from-ldap.md)
- [Change windows](change-windows.md)
- [Emergency access rests on the last known state](emergency-access-rests-on-the-last-known-state.md)
- [A service's password is one long sign-in](a-service-password-is-one-long-sign-in.md)
- [Narrower admin rights](narrower-admin-rights.md)
- [Patterns that no process can survive](patterns.md)
- [A platform as a record](platforms-as-records.md)

## The audit log

- [The audit log against its targets](audit-against-its-targets.md)
- [Closed audit files by column](audit-columns.md)
- [Proving the audit log](audit-proof.md)
- [Who had access at an earlier time](access-at.md)
- [What an audit record costs to write](audit-writing.md)
- [Where a record's wait goes](audit-hops.md)
- [Searches by key, and searches with many results](audit-searching.md)
- [Which members a server polls](audit-holders.md)
- [Filtering a search where the records are](audit-sifting.md)
- [Where the audit log's second copy lives](audit-copies.md)
- [Copying a server's bytes, not its records](audit-segments.md)
- [Exporting the audit log](exporting-the-audit-log.md)
- [Filtering the audit log, and CSV](audit-filters-and-csv.md)

## Testing

- [One Python client for the outside checks](one-python-client.md)
- [The simulation](simulation.md)
- [Checking a drill](checking-a-drill.md)
- [A new feature gets no judge of its own](no-checker-of-its-own.md)
- [Checking from outside](checking-from-outside.md)
- [The check of 0.5.0 from outside](outside-check-of-0.5.0.md)
- [The check of 0.7.0 from outside](c-outside-check-of-0.7.0.md)
- [The features of 0.7.0 in the independent check](c-features-in-the-independent-check.md)
- [A sweep of the fault scripts, and fresh seeds, for 0.7.0](c-a-sweep-for-0.7.0.md)
- [Seeds of 0.7.0](c-seeds-of-0.7.0.md)
- [Releasing 0.7.0](releasing-0.7.0.md)
- [A second reading of the last redesigns of 0.7.0](c-second-reading-of-0.7.0s-last-redesigns.md)
- [The last second readings of 0.7.0](c-the-last-readings-of-0.7.0.md)
- [The rest of the sweep for 0.7.0](c-the-rest-of-the-sweep-for-0.7.0.md)
- [The last check of 0.7.0 from outside](c-the-last-check-of-0.7.0.md)
- [K201 to K223, checked again](c-the-bugs-of-plain-use.md)
- [Upgrades to 0.7.0, by the tests and by hand](c-upgrades-to-0.7.0-by-hand.md)
- [A second reading of closes and spare names](c-second-reading-of-closes-and-spare-names.md)
- [A second reading of 0.7.0's later tests](c-second-reading-of-0.7.0s-later-tests.md)
- [Running the tests in lanes](tests-in-lanes.md)
- [Fuzzing past the digests](fuzzing.md)
- [An outside check of upstreams, the Python client and the console](outside-check-of-upstreams-and-clients.md)
- [A newcomer's read of the manual](a-newcomers-read.md)
- [Pruning the fault scripts](pruning-the-fault-scripts.md)

## Detail that the manual leaves out

- [The feed, leases and shells in detail](feed-leases-and-shells-in-detail.md)
- [Notes on logins, policy and admin rights](notes-on-logins-and-policy.md)
- [Notes on members, restores and moves](notes-on-members-and-moves.md)
- [The audit log in detail](audit-log-in-detail.md)
- [Overload: the constants, and the runs in full](overload-runs-and-constants.md)
- [The checkers' excuses in full](c-the-excuses-in-full.md)
- [What drills and random runs do, in detail](what-drills-and-random-runs-do.md)
- [Figures from before 0.5.0](figures-before-the-fifth-release.md)
- [Measuring 0.5.0](measuring-the-fifth-release.md)
