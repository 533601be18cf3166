"""The cluster under test: what lab.json says of it, and the commands that act on a lab."""
