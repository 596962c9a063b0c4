# A large JSON number is invalid

## Found by

A model that read the manual and the journal.

## Symptom

`jsonb_typeof('1e400')` gives 22P02. PostgreSQL accepts the number.

## Cause

JSON input accepts only the range of `double precision`.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`recorded/large_json_number_is_invalid`, marked `open`.
