#!/usr/bin/env python3
"""A job with no admin right revokes tokens and sign-ins of its own that never existed, without bound.
Every server and member keeps those marks, and each has audit records (CORE-8)."""

import secrets

from api_kit import api, control, mark, marks, run, sign_in
from shells import check


def scenario(lab):
    server, device, jobs = lab.server(0), lab.device(0), lab.jobs()
    job, other = next(jobs), next(jobs)

    def revoke(credential, *subjects):
        each = [{"kind": "revoke", **it} for it in subjects]
        return api(lab, server, "/v1/marks", marks(*each), credential)[0]

    def made_up(name):
        return [
            {"token": f"token:{secrets.token_hex(8)}:{name}:{device['name']}"},
            {"sign_in": f"sign-in:{secrets.token_hex(8)}:{name}"},
        ]

    def says_who(credential):
        return api(lab, server, "/v1/whoami", None, credential)[0]

    credential, bystander = (sign_in(lab, server, job["key"]) for _ in range(2))
    statuses = [
        revoke(credential, *[s for _ in range(25) for s in made_up(job["name"])])
        for _ in range(160)
    ]
    control("the first request", statuses[0], 200)
    check("of 8,000 marks, at most 5,200 are saved", 50 * statuses.count(200) <= 5200, True)
    check("the request past the bound ends all of the job's sign-ins", says_who(bystander), 401)
    credential, real = (sign_in(lab, server, job["key"]) for _ in range(2))
    real_id = api(lab, server, "/v1/whoami", None, real)[1]["sign_in"]
    control("a real revocation past the bound", revoke(credential, {"sign_in": real_id}), 200)
    control("it has its effect", says_who(real), 401)
    check("a new sign-in has no new allowance", says_who(credential), 401)
    credential = sign_in(lab, server, job["key"])
    control("another job", revoke(sign_in(lab, server, other["key"]), *made_up(other["name"])), 200)
    own = api(lab, server, "/v1/whoami", None, credential)[1]["sign_in"]
    control("the sign-in ends itself", revoke(credential, {"sign_in": own}), 200)
    mark(lab, server, "lock", principal=job["name"])


run(scenario, "--servers", "1")
