"""Judges a record against each promise. Reads nothing but the record."""
