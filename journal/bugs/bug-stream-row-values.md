# Rows of the change stream lacked columns, or had two key texts

## Found by

An independent model tester (backup).

## Symptom

`backup/stream_put_lacks_added_column`, `backup/stream_delete_key_differs_from_put`.

## Cause

A `put` printed only the stored image, which can precede `ADD COLUMN`. A `delete` printed the normalized storage key.

## Fix

A `put` is extended with initial values. `ADD COLUMN` now stores the earlier definition, so that older entries do not gain the column. They still do if a primary of an earlier
release added it and the stream starts before that entry.

A `delete` applies the length or scale of its column. The log lacks the original text of other keys, such as `1.50`, so their `put` has the field `key`.
The reproduction and its consumer now read that field.

## Failed attempts

None.

## Cost

One more history row for each `ADD COLUMN`. Speed: not measured.

## Tests

The reproductions, and `tests/change_stream/test_stream_content.py`.
An independent model tester found the replacement of `backup/stream_delete_key_differs_from_put` acceptable, but narrower than the original: a consumer must read `key`.
