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
