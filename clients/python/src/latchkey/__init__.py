"""Single-use tokens for logging in to network devices."""

from ._client import Client, Token
from ._errors import ConfigurationError, LatchkeyError, NoAnswer, Refused

__all__ = ["Client", "ConfigurationError", "LatchkeyError", "NoAnswer", "Refused", "Token"]
