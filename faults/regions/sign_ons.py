"""Adds engineers who use single sign-on to the load."""

import random
import uuid

import traffic
from provider import Provider
from users import Users

ENGINEERS = 600
SIGN_ONS_A_SECOND = 2


class SignOns(Users):
    def __init__(self, lab, file, rate):
        self.provider = Provider(lab.dir)
        self.configure(lab)
        super().__init__(lab, file, rate)
        self.names = [f"sso-{n}" for n in range(ENGINEERS)]
        grant = dict(name="sso", principal_groups=["sso"], device_groups=["*"], role="operator")
        principals = [self.principal(name, name) for name in self.names]
        status, reply = traffic.change(lab, principals=principals, grants=[grant])
        assert status == 200, reply

    def configure(self, lab):
        issuer, ca, section = self.provider.issuer, self.provider.ca, "server_options:\n"
        oidc = f"  oidc: {{issuer: '{issuer}', client_id: latchkey, ca: {ca}}}\n"
        servers = {it["id"]: it for region in lab.regions for it in region["servers"]}
        for name in servers:
            config = lab.dir / name / "config.yaml"
            config.write_text(config.read_text().replace(section, section + oidc))
        lab.do("kill", *servers)
        lab.do("start", *servers)
        assert all(traffic.ready(lab, it) is not None for it in servers.values())

    def principal(self, name, subject):
        sso = {"issuer": self.provider.issuer, "subject": subject} if subject else {}
        return {"name": name, "kind": "engineer", "groups": ["sso"], "sso": sso}

    def start(self):
        super().start()
        self.spawn(self.engineers_arrive)

    def engineers_arrive(self):
        while self.names and not self.over.wait(random.expovariate(SIGN_ONS_A_SECOND)):
            self.spawn(self.session, "stranger" if random.random() < 0.08 else self.names.pop())

    def step(self, op, at, path, body, **facts):
        began, reply = self.time(), self.api(at, path, body)
        self.note(op, began, at=at, got=reply.get("code", "yes"), id=reply.get("id"), **facts)
        return None if "code" in reply else reply

    def attempt(self):
        body = {"redirect_uri": "http://127.0.0.1:8400/callback"}
        return self.step("attempt", self.anywhere(), "/v1/sso/attempts", body)

    def prove(self, attempt, name):
        if not attempt:
            return None
        response = self.provider.visit(attempt["authorization_url"], name)
        body = {"attempt": attempt["attempt"], "response": response}
        facts = {"user": name, "state": attempt["state"]}
        reply = self.step("proof", self.anywhere(), "/v1/sso/proofs", body, **facts)
        return reply and (reply["proof"], facts)

    def sign_on(self, at, proof, request=None):
        (text, facts), request = proof, request or str(uuid.uuid4())
        body = {"proof": text, "request_id": request}
        return self.step("sign_on", at, "/v1/sign-ins", body, request=request, **facts)

    def session(self, name):
        attempt, request = self.attempt(), str(uuid.uuid4())
        if not (proof := self.prove(attempt, name)):
            return
        proofs = [proof, self.prove(attempt, name) or proof]
        if random.random() < 0.3:
            for at in self.servers:
                self.spawn(self.sign_on, at, random.choice(proofs))
        self.spawn(self.sign_on_again, proofs, request)
        for at in random.sample(list(self.servers), 3):
            if sign_in := self.sign_on(at, proof, request):
                return self.work(name, sign_in)

    def sign_on_again(self, proofs, request):
        for longest in (1, 15, 40):
            if self.over.wait(random.uniform(0, longest)):
                return
            self.sign_on(self.anywhere(), proofs[0], request)
            self.sign_on(self.anywhere(), random.choice(proofs))

    def work(self, name, sign_in):
        """Half are revoked with a shell open, a proof unused and an attempt under way."""
        device, line = random.choice(self.devices), next(self.numbers)
        if random.random() < 0.5:
            return self.good_session(sign_in, device)
        if not (token := self.log_in(sign_in, device, "stolen", line)):
            return
        self.spawn(self.type, token, line, 40)
        unused, attempt = self.prove(self.attempt(), name), self.attempt()
        if self.over.wait(random.uniform(0, 8)):
            return
        self.revoke(name, token)
        self.over.wait(random.choice([0, random.uniform(0, 20)]))
        for proof in filter(None, (unused, self.prove(attempt, name))):
            self.sign_on(self.anywhere(), proof)

    def revoke(self, name, token):
        ways = {
            "mark": ("/v1/marks", {"marks": [{"kind": "revoke", "principal": name}]}),
            "changed": ("/v1/changes", {"principals": [self.principal(name, "new-" + name)]}),
            "removed": ("/v1/changes", {"principals": [self.principal(name, None)]}),
        }
        by, at = random.choice(list(ways)), random.choice(["central", "east"])
        (path, body), request, began = ways[by], str(uuid.uuid4()), self.time()
        got = self.api(at, path, {"request_id": request, **body}, self.admin).get("outcome")
        facts = {"by": by, "id": token["id"], "request": request, "user": name}
        self.note("revoke", began, at=at, got=got, **facts)
