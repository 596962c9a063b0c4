# `options` overrode explicit startup parameters

## Found by

An independent model tester (drivers).

## Symptom

pgJDBC's `currentSchema` lost against `options=-c search_path=...`: `drivers/startup_options_override_explicit_parameters`.

## Cause

The parameters were applied in the order of the packet.

## Fix

`options` is applied first, as in PostgreSQL.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproduction.
