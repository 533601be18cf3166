"""Directed scenarios: each sets up one hard case on a lab, and prints its figures."""
