"""Run as root on another user's cluster, `credentials reset-password --dir` exits with 0 and replaces the
password and environment files with files of root with mode 0600. The cluster's owner can read neither.

Cause: ResetPassword (src/cli/credentials_command.cc) does not use RunPreservingOwner.
--control omits the command. The script needs root.
"""
import subprocess
import sys

from audit_support import check_equal, exit_with_result, open_group, run_command

with open_group(15600, 1) as group:
    subprocess.run(["chown", "-R", "nobody", group.directory], check=True)
    if "--control" not in sys.argv:
        run_command("credentials", "reset-password", "--dir", group.directory,
                    "--password-file", group.root / "new_password")
    modes = {path.name: oct(path.stat().st_mode) for path in group.directory.iterdir()
             if path.stat().st_uid == 0}
    check_equal("modes of the files of root", modes, {})
exit_with_result()
