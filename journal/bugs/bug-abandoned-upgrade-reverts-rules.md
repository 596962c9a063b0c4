# An abandoned upgrade gave a group of 0.2.0 the rules of 0.1.0

## Found by

An independent model tester, who checked the fixes of upgrades and storage.

## Symptom

`upgrade/abandoned_upgrade_reverts_rules_of_previous_release`: lookups missed rows that 0.2.0 had stored, and their updates violated a `CHECK`.

## Cause

At format 1, each write of the database's catalog row stored `has_version1_origin`, and each write of a table stored `kVersion1Prefix`. Both survived
a return to 0.1.0 and a finalization by 0.2.0.

## Fix

Only 0.2.0 finalizes to format 2, so `HasVersion1Origin` reads the stored field only from format 3. `upgrade finalize` stores it at format 2 too.
`restore` keeps format 2 if the field is stale. The prefix has no effect on evaluation without that origin.

## Failed attempts

None.

## Cost

A finalization from 0.2.0 also fails after 5 s beside a transaction that changes the database or the schema `public`.

## Tests

That reproduction; `test_abandoned_upgrade_leaves_the_rules_of_release_2`; `CatalogCodecTest.IgnoresTheStoredOriginBeforeVersion3`.
