# `fleet start --create` founded an erased group again

## Found by

A model that listed the limits which the manual admits.

## Symptom

`storage/erased_group_is_founded_again`: with its volume erased or unmounted, a one-node group served an empty database under the old address and password. So did
a larger group whose nodes had all lost their directories.

## Cause

`FoundLocalNodes` took a missing `tallydb.toml` for the first start.

## Fix

Every `fleet start` of a group's first node writes an empty file beside the secrets, and one beside the node's directory. With either file, or with entries in the group's
log archive, `--create` founds nothing: a one-node group fails, and the nodes of another only join. `fleet start` and `cluster start` also refuse an only node without
data before they create its directory.

One case stays open, `storage/replaced_only_machine_founds_group_again`. Take a group without an archive, and a machine that gets the secrets as `fleet init` wrote
them. Its first start and its start after the loss of all files have the same files, arguments and answers from the network, so the command cannot tell them apart.
The manual prescribes `fleet start` without `--create` for a replaced machine, which fails.

## Failed attempts

None.

## Cost

Founding a group again on purpose needs the removal of the files, which the message names.

## Tests

Those reproductions.
