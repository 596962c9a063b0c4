# `fleet status` counted an ignored node as serving

## Found by

A model that read the code.

## Symptom

A node of an earlier release that missed `upgrade finalize` receives no entries, but the command printed 4/4
(`upgrade/fleet_status_counts_ignored_old_node`).

## Cause

The count used only the role that each node reports.

## Fix

It omits a node whose release lacks the primary's format version.

## Failed attempts

None.

## Cost

None. Without a primary, such a node still counts.

## Tests

The reproduction, with release 0.1.0 and, with `--previous`, 0.2.0.
