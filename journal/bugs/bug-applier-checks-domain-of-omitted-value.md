# An applied update checked the domain of a value that it did not change

## Found by

An independent model tester (subscriptions).

## Symptom

A large value that violated a `NOT VALID` constraint stopped the subscription at an update of another column. Release 0.4.0 applied it.

## Cause

The applier had one plan for updates, and assigned the stored value to each omitted column.

## Fix

An update assigns only the columns that the source has not reported as unchanged. A table keeps up to 16 plans.

## Cost

Not measured. Each change compares its list of columns with those of the plans.

## Tests

`update_checks_domain_of_omitted_value.py`, `test_updates_with_each_set_of_omitted_values`.
