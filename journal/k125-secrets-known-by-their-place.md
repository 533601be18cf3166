# K125: secrets stay in clear, and harmless words are masked

**Found by** model testers of the audit log and of the clients, and in a review of the last masking fix.

**How it showed.** ASA's `aaa-server T (inside) host ADDRESS SECRET timeout 5`, NX-OS's `test aaa server` and BIG-IP's `bind-pw` were logged whole. `authentication-order [ tacplus password radius ]` lost its end.

**Cause.** Masking went by keywords, and each command that did not fit was one more branch in a chain. The first branch that matched won. Each also needed its own entry in a separate list of clues, and several tested a word's absolute place or the line's length. Nothing could say that a keyword was harmless in one command.

**Fix.** `CommandForms` is a table of the commands whose keywords mislead, one line each. A form counts wherever it stands, every form that matches is applied, and the clues are derived from the table. A form with no secret settles its words, so the keyword rule leaves them alone. What a form takes for a secret is never settled, so a form that guesses wrongly still leaves the keyword rule its turn.
The table has about fifty forms, written from memory of the vendors' syntax, and none was checked on hardware. Keywords now include `pw`, `pass-phrase` and numbered ones, and the value of any RADIUS pair is read as a command.

**Rejected.** Masking every word that is no known keyword would hide the names of users, lists and interfaces, which are the evidence. Masking words that look random hides names such as `Radius1Group`, and misses weak secrets.

**What no design can do.** A password typed as a command has the bytes of a mistyped command. I first said the same of FortiOS's `set name X`, which is a community in one mode only. A second reader pointed out that the line's earlier records tell the mode, so that is an open bug.

**What a tester of this fix found.** JSON with two spaces after the colon stayed in clear, and so did the key of a Junos policy named `chain`. In `sh -c`, a URL with a port and a later `@` hid the commands between them. All three are mended.

**What is left.** A command that is in no form and has no keyword is still logged whole. The older SNMP and first-hop branches are not in the table yet. NX-OS's `ssh key rsa 2048` loses `rsa`, because `ssh` is taken for a program.

**Tests.** `CommandSecretsTest.aFormCountsWhateverSurroundsIt` and `aPairOfAnyNameMayHoldACommand`.
