# Junos got no limits on statements by another way in

**Found by** a model tester of clients and connectors, with `permit-junos-gets-no-limits-on-configuration.py`.

The attributes that limit statements also hide the configuration, so they are sent only to a role that can configure. We knew five commands for that, and a role that enters by `edit private`, `configure dynamic` or NETCONF could change anything.

Both verbs now count with every mode. NETCONF counts if the role permits any statement. A second role's way in is not sent, as was so for `configure`.

A role that permits NETCONF and no statement still gets no limits: they would blind a job that only reads, and Junos has no attribute for that. Its template's class must forbid changes. The cost is that the others see only what they may change.
`JunosPatternsTest.soDoesOneThatEntersByAnyOtherWay` shows it.

A model tester of the fix found two roles that only read, and were blinded (`denial-junos-read-only-netconf-role-sees-no-configuration.py`). `set cli( .*)?` passed for a statement, and so did a `.*` after a deny of all statements. Neither counts now.
