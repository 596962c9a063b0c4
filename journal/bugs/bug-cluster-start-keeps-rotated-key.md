# `cluster start` kept a key that a rotation had ended

- **Found by:** the long test `test_rotation_continues_after_each_node_is_killed_in_a_step`.
- **Symptom:** A rotation waited for a killed node. `cluster start` started that node, and failed after 60 s with "Certificate is bad", although the group was healthy.
- **Cause:** The command read `group.pem` once. The rotation ended as soon as the node answered, before the command's next connection. `fleet start` shares that code.
- **Fix:** Each poll reads the file, and connects anew if the key has changed.
- **Cost:** One read of a small file for each poll.
- **Tests:** `test_cluster_start_uses_the_key_of_a_concurrent_rotation`, which failed three of three runs without the fix.
