# COPY refused an array of a domain with constraints

## Found by

An independent model tester (schema changes).

## Symptom

A table with such a column was empty after the restore of its dump (`schema/dump_of_nested_domain_restores_no_rows`).

## Cause

The analyzer could check elements only in a literal or an `ARRAY` constructor, and gave 0A000 otherwise.

## Fix

Any other array is checked when the statement runs, by the code that checks the variables of routines.

## Failed attempts

None.

## Cost

The checks are compiled again for each array; not measured.

## Tests

The reproduction, and `nested_domains.sql`.
