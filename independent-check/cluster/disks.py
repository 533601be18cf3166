"""What can happen to a process's folder. Only `copy` may run while the process does."""

import contextlib
import shutil
from pathlib import Path


def copy(folder):
    """Returns every file's bytes. The copy is of one instant only if the process is stopped."""
    files = {}
    for path in Path(folder).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            files[path.relative_to(folder)] = path.read_bytes()
    return files


def restore(folder, files):
    """Leaves the folder holding just these files: none, for a wipe."""
    shutil.rmtree(folder)
    Path(folder).mkdir()
    for name, content in files.items():
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def damaged(files, rng):
    """The same files, with one or more flipped, cut short or missing."""
    files = {name: content for name, content in files.items() if content}
    for name in rng.sample(sorted(files), rng.randint(1, len(files)) if files else 0):
        content = files.pop(name)
        at = rng.randrange(len(content))
        harm = rng.choice(["flip", "truncate", "delete"])
        if harm == "flip":
            files[name] = content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :]
        elif harm == "truncate":
            files[name] = content[:at]
    return files
