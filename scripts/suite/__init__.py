"""What `scripts/test` runs. `plan` lists the jobs, and `pool` gives them cores."""
