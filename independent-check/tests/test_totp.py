import base64
import unittest

from clients import totp


class Totp(unittest.TestCase):
    def test_the_vectors_of_rfc_6238(self):
        secret = base64.b32encode(b"12345678901234567890").decode()
        self.assertEqual("287082", totp.code(secret, 59 // totp.STEP_S))
        self.assertEqual("005924", totp.code(secret, 1234567890 // totp.STEP_S))
