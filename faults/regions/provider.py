"""An OpenID Connect provider on loopback, at which any subject is signed in. It needs `openssl`."""

import base64
import hashlib
import json
import ssl
import subprocess
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlencode, urlsplit


def openssl(*words, stdin=b""):
    return subprocess.run(["openssl", *words], input=stdin, capture_output=True, check=True).stdout


def encoded(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Provider(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, folder):
        super().__init__(("127.0.0.1", 0), Endpoints)
        self.key, self.ca = folder / "provider.key", folder / "provider.pem"
        make = "req -x509 -newkey rsa:2048 -nodes -subj /CN=sso -addext subjectAltName=IP:127.0.0.1"
        openssl(*make.split(), "-keyout", self.key, "-out", self.ca)
        modulus = openssl("rsa", "-in", self.key, "-noout", "-modulus").decode().split("=")[1]
        self.jwk = {"kty": "RSA", "kid": "1", "e": "AQAB", "n": encoded(bytes.fromhex(modulus))}
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.ca, self.key)
        self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.issuer, self.codes, self.is_down = f"https://127.0.0.1:{self.server_port}", {}, False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def visit(self, url, subject):
        """Gives the query with which a browser would return. Each visit gets a new code."""
        asked, code = dict(parse_qsl(urlsplit(url).query)), uuid.uuid4().hex
        claims = {"sub": subject, "nonce": asked["nonce"], "amr": ["mfa"]}
        self.codes[code, asked["code_challenge"]] = claims
        return urlencode({"code": code, "state": asked["state"]})

    def id_token(self, claims):
        now = int(time.time())
        claims = {**claims, "iss": self.issuer, "aud": "latchkey", "iat": now, "exp": now + 300}
        parts = {"alg": "RS256", "kid": "1"}, claims
        text = ".".join(encoded(json.dumps(it).encode()) for it in parts)
        signature = openssl("dgst", "-sha256", "-sign", self.key, stdin=text.encode())
        return f"{text}.{encoded(signature)}"


class Endpoints(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/keys":
            return self.answer(200, keys=[self.server.jwk])
        issuer = self.server.issuer
        self.answer(
            200,
            issuer=issuer,
            authorization_endpoint=issuer + "/authorize",
            token_endpoint=issuer + "/token",
            jwks_uri=issuer + "/keys",
            response_types_supported=["code"],
            subject_types_supported=["public"],
            id_token_signing_alg_values_supported=["RS256"],
        )

    def do_POST(self):
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        challenge = encoded(hashlib.sha256(form["code_verifier"].encode()).digest())
        if not (claims := self.server.codes.pop((form["code"], challenge), None)):
            return self.answer(400, error="invalid_grant")
        token = self.server.id_token(claims)
        self.answer(200, access_token="unused", token_type="Bearer", id_token=token)

    def answer(self, status, **body):
        content = b"{}" if self.server.is_down else json.dumps(body).encode()
        self.send_response(503 if self.server.is_down else status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(content)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *_):
        pass
