"""Describes running groups in a topology file, for the `fleet` commands that only contact them."""
import shutil


def write_topology(root, groups_by_name):
    """Returns the path of a topology that lists one node of each group; the commands find the other members through it."""
    secrets = root / "secrets"
    secrets.mkdir()
    lines = ['data_directory = "nodes"', 'secrets_directory = "secrets"', "[machines]", 'local = "127.0.0.1"', "[groups]"]
    for name, (group, node) in groups_by_name.items():
        shutil.copy(group.credentials_path, secrets / f"{name}.pem")
        shutil.copy(root / "password", secrets / f"{name}.password")
        lines.append(f'{name} = {{ port = {node.sql_port}, machines = ["local"] }}')
    path = root / "fleet.toml"
    path.write_text("\n".join(lines) + "\n")
    return path
