"""What engineers, jobs, devices and operators do during a run."""
