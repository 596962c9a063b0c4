"""The command-line options that all benchmarks share."""

import argparse
from pathlib import Path

from harness.servers import SERVER_TYPES, ServerSpecification
from support.paths import TALLYDB_EXECUTABLE


def parse_assignment(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"{text!r} is not KEY=VALUE")
    return name, value


def parse_new_directory(text: str) -> Path:
    if Path(text).exists():
        raise argparse.ArgumentTypeError(f"{text} exists")
    return Path(text).resolve()


def parse_server(text: str) -> ServerSpecification:
    """Parses LABEL:TYPE:PATH:CONNECTIONS[:KEY=VALUE]..."""
    try:
        label, type_name, path, counts, *assignments = text.split(":")
        return ServerSpecification(
            label,
            SERVER_TYPES[type_name],
            Path(path).resolve(strict=True),
            [int(count) for count in counts.split(",")],
            dict(map(parse_assignment, assignments)),
        )
    except (ValueError, KeyError, OSError) as error:
        raise argparse.ArgumentTypeError(f"{text!r} is not LABEL:TYPE:PATH:CONNECTIONS: {error}") from error


def create_parser(description: str | None, **integer_defaults: int) -> argparse.ArgumentParser:
    """Returns a parser with --directory, --tallydb, --set, and an option for each of `integer_defaults`."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--directory", type=parse_new_directory, required=True, help="created for the data, and then deleted"
    )
    parser.add_argument(
        "--tallydb", type=lambda text: Path(text).resolve(), default=TALLYDB_EXECUTABLE, help="the executable"
    )
    parser.add_argument(
        "--set", type=parse_assignment, action="append", default=[], metavar="KEY=VALUE",
        help="a setting of every TallyDB node",
    )
    for name, default in integer_defaults.items():
        parser.add_argument(
            f"--{name.replace('_', '-')}", type=int, default=default, help=f"default: {default}"
        )
    return parser
