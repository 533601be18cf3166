# Importing without permitting more

A model tester copied tac_plus rules by hand, and a copied denial permitted its command. All eight public files that were tried were refused. The aim: for any file, the imported policy permits nothing that the old server denies, and every other difference is listed.

## What tac_plus really does

From the source of F4.0.4.28, and then checked against a build of it:

- A user's `cmd` block for a name hides every group's. The first block of a name wins. No match in a block is a denial, whatever the default.
- The pattern is **searched** in the arguments, which end in ` <cr>`. So `deny counters$` never matches on IOS, `deny c` matches every command, and `permit "counters .+"` permits a bare `clear counters`.
- Capitals count. `\d` is the letter d. Inside quotes, a single backslash is a syntax error.
- A shell is permitted if there is an exec service, or any `cmd`, or a default of permit. An `acl` binds authorization too.

## The options for a pattern

| Option | Why it lost or won |
|---|---|
| Wrap it as `cmd .*(PATTERN).*` | Wrong for anchors and for all that touches `<cr>`. `permit "^version <cr>$"`, the usual way to say "no more arguments", would match nothing |
| Let roles match the line with its `<cr>` | Exact, but the rules would depend on the device, and audit records, `policy explain` and replays would all need the ending |
| **Parse it, remove the anchors, and take Brzozowski's derivative by ` <cr>` from the right** | Exact, in about 100 lines. Plain patterns stay plain: `term` becomes `write .*term.*` |

## Why roles have `verbatim`

With exact patterns, an ordinary role still permits more than tac_plus, in three ways that no pattern can undo. It ignores case, so `vrf RED` permits `vrf red`. It drops `do`. And it lets filters through unjudged, so `deny secret` misses `show run | include secret`.

A verbatim role matches the whole line once, with capitals. We considered demanding both readings, which would keep Latchkey's own guard against `show version > flash:x`. It would deny commands that work today, with no line of the file to blame, so the import keeps the old server's behaviour and the manual says so. The first guess was that Latchkey expands abbreviations and so needs a further field. It does not expand them.

## One role for each user

Groups nest in tac_plus, and a child's block replaces its parent's. In Latchkey any role's permit wins. So each group becomes one flattened role, and a user joins only its own group. Names get a prefix: an imported `operator` would otherwise replace a stored role, and give its holders new rights.

## The comparison

`scripts/record_tac_plus.py` asked a real server 1,500 commands for each of 103 pairs of user and host, in six configurations: 154,500 answers. One configuration has 60 users with random patterns. No answer became a permit.

- The first run found one difference: a bare `do` was denied, because the ordinary splitter still ran first. Fixed.
- A second model tester sent other forms of request, and found two wrong permits. Some devices omit `<cr>`, so `deny ^counters$` does match there, though we had listed it as dead. And some send a whole line as the command's name, so `cmd = "copy run"` is not dead either. A deny now holds under every reading, and is listed. The wrong guess was that a platform's name settles what its devices send.

## ISE

No ISE was at hand. Cisco's guide says that a command has wildcards, that arguments are regular expressions by position, and that further arguments are ignored. It does not say whether they are anchored, so a permit is read narrowly and a deny widely. We found no public copy of the CSV of command sets, so its columns are a guess, and anything else is an error. JSON and Terraform follow public files. A field that is not known leaves the whole set out, since a misspelt `commands` beside `permitUnmatched` would permit everything.

Policy sets are not imported. They stop at the first rule that fits and have negations, and grants have neither.

A RADIUS secret is not kept as a `second_secret`: that one would then work for TACACS+ too.

Jazzer ran 342,000 inputs through the three readers and the server's own checks, with no finding. Of 67 variants of a device table, one read differently without a word: a no-break space made a second group. Of 26 of a `tac_plus.conf`, lone carriage returns turned the file into one comment. Both are fixed.

## Files that nobody had tuned to

| Public files | Result |
|---|---|
| 14 `tac_plus.conf`, from as many repositories | 10 imported. The other four were refused with their line, and tac_plus F4.0.4.28 refuses them too: two name a group that does not exist, one has `...` as a line, and one a shell's prompt |
| 10 of ISE's tables of devices and groups, from one repository | All were read. Only one has devices, and all four came through |

**The CSV of command sets is still a guess.** We searched Cisco's pages and public code for its headings and its cells, and found no export. The stored part of Cisco's article on it ends before the format. The manual now says to prefer JSON, whose shape matches Cisco's own Ansible and Terraform documents.

Since the format is a guess, we asked what a wrong guess would do, and found two ways to permit more. `DenyAlways` with no separator in it, or any line after a separator that we had not thought of, became part of the arguments of the line before. The first is now read, and the second is an error.

A public tool that says that it was checked against ISE 3.5 agrees with our reading: each argument is matched whole, by position, ignoring case, and Deny Always wins wherever it stands. It differs in one point. An expression that matches the empty text also matches a command that lacks the word, so `deny clear counters [a-z]*` stops a bare `clear counters`. Our rule needed a word there, and so permitted more. Fixed for denies. We keep reading a deny widely, since one tool's word is no proof.

We also saved 16 kinds of file in the ways that people and spreadsheets do, 490 variants in all: the five kinds of import, policy, platforms, inventory, topology, a server's configuration, the LDAP file, Kafka's properties, keys, secrets and the authority. None was misread. One was wrongly refused, a pasted `ca.pem` with spaces at the ends of its lines. Fixed for clients.

## `deny_always` makes the policy non-monotonic

Until now a new grant or a joined group could only give. Five places relied on that.

| Place | Now |
|---|---|
| A lease's losses | A new or changed grant of a vetoing role makes its principals wait for the view, or everybody if it names groups. So does joining a group that such a grant names |
| Outlines | They put those principals or devices in doubt |
| A restore, which removes a grant that it doubts | It keeps one whose role only vetoes |
| Junos's patterns | Every held role is translated with all the vetoes before it |
| Emergency sign-ins, which have only their own grants | A role that only vetoes binds them too |

The narrow key (this group on that group) is wrong: one change moves a device into a group, which takes nothing and so has no key, and the next vetoes that group. A server that lacks both would not know that the device is in it. `LossesTest` and `OutlinesTest` draw such histories.

A restore at first lost two kinds of veto: one that only a late witness or an override's lost change had, and one in a doubted grant whose role also permits. Its vocabulary is locks and removals, so it now removes every grant that gives the veto's principals anything. Locking them instead could lock every admin. Sending the veto itself would be exact, but needs a new part in a witness's late denials. The price is that a lost veto for `"*"` removes all grants until an admin applies them again. Still open: a veto whose records are lost, or that an outline left out.

Vetoes are sorted to the front of their role, so that all code which reads rules in order stays right without knowing of them.
