# A large conversion to jsonb deposes the primary

## Found by

An independent model tester of the fixes for primary health and elections.

## Symptom

`jsonb_object_agg` over 14 million rows disconnects all clients: `consensus/json_aggregate_deposes_primary`. In 0.2.0 it only
blocked its event loop.

## Cause

`JsonCanonicalizer` neither yielded nor checked for cancellation, so it reached the limit for a [spinning
loop](bug-spinning-primary-keeps-role.md).

## Fix

For a document of 64 KiB or more, it checks for interrupts at each member and each comparison of its sort. The operator `@>` also sorted
without yielding (13.8 s for 14 million keys on a busy machine). It now searches the stored key order.

## Failed attempts

None.

## Cost

One counter increment for each check; not measured. Validation and splitting are linear, and still do not yield.

## Tests

`test_conversion_to_jsonb_is_canceled_before_its_invalid_last_element`, and the reproduction.
`test_large_jsonb_object_has_sorted_keys_and_the_last_duplicates` covers the new sort.
