# Grouping sets confuse a converted USING column with its input

## Found by

An independent model tester (grouping sets and function indexes), and a comparison of generated queries with PostgreSQL 15.

## Symptom

If the inputs of `USING` differ in type, a subtotal can read the key of the column for its input, or the reverse. That affects a domain, `char`, or a `RIGHT JOIN`
of `text` and `varchar`, as in release 0.2.0. It also affects a cast of the column to its input's `varchar(n)`, where release 0.2.0 is right.

## Cause

The column shares the slot of its input. Neither that cast nor the conversion of a domain has a node.

## Fix

In release 0.3.0: None. The bug is open.

Since 0.4.0: see [the decision](../decisions/converted-using-columns.md).

## Failed attempts

Marking those columns [changed correct results](bug-omitted-right-join-key-keeps-value.md). Accepting more casts in `MergeRelabelings` had no effect.

## Cost

None.

## Tests

`equivalence/cast_of_using_column_reads_other_key` and `equivalence/domain_using_column_shares_grouping_key`.
