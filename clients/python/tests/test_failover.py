"""The cases that the Java client must pass too. The device is in west, which is cut off."""

import json
import ssl
import unittest
from pathlib import Path
from typing import Any
from unittest.mock import patch

from latchkey._cluster import Cluster
from latchkey._errors import LatchkeyError, NoAnswer, Refused, TurnedAway
from latchkey._server import Json, Server

CASES = json.loads((Path(__file__).parents[2] / "failover-cases.json").read_bytes())


class FakeServer(Server):
    def __init__(self, name: str) -> None:
        super().__init__("https://127.0.0.1", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        self.name = name
        self.trouble = ""

    def call(self, path: str, timeout_s: float, body: Any = None, credential: Any = None) -> Json:
        region, trouble = self.name.split(".")[0], self.trouble
        if trouble == "silence":
            raise self._silence(TimeoutError())
        if trouble.startswith("turns_away"):
            self.trouble = "" if trouble.endswith("once") else trouble
            raise TurnedAway()
        self._silent_until = 0.0
        if trouble == "proxy_404":
            raise NoAnswer()
        if not body:
            return {"region": region}
        if trouble:
            raise Refused({"status": 503, "code": trouble})
        if region == "west" or "stand_in" in body:
            return {"id": self.name + ("" if region == "west" else " stands in")}
        raise Refused({"status": 503, "code": "no_store", "device_region": "west"})


class FailoverTest(unittest.TestCase):
    def test_each_case(self) -> None:
        for case in CASES:
            with self.subTest(case["name"]), patch("time.sleep"):
                servers = [FakeServer(name) for name in case["servers"]]
                cluster = Cluster(list(servers), patience_s=0)
                for mint in case["mints"]:
                    for server in servers:
                        server.trouble = mint["troubles"].get(server.name, "")
                    try:
                        minter = cluster.mint("credential", "router")["id"]
                    except LatchkeyError:
                        minter = "nobody"
                    self.assertEqual(minter, mint["from"])

    def test_each_case_when_no_thread_can_start(self) -> None:
        with patch("threading.Thread.start", side_effect=RuntimeError):
            self.test_each_case()
