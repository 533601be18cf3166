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
