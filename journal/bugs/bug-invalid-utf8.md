# Invalid UTF-8 was stored, and crashed the node

## Found by

Independent model testers (clients, drivers).

## Symptom

`clients/startup_parameter_invalid_utf8_crashes_node`, `clients/startup_parameter_invalid_utf8_is_stored`,
`drivers/statement_name_invalid_utf8_crashes_node`.

## Cause

Startup parameters and the names of statements and portals became text without validation. Case conversion, trigrams and regular expressions
decode without bounds.

## Fix

`SettingValues::Set` validates every name and value, and makes `application_name` ASCII as PostgreSQL does. Statement and portal names are
converted from the client's encoding and validated. Because stored text can be invalid, all decoding uses the bounded `ConsumeCodePoint`,
which returns U+FFFD for it.

## Failed attempts

None.

## Cost

A login with invalid UTF-8 in another setting fails with 22021. An index on an expression of invalid text needs `REINDEX`. Speed: not
measured.

## Tests

`tests/clients/test_invalid_text.py`, which also repairs the data of release 0.2.0, and the reproductions.
