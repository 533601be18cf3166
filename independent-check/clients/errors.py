"""The ways in which a request can fail, other than by silence, which is any OSError."""


class Unsent(Exception):
    """No connection was made, so the server cannot have acted."""


class Garbled(Exception):
    """The reply breaks its protocol."""
