"""Times a request, and writes it to the record however it ends."""

import contextlib
import time

from clients.errors import Garbled, Unsent
from record import GARBLED, SILENT, UNSENT, Call


@contextlib.contextmanager
def recorded(writer, op, server, **facts):
    """`sent` is before the first byte and `got` after the last, so the decision lies between."""
    call = Call(op, server.id, time.time(), 0, SILENT, **facts)
    try:
        yield call
    except Unsent as error:
        call.answer, call.reason = UNSENT, str(error)
    except Garbled as error:
        call.answer, call.reason = GARBLED, str(error)
    except OSError as error:
        call.answer, call.reason = SILENT, repr(error)
    call.got = time.time()
    writer.write(call)
