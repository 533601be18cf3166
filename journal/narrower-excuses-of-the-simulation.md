# Narrower excuses for the simulation

Six of its excuses accepted more than their limits need, and a seventh was meant only for lost regions. A narrower check must not fail now and then on good code, since any change of logic gives CI's 270 seeds new histories. So each was narrowed only as far as the product is meant to go, and then swept.

| Excuse | Now | What failed |
|---|---|---|
| `Truth.dueIndex` | A mark is due 10 s after a calm region can ask a witness that has it | Nothing |
| `Revocations.mayLockLocally` | The lock must be of the server's region or the box's, or have followed a device there | Nothing |
| `LocalLockCheck.followsADrain` | Two hops must come in their order | Nothing |
| `Lines.mayBeOnAnothersPort` | Under the plain name and in peace, it needs a rival login | Nothing |
| `Judge.losesItsHome` | An earlier login must work after the undrain | `--moving 850007049`. We had forgotten that a retired plain name ends on IOS, as the manual says. `UndrainedLoginsTest` |
| `Upgrade.mayBarThePlainName` | A mark must have hit a login | Nothing |
| `RedemptionCheck.mayNeedAnotherRegionsWord` | A home must refuse its own token that expired at the host | Nothing, since [the product was fixed](bugs/n-an-undrained-home-asks-about-a-dead-token.md) first |

[The manual](../docs/internals/excuses.md#excuses-that-are-too-wide) lists what is still too wide.

## The new deadline is seldom tested

We planted a bug that stops a witness from asking the other witnesses. Seeds 1 to 100 caught it with neither check. Few runs keep two calm regions in touch for 10 s with no directory majority. So `TruthTest` shows the deadline by itself, and clean sweeps say little about it.

## Why the last is not down to lost regions

| It still excuses an error for a dead token | Why |
|---|---|
| Another region minted it | A cut home has only its hash. The same request could be for a new token, if the home has been called lost meanwhile |
| A region was called lost since the mint | That handed no receipt over |
| The home restarted in doubt, beside a drain | It may have lost its note of where the token went, and another shard may have the receipt |
| The cluster began below level 6 | That level is frozen |
| The home has grown | Nothing forces this. The note would have to point at the sibling that the device came back to |
