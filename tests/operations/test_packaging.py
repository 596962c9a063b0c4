"""Installation outside the checkout."""

import os

from support.commands import run_command
from support.paths import BUILD_DIRECTORY, REPOSITORY_DIRECTORY


def test_debian_package_runs_the_demo(work_directory, base_port):
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", cwd=work_directory)
    (package_path,) = work_directory.glob("tallydb_*.deb")
    root = work_directory / "root"
    run_command("dpkg-deb", "--extract", package_path, root)

    output = run_command(REPOSITORY_DIRECTORY / "scripts/demo.sh", base_port, cwd=root,
                         env={**os.environ, "TALLYDB_PROGRAM": str(root / "usr/bin/tallydb")}).stdout

    assert output.count("OK: checksums are valid") == 4
    assert "libssl3" in run_command("dpkg-deb", "--field", package_path, "Depends").stdout
    assert (root / "usr/lib/systemd/system/tallydb@.service").exists()
