# The applier kept the row buffers of every table

## Found by

An independent model tester (subscriptions).

## Symptom

Rows of 250 KB in 1,000 tables left 1,084 MB on an idle node with a bound of 384 MB.

## Cause

Each compiled table kept several copies of its largest row, unless that had 256 KiB.

## Fix

A session sums the sizes of its rows of at least 4 KiB, and discards all compiled tables after each 4 MiB.

## Cost

Not measured. A stream of wide rows compiles its plans again after each 4 MiB. Narrower rows cause no compilation.

## Tests

`applier_keeps_row_buffers_of_every_table.py`.
