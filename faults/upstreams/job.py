"""A job whose forked workers and their threads share one Python client.

It mints once before it forks, so that the workers inherit a sign-in and a connection.
Each line of input is a number and a device, and each line of output the result of that mint.
"""

import dataclasses
import json
import multiprocessing
import os
import sys
import threading

import latchkey

WORKERS, THREADS = 3, 12


def mint(client, number, device):
    try:
        result = dataclasses.asdict(client.token(device))
    except latchkey.LatchkeyError as error:
        result = {"code": getattr(error, "code", type(error).__name__), "detail": str(error)}
    except Exception as error:
        result = {"code": "crash", "detail": repr(error)}
    os.write(1, json.dumps({"number": int(number), **result}).encode() + b"\n")


def work(client, orders):
    def loop():
        while order := orders.get():
            mint(client, *order)

    threads = [threading.Thread(target=loop) for _ in range(THREADS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def main():
    client, forks = latchkey.Client(), multiprocessing.get_context("fork")
    mint(client, *input().split())
    orders = forks.SimpleQueue()
    for _ in range(WORKERS):
        forks.Process(target=work, args=(client, orders)).start()
    for line in sys.stdin:
        orders.put(line.split())
    for _ in range(WORKERS * THREADS):
        orders.put(None)


if __name__ == "__main__":
    main()
