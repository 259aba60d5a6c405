"""`layerfold certs`."""

from pathlib import Path
from typing import Annotated

import typer


def register(app: typer.Typer) -> None:
    app.command()(certs)


def certs(
    folder: Annotated[Path, typer.Argument(help="Where to write. It holds every key: keep it private.")],
    storage: Annotated[
        list[str] | None, typer.Option(metavar="HOST[:PORT],...", help="Storage hosts to add (port 7400).")
    ] = None,
    ledger: Annotated[
        list[str] | None,
        typer.Option(metavar="HOST[:PORT],...", help="The ledger's own hosts: 6, above 7 storage hosts."),
    ] = None,
    aggregator: Annotated[
        list[str] | None, typer.Option(metavar="HOST[:PORT],...", help="Aggregator hosts to add (port 8443).")
    ] = None,
    pool: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME[:PORT],...", help="Pools to add: one folder for any number of aggregators."
        ),
    ] = None,
    holder: Annotated[
        list[str] | None,
        typer.Option(metavar="HOST[:PORT],...", help="Key holders' hosts to add (port 7500)."),
    ] = None,
    public_name: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME,...", help="Other names by which phones reach the aggregators."),
    ] = None,
    forget: Annotated[
        list[str] | None, typer.Option(metavar="HOST,...", help="Retired hosts to take out of the settings.")
    ] = None,
    data_dir: Annotated[
        str | None, typer.Option(help="Where new hosts keep their data.", show_default="/var/lib/layerfold")
    ] = None,
    new_authority: Annotated[
        bool, typer.Option("--new-authority", help="Replace every TLS key. After a leak: `keys replace-all`.")
    ] = False,
) -> None:
    """Make certificates, keys and settings for a list of hosts, one folder a host.

    Run it again to add hosts, and at least once a year: it renews each certificate that is over a month old.

    It keeps your settings, but drops the comments of a file that it changes.
    When an aggregator's host gets another role, its keys go to set-aside/.
    """
    from layerfold.operator import deployment

    hosts = deployment.read_hosts(folder).changed(
        storage=storage or (),
        ledger=ledger or (),
        aggregators=aggregator or (),
        pools=pool or (),
        holders=holder or (),
        public_names=public_name or (),
        forget=forget or (),
        data_dir=data_dir,
    )
    changed, notes = deployment.write(folder, hosts, new_authority)
    for place in changed:
        typer.echo(f"wrote {place}")
    if changed:
        typer.echo(
            "`layerfold install FOLDER` copies each host's folder to it. Certificates need no restart."
        )
    else:
        typer.echo(f"Everything in {folder} is up to date.")
    for note in notes:
        typer.echo(note)
    if new_authority:
        typer.echo(deployment.PROXIES)
        typer.echo("Then run `layerfold keys replace ROOT_KEY`. Phones cannot connect until you do.")
