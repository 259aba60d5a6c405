"""The commands that use a private key. A maker runs them without the operator's settings."""

import functools
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Literal

import typer

from layerfold.cli._operator import KeyOption, confirm, key_in_settings, load, show, with_storage
from layerfold.cli._options import ConfigOption, JsonOption, YesOption
from layerfold.errors import LayerfoldError

RootArgument = Annotated[
    Path,
    typer.Argument(metavar="ROOT_KEY", help="The root's private key, from `keys generate`. Keep it offline."),
]
NewRootOption = Annotated[
    bool, typer.Option("--new-root", help="Change the root itself. Every app then needs a release.")
]
ClusterOption = Annotated[
    str | None,
    typer.Option(metavar="ID", help="The cluster's id to sign. Needed if the root key has served another."),
]
_INFO_WAIT_S = 4.0

Hours = Annotated[float, typer.Option(help="How long it is valid.")]
Cluster = Annotated[
    str | None,
    typer.Option(metavar="ID", help="The cluster that it is for, or `any`. Default: ask the settings' one."),
]


def register(app: typer.Typer) -> None:
    group = typer.Typer(
        help="Make signing keys, and replace the operator's or the cluster's.", no_args_is_help=True
    )
    for command in (generate, adopt, endorse, replace, replace_all):
        group.command()(command)
    app.add_typer(group, name="keys")
    app.command()(token)
    app.command()(voucher)


def generate(
    path: Annotated[Path, typer.Argument(help="The file for the private key.")], as_json: JsonOption = False
) -> None:
    """Write an Ed25519 private key to PATH, and its public key to PATH.pub, as PEM. It overwrites no key."""
    from layerfold.support import files
    from layerfold.trust import keys

    if (public_path := Path(f"{path}.pub")).exists() and not path.exists():
        raise LayerfoldError(f"{public_path} exists, and a key is never overwritten: choose another name")
    key = keys.create_key(path)
    files.write(public_path, keys.public_pem(key))
    ((key_id, public),) = keys.trusted(key).items()
    show(
        as_json,
        {"key_id": key_id, "public_key": public, "private_file": str(path), "public_file": str(public_path)},
        f"Wrote the key {key_id}. Keep {path} secret, and give {public_path} to the operator.",
        f"In hex, as apps pin it, the public key is {public}.",
    )


