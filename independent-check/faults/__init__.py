"""Seeded random faults on a lab."""
