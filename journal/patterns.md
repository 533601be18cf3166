# Patterns that no process can survive

## The problem

RE2/J matches in linear time, and we took that to mean that any pattern was safe. Three were not:

| Pattern | What happened |
|---|---|
| `((a{1000}){1000}){1000}` | A billion instructions. The server ran out of memory, and the client then tried every other server |
| `.*[\x{80}-\x{10FFFF}].*` | Compiling never ended. Java upper-cases U+1C80 to U+1C88, and RE2/J follows cases until it is back at the start |
| `((a?){100}){100}` | It compiled and was stored. Matching recursed once for each optional step, and overflowed the stack |

## Options

| Option | Why not |
|---|---|
| Check `programSize()` after compiling | Compiling is what kills |
| Compile in a thread or a process with a time limit | A thread cannot be stopped, and the answer would depend on the machine. Each server also compiles stored patterns itself |
| Forbid counted repeats | `(\d{1,3}\.){3}` is ordinary, and stored roles have it |
| Rewrite ranges around the nine letters | A negated class cannot be rewritten exactly, and no such pattern was ever stored |
| **Measure the text before RE2/J sees it** | Chosen |

The measure has to read the pattern as RE2/J does, including oddities such as a repeat after `(?i)` or `\Q\E`, which applies to what came before.
A seeded test builds patterns from awkward pieces, and checks each one that is taken against `programSize()`. Another walks every code point,
so a JDK or an RE2/J with other tables fails the build.

## What the tests showed

- **The stack was nearer its end than we guessed.** We expected 100 bytes a frame. Compiling `.{0,1000}` recurses 2,000 deep, and overflowed a
  stack of 512 KB. Refusing it would have broken stored roles, so threads now get 4 MB, and the test runs on half of that.
- **Limits on size do not bound a match.** 500 legal rules on a command of 8,192 characters are billions of steps. So a command has a
  budget of 50 million, and rules past it fail closed. Forty rules like `(.*x){500}y` on 8,000 characters took 190 to 310 ms under it, on a shared machine.
  The budget counts bounds and not time, so every server gives the same answer. To keep it from denying long commands under large, plain roles, a
  pattern is skipped for free when its leading words differ.

## Many rules

A role of 500 rules such as `.*(secret7|community7).*` cost 3.07 ms of CPU for each command that the server had not seen, since each rule
was a pass of its own. A push of 4,000 distinct lines took 4.3 s, and held a bystander's login for 2.4 s.

| Option | Why not |
|---|---|
| Join the rules with `\|` into one RE2/J pattern | RE2/J has no DFA, so each letter still visits every rule's steps |
| Skip rules whose literal words are absent, as RE2's filter does | It needs a parser of our own, and does nothing for rules that share their words or have none |
| A library that builds the whole DFA | Another syntax than the stored patterns', and `.*a.{20}` has two million states |
| **Build DFA states as commands need them, from RE2/J's own compiled steps** | Chosen |

Only the last was built. The same push then took 0.3 s, at 0.24 ms a command with the connection and a cold JVM included. RE2/J does not publish its steps,
so they are read by reflection, and a seeded test compares the outcome with RE2/J's matcher.

The budget now counts the steps that are really live, and charges a kept state as much as a new one, so that the answer does not depend on what a server has
seen. One pass cannot stop at an early rule that matches, so a role that uses up the budget fails closed as a whole. Each later role is therefore
given a million steps of its own.

## Many grants

Each mint and redemption walked every grant, on all three members. With 5,000 grants that concerned nobody, a login cost the leader 0.60 ms against
0.21 with 500. An index by principal group alone would still walk the grants of `"*"`, and one by device group likewise, so it is by the pair:
0.17 ms with 5,000 grants and 0.23 with none, on a busy machine.
