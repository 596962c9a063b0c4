"""Installation outside the checkout."""

import os
import sys

import pytest

from operations.node_settings import read_settings
from support.commands import run_command, run_tallydb
from support.paths import BUILD_DIRECTORY, REPOSITORY_DIRECTORY

SERVICE_USER_ID = 54321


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
    assert (root / "usr/share/doc/tallydb/examples/ledger.py").exists()
    notices = (root / "usr/share/doc/tallydb/THIRD_PARTY_NOTICES").read_text()
    assert "== librocksdb-dev ==" in notices and "== libgnutls30 ==" in notices

    run_command("dpkg-deb", "--control", package_path, work_directory / "control")
    unit_path = root / "etc/systemd/system/multi-user.target.wants/tallydb@wallets.service"
    data_path = root / "var/lib/tallydb/wallets/identity"
    for path in (unit_path, data_path):
        path.parent.mkdir(parents=True)
        path.touch()
    for script, action in [("prerm", "remove"), ("postrm", "remove"), ("postrm", "purge")]:
        assert unit_path.exists()
        run_command(work_directory / "control" / script, action, env={**os.environ, "DPKG_ROOT": str(root)})
    assert data_path.exists() and not unit_path.exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_fleet_uses_the_systemd_units_and_reloads(work_directory, base_port):
    directory = work_directory / "data/wallets@a"
    directory.parent.mkdir()
    os.chown(directory.parent, SERVICE_USER_ID, SERVICE_USER_ID)
    (work_directory / "systemctl").write_text(f"""#!/bin/sh
        export DIR={directory} PYTHONPATH={REPOSITORY_DIRECTORY}/tests
        case $1 in
            show) echo "ExecStart={{ path=tallydb ; argv[]=tallydb server --data-dir $DIR ; }}"; exit ;;
            enable) action=start ;;
            stop) action=stop ;;
        esac
        echo "$@" >>{work_directory}/calls
        exec {sys.executable} -m operations.node_service $action tallydb@wallets@a""")
    (work_directory / "systemctl").chmod(0o755)

    def run_fleet(*arguments, settings=""):
        (work_directory / "fleet.toml").write_text(f"""
            data_directory = "data"
            secrets_directory = "secrets"
            machines.a = "127.0.0.1"
            groups.wallets = {{ port = {base_port}, machines = ["a"] }}
            settings = {{ memory_budget_mb = 128 {settings} }}""")
        return run_tallydb("fleet", *arguments, "--topology", work_directory / "fleet.toml",
                           env={**os.environ, "PATH": f"{work_directory}:{os.environ['PATH']}"}).stdout

    run_fleet("init")
    assert run_fleet("start", "--create", "--machine=a") == "Started 1 nodes on a.\n"
    output = run_fleet("reload", "--machine=a", settings=', lock_timeout = "2s", busy_poll_us = 0')
    assert output == "wallets needs a restart for: busy_poll_us\n"
    run_fleet("stop", "--machine=a")

    assert read_settings(directory)["lock_timeout"] == "2s"
    assert {(directory / name).stat().st_uid for name in ("", "tallydb.toml", "engine")} == {SERVICE_USER_ID}
    assert (work_directory / "calls").read_text().splitlines() == [
        "enable --now tallydb@wallets@a.service", "stop --no-block tallydb@wallets@a.service"]
