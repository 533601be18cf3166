# Syncing engineers from LDAP

## Where the diff is made

| Option | Outcome |
|---|---|
| The command reads the principals, and sends an ordinary change | Rejected on paper. The job would need the right to read everything, and a lock could come between its read and its change |
| The command sends its whole list, and a server plans | Chosen. It reuses the path of `apply`: one view, conflicts, staging, audit records and the report of what was revoked |

The directory checks each edit against the job's right again (`SyncScope`), so a bug in the plan cannot make an admin.

## What the right must not gain

Whoever sets an engineer's subject can sign in as that engineer. So `sync_groups` bounds what a job gives, and it cannot set the subject of an engineer who has anything more.
Refusing to touch admins at all was simpler, but an admin who leaves must be revoked too. A synced admin therefore never counts as the last one.

## Locks

A lock is on a name. Refusing a locked engineer's rename is not enough: leaving for one run and returning under another name does the same.
A table of locked ids would need a format of its own. A locked leaver keeps a bare record, which holds the id. A silent region may have local locks, so all leavers are treated so until it answers.
Refusing the sync then, as an inventory's does, would keep leavers in for the length of a cut.

## One bad entry

A change is all or nothing, so one name with a space, one duplicate subject or one engineer with 33 groups would keep every leaver in. Each of those is a warning, and gives that person no more access.
`SyncPlanTest` plays 3,000 random lists with such clashes.

## Partial results

Limits, referrals and outages are errors that LDAP reports. Two kinds are silent. A person who is moved between the search and the read of a group seems to be in none, so the directory is read until two results agree.
An access rule that hides people cannot be seen at all, so many removals need a confirmation.

Active Directory cuts `member` at 1,500 values. Searching people by the in-chain rule on `memberOf` needs no ranges, and follows nested groups too.

## Speed

One run each of `bench/sync.py`, with the whole lab, `slapd` and the command on four CPUs, no optimizing compiler, no start-up cache, and 80 ms between regions.

| People | First sync | Nothing changed | 2% changed |
|---|---|---|---|
| 7,000 | 5.0 s | 2.8 s | 3.2 s |
| 70,000 | 32.4 s | 13.0 s | 12.7 s |

The first version met both targets, so nothing was tuned, and the second read's own cost was not measured.

## Samba and Keycloak

Tried once. Samba's AD had 1,604 people in one group, one of them through a nested group. The sync brought in all but the disabled one and the expired one, from the domain's root with its referrals.
Keycloak 26.7.3 read the same domain. Its `LDAP_ID` equalled the GUID as the sync writes it, so `latchkey login --sso` worked with no other mapping.
Asked for `acr` 2 with no such level set up, Keycloak signed the user in by password all the same. Only Latchkey's own check of the token refused it.
