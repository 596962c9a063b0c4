"""`credentials rotate-key --data-dir` on a replaced node exits with 0 and prints "The new key is in DIR/group.pem", which keeps the old key.

The command rotates the key of the members, and deletes group.pem.new. The operator then replaces "every other copy of that file" with it,
as security.md says, so backups and administration are refused, and a skipped node cannot return.

Promise (security.md, "Rotating the group key"): afterwards the file that the command used holds the new key.
Cause: with is_node_file, KeyRotation (src/cli/key_rotation.cc) leaves the file to the node, but sends the steps only to the members that the
primary lists. It never checks that the node is one, nor reads the file again.
--control runs the command on the replacement.
"""
from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group() as group:
    group.found_group(4)
    primary = group.get_primary()
    old_node = next(node for node in group.nodes if node is not primary)
    new_node = group.create_node()
    new_node.initialize_joining_node(group.nodes, "--non-voter")
    new_node.start_server()
    run_tallydb("member", "replace", "--data-dir", new_node.directory, "--member", old_node.peer_address)
    directory = (new_node if IS_CONTROL else old_node).directory
    rotation = run_tallydb("credentials", "rotate-key", "--data-dir", directory, "--timeout", 5, check=False)
    print(rotation.output)
    status = run_tallydb("status", "--peer", primary.peer_address, "--credentials", directory / "group.pem", check=False)
    exit_with_verdict(rotation.returncode == 0 and status.returncode != 0
                      and f"rotate-key exited with 0, but the group refuses the file that it names: {status.output[-200:]}")
