# A large JSON number is invalid

## Found by

A model that read the manual and the journal.

## Symptom

`jsonb_typeof('1e400')` gives 22P02. PostgreSQL accepts the number.

## Cause

The JSON library accepts only the range of `double precision`.

## Fix

A refused text is validated again with at most two consecutive digits outside strings. Values never used the library's numbers.

## Failed attempts

None is recorded.

## Cost

An invalid text is copied and scanned twice.

## Tests

`types/large_json_number_is_invalid`.
