# Four instructions of the manual failed as written

## Found by

Independent model testers (clients, operator).

## Symptom

The pgJDBC URL had no port. The `client.env` of `init --found-with` stopped working after a failover. The package lacked the linked examples. "Restore a fleet" printed a name that `--to-point` refused.

## Cause

Nodes listen on 15432. The file listed only the first node. `examples/` was not installed. `repository list` quotes names.

## Fix

The URL has ports, the file lists all founders, the package has the examples, and the runbook removes the quotes.

## Cost

`init` knows only the founders' peer ports, and derives their SQL ports from the first node's offset.

## Tests

`test_init_founds_group_of_several_voters`, `test_debian_package_runs_the_demo`, `test_fleet_restore.py`.
