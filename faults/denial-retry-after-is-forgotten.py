#!/usr/bin/env python3
"""A server answers `overloaded` with Retry-After: 1, and the next one in the list cannot help
(`no_store`, as across a cut). The command gives up at once, and names the second server's reason.
With the servers in the other order it waits and succeeds. API-6, overload.md.
Both servers are stand-ins on loopback, and the command is the real one. Needs openssl."""

import http.server
import json
import os
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any


def serve(tls: ssl.SSLContext, code: str, refuses_for_s: float) -> str:
    first: list[float] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            reply: dict[str, Any] = {"id": "x", "expires_at": "2040-01-01T00:00:00Z"}
            if self.path == "/v1/sign-ins":
                reply["credential"] = "c"
            else:
                first.append(time.monotonic())
                reply.update(token="t", user="job")
                if first[-1] - first[0] < refuses_for_s:
                    reply = {"title": code, "status": 503, "code": code, "detail": code}
            body = json.dumps(reply).encode()
            self.send_response(reply.get("status", 200))
            if reply.get("code") == "overloaded":
                self.send_header("Retry-After", "1")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *args: Any) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"https://127.0.0.1:{server.server_port}"


def main(folder: Path) -> int:
    pem, key = folder / "ca.pem", folder / "ca.key"
    make = (
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=x -addext subjectAltName=IP:127.0.0.1"
    )
    if subprocess.run([*make.split(), "-keyout", key, "-out", pem], capture_output=True).returncode:
        return 2
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem, key)
    codes = []
    for what, order in (("control: the busy server last", -1), ("the busy server first", 1)):
        servers = [serve(tls, "overloaded", 0.9), serve(tls, "no_store", 1000)][::order]
        env = {"LATCHKEY_SERVERS": ",".join(servers), "LATCHKEY_CA": str(pem), "LATCHKEY_KEY": "k"}
        done = subprocess.run(
            ["./latchkey", "token", "box"], env=os.environ | env, capture_output=True, text=True
        )
        print(f"{what}: exit {done.returncode} {done.stderr.strip()}")
        codes.append(done.returncode)
    return 2 if codes[0] else 1 if codes[1] else 0


with tempfile.TemporaryDirectory() as scratch:
    sys.exit(main(Path(scratch)))
