"""A crowd of engineers who sign in to a lab's first server, each on a new connection."""

import base64
import hmac
import struct
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import logins


def code_of(secret: str) -> str:
    """RFC 6238."""
    key = base64.b32decode(secret + "=" * (-len(secret) % 8), casefold=True)
    mac = hmac.digest(key, struct.pack(">Q", int(time.time()) // 30), "sha1")
    return f"{(struct.unpack_from('>I', mac, mac[-1] & 15)[0] & 0x7FFFFFFF) % 10**6:06}"


def sign_in(lab: dict[str, Any], engineer: dict[str, str]) -> None:
    body = {"user": engineer["name"], "password": engineer["password"]}
    body |= {"code": code_of(engineer["totp_secret"]), "request_id": str(uuid.uuid4())}
    logins.Api(lab, lab["regions"][0]["servers"][0]).post("/v1/sign-ins", body)


def run(lab: dict[str, Any], rate: float, seconds: float) -> None:
    """Takes this long, and raises if a sign-in is refused."""
    start, begun = time.monotonic(), []
    with ThreadPoolExecutor(64) as pool:
        for number, engineer in enumerate(lab["engineers"][: int(rate * seconds)]):
            time.sleep(max(0, start + number / rate - time.monotonic()))
            begun.append(pool.submit(sign_in, lab, engineer))
    for each in begun:
        each.result()
    time.sleep(max(0, start + seconds - time.monotonic()))
