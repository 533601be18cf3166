# The journal

One file for each design decision: the problem, the options tried with their numbers and commits, the wrong
guesses, and the choice. An entry tells how things stood when it was written; [`docs/`](../docs) has the present.

"The design" is the plan that the project started from. [Architecture](../docs/architecture.md) and
[Promises](../docs/promises.md) describe what became of it.
