# `force-new-group` refused a redundant log

## Found by

An independent model tester (operator tools).

## Symptom

With two `--append-log` directories, the command failed with "do not continue this log", although one of them had every entry.

## Cause

It appended the logs in the order of their ends, and failed at the first gap. A recently replaced voter's log can end first and start last.

## Fix

A refused log is tried again after each other one. The command still fails unless it accepts every log.

## Cost

The other logs are appended before a refusal is final. The node can still rejoin its group then.

## Tests

`backup/lost_majority_runbook_refuses_redundant_log`.
