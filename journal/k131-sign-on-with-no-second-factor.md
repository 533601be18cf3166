# K131: single sign-on demanded no second factor

**Found by** a model reader of the manual. With only an issuer and a client id, a password at the provider was enough.

**Fix.** A topology with `oidc` is refused unless it has `require_acr`, `require_amr` or `provider_requires_second_factor: true`.

Demanding `amr: mfa` by default was rejected, since many providers leave `amr` out. A server's own `config.yaml` is not refused, because one from 0.5.0 must open during an upgrade. That server logs a warning, and still demands nothing until its file is issued again.

**Test.** `TopologyTest.singleSignOnNeedsASecondFactorOrTheOperatorsWord`.
