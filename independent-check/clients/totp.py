"""One-time codes (RFC 6238): SHA-1, six digits, 30 s steps."""

import base64
import hmac
import struct
import time

STEP_S = 30


def current_step():
    return int(time.time() // STEP_S)


def code(base32_secret, step):
    key = base64.b32decode(base32_secret + "=" * (-len(base32_secret) % 8), casefold=True)
    digest = hmac.digest(key, struct.pack(">Q", step), "sha1")
    (number,) = struct.unpack_from(">I", digest, digest[-1] & 15)
    return f"{(number & 0x7FFFFFFF) % 1_000_000:06}"


def wrong_code(base32_secret):
    """Six digits that match no step near now."""
    near = {code(base32_secret, current_step() + offset) for offset in range(-3, 4)}
    return next(digits for digits in (str(n) * 6 for n in range(10)) if digits not in near)
