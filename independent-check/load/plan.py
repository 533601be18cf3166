"""What a run of load is asked to be."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Plan:
    seed: int
    duration_s: int
    ceiling_s: int
    login_lifetime_s: int
    processes: int = 3
    sessions_per_s: float = 30
    # For a machine with few CPUs: one flood, one bulk change, and one process at fault at a time.
    gentle: bool = False
    whole_log: bool = True  # also reads back the records of marks and edits, which takes seconds
    features: bool = False  # also plays the stories of load/cast.py, which need a lab
