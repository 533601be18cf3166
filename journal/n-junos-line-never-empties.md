# A Junos line never emptied, though all its records had come

**Found by** a model tester of the core under load, with `report-junos-line-never-empties.py`.

**How it showed.** Three shells opened seconds apart, and the third's start record came after its stop. All three stayed listed for good.

**Cause.** A stop with no task fits every start within minutes of its own, and took the newest. The second shell's stop then fitted nothing.

**Fix.** From level 4 such a stop takes the start that is nearest to the time at which it says that its shell began. That costs nothing.

**Test.** `ShellsInDoubtTest.stopsWithNoTaskEmptyALineThoughOneStartIsLate`.

**What is left.** A tester of the operator's tools showed that a stop can still take the start of a shell that began up to 2 s before its own, if its own start is late. The other shell's stop then fits nothing, and both stay listed until a close.
`report-junos-line-never-empties-after-two-late-records.py` is expected to fail. We have not tried a fix: the 2 s allow for rounding, and a line that empties on a guess would hide an unstoppable shell.