def adopt(config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Make the settings' operator_key the only operator key. This needs storage, not the old key.

    That ends all operators', viewers' and scorers' tokens.
    """
    from layerfold.operator import catalogue
    from layerfold.trust import keys

    settings = load(config)
    operators = keys.trusted(keys.load_key(settings.key_path))
    with_storage(settings, lambda ledger, _: catalogue.set_operators(ledger, operators))
    show(as_json, {"operators": list(operators)}, f"The only operator key is now {min(operators)}.")


def endorse(
    root: RootArgument,
    new_root: NewRootOption = False,
    never_leaked: Annotated[
        bool,
        typer.Option("--never-leaked", help="After a restore: keep its key, for apps that pin that one."),
    ] = False,
    cluster: ClusterOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Have the root key vouch for the cluster's signing key and certificate authority, as they are.

    Keep the files ROOT_KEY.number and ROOT_KEY.clusters with the key.
    """
    _endorse(root, cluster, config, as_json, new_keys=False, new_root=new_root, never_leaked=never_leaked)


def replace(
    root: RootArgument,
    new_root: NewRootOption = False,
    cluster: ClusterOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Replace the keys that sign manifests, releases, receipts and tickets. Apps that pin the root follow."""
    _endorse(root, cluster, config, as_json, new_keys=True, new_root=new_root)


def replace_all(
    folder: Annotated[Path, typer.Argument(help="The folder that `layerfold certs` wrote.")],
    root: RootArgument,
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait for the servers at each step.")] = 3600,
    cluster: ClusterOption = None,
    yes: YesOption = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """After a leak: replace every key but the root key and the makers' keys.

    These are the authority, every TLS key, and the storage encryption, operator, manifest and ticket keys.
    It publishes the open round, writes new folders, and waits for you to copy them. It can be run again.
    It asks first if that round has any acknowledged update, since ending it can drop some.
    """
    import asyncio
    import functools

    from layerfold.operator import deployment, leak
    from layerfold.operator.settings import FILE_NAME
    from layerfold.trust import keys

    settings = load(config or folder / "operator" / FILE_NAME)
    key, ask = keys.load_root_key(root), functools.partial(confirm, yes=yes, unchanged="no key was replaced")
    ring, left = asyncio.run(
        leak.replace_all(folder, settings, key, _numbering(root), wait, _tell, ask, _naming(root, cluster))
    )
    show(
        as_json,
        {"keyring": ring.number, "manifest_key": ring.manifest_key, "paused": True},
        f"Every key is new{' but those below' * bool(left)}, and the cluster is paused.",
        "The thief may have changed it, so check `layerfold makers list`, `layerfold holders list`, and each",
        "model's `layerfold settings` and `layerfold status`. Then run `layerfold resume --all`.",
        deployment.PROXIES,
        "Give out the new ca.crt and new viewers' and scorers' tokens, and take a backup.",
        *left,
    )


def _tell(words: str) -> None:
    typer.echo(words, err=True)


def _numbering(root: Path) -> Callable[[int], int]:
    from layerfold.operator import rekey

    return lambda least: rekey.noted_number(root, _tell, least)


def _naming(root: Path, chosen: str | None) -> Callable[[str, bool], str]:
    from layerfold.operator import rekey
    from layerfold.protocol.keyring import checked_cluster_id

    return functools.partial(rekey.noted_cluster, root, _tell, chosen and checked_cluster_id(chosen))


def _endorse(
    path: Path, cluster: str | None, config: Path | None, as_json: bool, *, new_keys: bool, **choices: bool
) -> None:
    from layerfold.operator import rekey
    from layerfold.protocol.tokens import public_hex
    from layerfold.trust import authority, keys

    settings, root = load(config), keys.load_root_key(path)
    authorities = authority.certificates_in(Path(settings.ca)) if settings.ca else ""
    ring = with_storage(
        settings,
        lambda ledger, _: rekey.endorse(
            ledger,
            root,
            authorities,
            _numbering(path),
            new_keys=new_keys,
            cluster_from=_naming(path, cluster),
            **choices,
        ),
    )
    show(
        as_json,
        {
            "root_key": public_hex(root),
            "cluster": ring.cluster,
            "keyring": ring.number,
            "manifest_key": ring.manifest_key,
        },
        f"Published keyring {ring.number}, with the {'new ' * new_keys}manifest key {ring.manifest_key}.",
        f"Apps pin the root key {public_hex(root)} and the cluster {ring.cluster}. Put {path} back offline.",
        *(["Phones that were invited and have not uploaded must check in again. Take a backup."] * new_keys),
    )


def token(
    role: Annotated[
        Literal["phone", "maker", "shipper", "operator", "viewer", "scorer"],
        typer.Argument(help="Whom the token is for."),
    ],
    maker: Annotated[str | None, typer.Option(help="For a phone's or a maker's token.")] = None,
    phone: Annotated[str | None, typer.Option(help="The phone's name within its maker.")] = None,
    models: Annotated[
        list[str] | None,
        typer.Option("--name", metavar="MODEL", help="Good for this model only. May be repeated."),
    ] = None,
    key: KeyOption = None,
    hours: Hours = 24,
    cluster: Cluster = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Sign a token and print it. A viewer may read the status, and a scorer may also record scores.

    A shipper may change its maker's channel, and an operator may use every operator's route.
    """
    from layerfold.protocol import model_ids, tokens
    from layerfold.trust import keys

    for option, value, needed in (
        ("maker", maker, role in tokens.MAKERS_ROLES),
        ("phone", phone, role == "phone"),
    ):
        if (value is not None) != needed:
            raise LayerfoldError(
                f"a token for the role {role} {'needs' if needed else 'takes no'} --{option}"
            )
    _check_claims(maker, phone, hours)
    if len(models or ()) > model_ids.MOST_OFFERED:
        raise LayerfoldError(
            f"a token names at most {model_ids.MOST_OFFERED} models. With none, it is for all"
        )
    private = keys.load_key(key or key_in_settings(config, maker))
    named = _cluster_for(role in tokens.MAKERS_ROLES, cluster, config)
    text = tokens.sign(
        private,
        role,
        maker=maker or "",
        subject=phone or "",
        valid_s=hours * 3600,
        cluster=named,
        models=models or (),
    )
    show(as_json, {"token": text}, text)


def voucher(
    phone_key: Annotated[str, typer.Argument(help="The phone's public key: a PEM file, or 64 hex digits.")],
    maker: Annotated[str, typer.Option(help="The maker's name.")],
    phone: Annotated[str, typer.Option(help="The phone's name, as in its token.")],
    key: KeyOption = None,
    hours: Hours = 24,
    cluster: Cluster = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Sign a maker's word that a key is one of its phones'. A masked round needs it beside the token."""
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

    from layerfold.masks import vouchers
    from layerfold.trust import keys

    _check_claims(maker, phone, hours)
    public = Ed25519PublicKey.from_public_bytes(bytes.fromhex(keys.load_public_key(phone_key)))
    private = keys.load_key(key or key_in_settings(config, maker))
    text = vouchers.sign(private, maker, phone, public, hours * 3600, _cluster_for(True, cluster, config))
    show(as_json, {"voucher": text}, text)


def _check_claims(maker: str | None, phone: str | None, hours: float) -> None:
    from layerfold.protocol import tokens
    from layerfold.trust import keys

    if not 0 < hours <= 87_600:
        raise LayerfoldError("--hours must be above 0, and at most 87600")
    if maker is not None:
        keys.check_name("a maker", maker)
    if phone is not None and not tokens.PHONE_NAME.fullmatch(phone):
        raise LayerfoldError(
            f"{phone!r} cannot be the name of a phone: it must match {tokens.PHONE_NAME.pattern}"
        )


def _cluster_for(is_a_makers: bool, given: str | None, config: Path | None) -> str:
    """A maker may use one key on many clusters. An operator has one for each, and needs tokens in outages."""
    import asyncio

    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.keyring import checked_cluster_id

    if given is not None:
        return "" if given == "any" else checked_cluster_id(given)
    try:
        settings = load(config)
        client = OperatorClient(
            settings.aggregators, "", settings.ssl_context(), patience_s=_INFO_WAIT_S, timeout_s=_INFO_WAIT_S
        )
        return asyncio.run(client.cluster_id())
    except LayerfoldError as error:
        if is_a_makers:
            raise LayerfoldError(
                f"pass --cluster with the id that the operator gave you, which /v1/info also has ({error})"
            ) from None
        if sys.stderr.isatty():  # A script may take all that is printed for the token.
            _tell(f"The token is good on any cluster that trusts this key, since none gave its id: {error}")
        return ""
