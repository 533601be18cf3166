"""The client against stand-ins for the API, over real TLS on loopback. It needs openssl."""

import fcntl
import json
import os
import random
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from unittest.mock import patch

from latchkey import Client, ConfigurationError, LatchkeyError, NoAnswer, Refused

MINTED = {"token": "a-secret", "id": "1", "user": "job+tag", "expires_at": "2030-01-01T00:00:00Z"}
NO_WEST = {"status": 503, "code": "no_store", "device_region": "west"}


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.home = Path(folder.name)
        certify = (
            "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out ca.pem -subj /CN=test"
            " -addext subjectAltName=IP:127.0.0.1,DNS:slow.invalid"
        )
        subprocess.run(certify.split(), cwd=self.home, check=True, capture_output=True)
        variables = {
            "LATCHKEY_HOME": folder.name,
            "LATCHKEY_CA": str(self.home / "ca.pem"),
            "LATCHKEY_KEY": "a-key",
            "LATCHKEY_SERVERS": "",
        }
        environment = patch.dict(os.environ, variables)
        environment.start()
        self.addCleanup(environment.stop)
        self.sign_ins = 0
        self.mints: list[str] = []

    def serve(self, region: str, *replies: dict[str, Any], keeps: bool = False) -> str:
        """Returns the URL of a server that gives these replies to its mints."""
        left = list(replies)
        test = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1" if keeps else "HTTP/1.0"

            def do_GET(self) -> None:
                self.answer({"region": region})

            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if "key" in body:
                    test.sign_ins += 1
                    self.answer({"credential": f"credential-{test.sign_ins}"})
                else:
                    test.mints.append(f"{region} stands in" if "stand_in" in body else region)
                    self.answer(left.pop(0))

            def answer(self, reply: dict[str, Any]) -> None:
                content = json.dumps(reply).encode()
                self.send_response_only(reply.get("status", 200))
                self.send_header("Content-Length", str(len(content)))
                if reply.get("code") in ("throttled", "overloaded"):
                    self.send_header("Retry-After", "2")
                self.end_headers()
                if "drips" not in reply:
                    self.wfile.write(content)
                    return
                with suppress(OSError):
                    for byte in content:
                        self.wfile.write(bytes([byte]))
                        time.sleep(0.1)

        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.home / "ca.pem", self.home / "key.pem")
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"https://127.0.0.1:{server.server_port}"

    def test_processes_that_start_together_share_one_private_sign_in(self) -> None:
        url = self.serve("west", *[MINTED] * 4)
        script = f"import latchkey; latchkey.Client('{url}').token('core')"
        workers = [subprocess.Popen([sys.executable, "-c", script]) for _ in range(4)]
        self.assertEqual([worker.wait() for worker in workers], [0] * 4)
        self.assertEqual(self.sign_ins, 1)
        self.assertEqual(next(self.home.glob("*.sign-in")).stat().st_mode & 0o777, 0o600)

    def test_a_file_that_others_can_read_is_neither_used_nor_written(self) -> None:
        url = self.serve("west", MINTED, MINTED)
        Client(url).token("core")
        kept = next(self.home.glob("*.sign-in"))
        kept.chmod(0o644)
        Client(url).token("core")
        self.assertEqual((self.sign_ins, kept.read_text()), (2, "credential-1\n"))

    def test_a_blank_key_is_not_taken_for_none(self) -> None:
        url = self.serve("west")
        for blank in "", " \n":
            self.assertRaisesRegex(ConfigurationError, "blank", Client, url, key=blank)
        os.environ["LATCHKEY_KEY"] = ""
        self.assertRaisesRegex(ConfigurationError, "blank", Client, url)

    def test_a_worker_that_hangs_in_its_turn_does_not_hang_the_others(self) -> None:
        url = self.serve("west", MINTED, MINTED)
        Client(url).token("core")
        with next(self.home.glob("*.sign-in")).open("w") as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            script = f"import latchkey; latchkey.Client('{url}').token('core')"
            subprocess.run([sys.executable, "-c", script], check=True, timeout=30)
        self.assertEqual(self.mints, ["west", "west"])

    def test_a_connection_is_kept_but_not_for_so_long_that_a_firewall_forgets_it(self) -> None:
        url, now = self.serve("west", *[MINTED] * 3, keeps=True), time.monotonic
        with (
            Client(url) as client,
            patch("socket.create_connection", wraps=socket.create_connection) as dial,
        ):
            client.token("core")
            client.token("core")
            self.assertEqual(dial.call_count, 1)
            with patch("time.monotonic", lambda: now() + 31):
                client.token("core")
            self.assertEqual(dial.call_count, 2)

    def test_a_names_next_address_serves_if_the_first_hangs(self) -> None:
        port = int(self.serve("west", MINTED).rsplit(":", 1)[1])
        with (
            socket.create_server(("127.0.0.2", port)),
            patch("latchkey._server.LookUp") as look_up,
            patch("socket.create_connection", wraps=socket.create_connection) as dial,
        ):
            look_up().addresses.return_value = ["127.0.0.2", "127.0.0.1"]
            Client(f"https://slow.invalid:{port}").token("core")
        dialled = [call.args[0][0] for call in dial.call_args_list]
        self.assertEqual(dialled, ["127.0.0.2", "127.0.0.1", "127.0.0.1"])

    def test_a_link_is_not_followed(self) -> None:
        url = self.serve("west", MINTED, MINTED)
        Client(url).token("core")
        kept = next(self.home.glob("*.sign-in"))
        kept.unlink()
        kept.symlink_to(self.home / "elsewhere")
        Client(url).token("core")
        self.assertFalse((self.home / "elsewhere").exists())

    def test_a_damaged_file_is_replaced(self) -> None:
        url = self.serve("west", *[MINTED] * 4)
        Client(url).token("core")
        kept = next(self.home.glob("*.sign-in"))
        for number, damage in enumerate([b"creden", b"\xff\r\n", b"x" * 9000], 2):
            kept.write_bytes(damage)
            Client(url).token("core")
            self.assertEqual(kept.read_text(), f"credential-{number}\n")

    def test_any_reply_gives_a_token_or_an_error_of_the_package(self) -> None:
        chance = random.Random(1)
        odd: list[Any] = [None, True, 7, -1.5, "", "a\nb", "west", [], [1], {}, {"a": 1}]
        fields = [*MINTED, "code", "detail", "cut", "device_region", "stand_in"]
        shapes: list[dict[str, Any]] = [MINTED, NO_WEST, {"status": 403, "code": "no_role"}]
        replies = [
            {**chance.choice(shapes), chance.choice(fields): chance.choice(odd)} for _ in range(600)
        ]
        client = Client(self.serve("east", *replies))
        for _ in range(200):
            with suppress(LatchkeyError):
                self.assertIsInstance(client.token("core").token, str)

    def test_a_bad_address_is_named(self) -> None:
        for url in [
            "http://localhost",
            "https://",
            "https://localhost:x",
            "https://a b",
            "https://a..b",
        ]:
            self.assertRaisesRegex(ConfigurationError, "https://HOST:PORT", Client, [url])

    def test_a_dead_sign_in_is_replaced(self) -> None:
        minted = Client(self.serve("west", {"status": 401, "code": "revoked"}, MINTED)).token("a")
        self.assertEqual((minted.user, minted.token, self.sign_ins), ("job+tag", "a-secret", 2))
        self.assertNotIn("a-secret", repr(minted))

    def test_only_a_cut_servers_refusal_gets_a_second_opinion(self) -> None:
        no_role = {"status": 403, "code": "no_role"}
        west = self.serve("west", {**no_role, "cut": True})
        with self.assertRaisesRegex(Refused, "no_role"):
            Client([west, self.serve("east", no_role), self.serve("central")]).token("core")
        self.assertEqual(self.mints, ["west", "east"])

    def test_a_stand_in_is_asked_for_after_the_devices_own_region(self) -> None:
        west = self.serve("west", {"status": 503, "code": "no_store"})
        Client([self.serve("east", NO_WEST, MINTED), west]).token("core")
        self.assertEqual(self.mints, ["east", "west", "east stands in"])

    def test_a_busy_region_is_waited_for_and_gets_no_stand_in(self) -> None:
        west = self.serve("west", {"status": 503, "code": "overloaded"}, MINTED)
        with patch("time.sleep") as sleep:
            Client([self.serve("east", NO_WEST, NO_WEST), west]).token("core")
        self.assertGreaterEqual(sleep.call_args.args[0], 2)
        self.assertEqual(self.mints, ["east", "west", "east", "west"])

    def test_a_reply_that_drips_is_given_up(self) -> None:
        with self.assertRaisesRegex(NoAnswer, "timed out"):
            Client(self.serve("west", {**MINTED, "drips": True})).token("core")

    def behind_a_slow_name(self, url: str, answers: threading.Event) -> str:
        """No look-up leaves the process."""
        numeric = partial(socket.getaddrinfo, flags=socket.AI_NUMERICHOST)

        def look_up(host: str, *more: Any, **options: Any) -> Any:
            if host == "slow.invalid":
                answers.wait(20)
                answers.clear()
            return numeric("127.0.0.1", *more, **options)

        resolver = patch("socket.getaddrinfo", look_up)
        resolver.start()
        self.addCleanup(resolver.stop)
        self.addCleanup(answers.set)
        return url.replace("127.0.0.1", "slow.invalid")

    def test_a_server_whose_name_gets_no_answer_is_passed_over(self) -> None:
        named = self.behind_a_slow_name(self.serve("east", MINTED), threading.Event())
        Client([named, self.serve("west", MINTED)]).token("core")
        self.assertEqual(self.mints, ["west"])
        with self.assertRaisesRegex(NoAnswer, "look-up of its name"):
            Client(named, patience_s=0).token("core")

    def test_a_slow_answer_for_the_only_servers_name_is_used(self) -> None:
        url = self.serve("west", MINTED, MINTED)
        Client(url).token("core")
        answers = threading.Event()
        client = Client(self.behind_a_slow_name(url, answers))
        with patch("time.sleep", side_effect=lambda _: answers.set()) as between_rounds:
            client.token("core")
        between_rounds.assert_called_once()

    def test_a_sign_in_that_an_earlier_release_kept_is_noted_when_it_is_replaced(self) -> None:
        url = self.serve("west", MINTED, {"status": 401, "code": "sign_in_expired"}, MINTED)
        Client(url).token("core")
        next(self.home.glob("sign-ins-*/*")).unlink()
        Client(url).token("core")
        noted = {note.read_text() for note in self.home.glob("sign-ins-*/*")}
        self.assertEqual(noted, {"credential-1\n", "credential-2\n"})

    def test_a_key_in_the_wrong_place_is_not_quoted(self) -> None:
        for arguments in ["a-key"], ["https://127.0.0.1", "a-key"]:
            with self.assertRaises(ConfigurationError) as raised:
                Client(*arguments)
            self.assertNotIn("a-key", str(raised.exception))

    def test_a_foreign_reply_is_no_answer(self) -> None:
        with self.assertRaisesRegex(NoAnswer, "not this API's"):
            Client(self.serve("west", {"token": 7})).token("core")

    def test_a_missing_or_damaged_sign_in_is_named(self) -> None:
        self.assertRaisesRegex(ConfigurationError, "not signed in", Client)
        (self.home / "sign-in.json").write_text("{")
        self.assertRaisesRegex(ConfigurationError, "damaged", Client)
