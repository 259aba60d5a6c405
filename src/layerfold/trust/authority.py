"""A cluster's own certificate authority.

Keys are ECDSA P-256, which OpenSSL, Go, Java and phones' TLS stacks all accept. A key is replaced only
with its authority. Its certificate is signed again when it is a month old or its names change.
A certificate from anyone else is the operator's, and is left alone with its key.
"""

import ipaddress
import re
import secrets
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from layerfold.errors import LayerfoldError
from layerfold.support import files
from layerfold.support.tls import Identity

CA_FILE = "ca.crt"
AUTHORITY_LIFE = timedelta(days=20 * 365)
CERTIFICATE_LIFE = timedelta(days=2 * 365)  # Apple's phones refuse more than 825 days.
RENEW_WITHIN = CERTIFICATE_LIFE - timedelta(days=30)
"""So that any run leaves nearly the whole life, whenever the next one comes."""
CLOCK_SLACK = timedelta(days=1)
LOOPBACK = ("localhost", "127.0.0.1", "::1")

_PEM = serialization.Encoding.PEM
_OUR_ISSUER = re.compile(r"OU=authority [0-9a-f]{8},O=Layerfold")


class Authority:
    def __init__(self, folder: Path, key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate) -> None:
        self._folder = folder
        self._key = key
        self._certificate = certificate
        self.ca = str(folder / CA_FILE)
        """The path of the certificate that clients must trust."""

    @classmethod
    def open_or_create(cls, folder: Path) -> "Authority":
        folder = folder.resolve()
        path = folder / CA_FILE
        key = _key_for(path)
        if not path.exists():
            # Two clusters' authorities get two names, so that a client can trust both.
            name = _subject(f"authority {secrets.token_hex(4)}")
            draft = _draft(name, name, key, AUTHORITY_LIFE, is_authority=True)
            files.write(path, draft.sign(key, hashes.SHA256()).public_bytes(_PEM))
        own = _read_certificate(path, key)
        if not own.not_valid_before_utc <= datetime.now(UTC) <= own.not_valid_after_utc:
            raise LayerfoldError(
                f"{path} is valid from {own.not_valid_before_utc:%F} to {own.not_valid_after_utc:%F}. Set "
                "this machine's date, or if it is right, replace the authority with --new-authority"
            )
        return cls(folder, key, own)

    @classmethod
    def replace(cls, folder: Path) -> "Authority":
        """What the old one signed stays valid on each host until that host gets its new files."""
        _discard(folder / CA_FILE)
        return cls.open_or_create(folder)

    def issue(
        self, name: str, hosts: Iterable[str], *, folder: Path | None = None, for_phones: bool = False
    ) -> Identity:
        """Make sure that NAME.key, NAME.crt and the authority's certificate are in `folder`.

        A cluster certificate serves both ends of a connection, as etcd's peers and gateway need. One that is
        `for_phones` can only serve, so a proxy that holds it gains no way into the cluster.
        """
        folder = (folder or self._folder).resolve()
        path, trusted = folder / f"{name}.crt", folder / CA_FILE
        if not is_foreign(path):
            names = x509.SubjectAlternativeName(map(_alternative_name, dict.fromkeys([*hosts, *LOOPBACK])))
            self._renew(path, names, for_phones)
        if not is_elsewhere(trusted):
            self._add_to(trusted)
        return Identity(str(path), str(path.with_suffix(".key")), None if for_phones else str(trusted))

    def _renew(self, path: Path, names: x509.SubjectAlternativeName, for_phones: bool) -> None:
        if path.exists() and _load(path)[0].issuer != self._certificate.subject:
            _discard(path)  # An authority is replaced because a key has leaked, and this may be the one.
        key = _key_for(path)
        if path.exists() and _is_current(_read_certificate(path, key), names):
            return
        uses = [ExtendedKeyUsageOID.SERVER_AUTH] + ([] if for_phones else [ExtendedKeyUsageOID.CLIENT_AUTH])
        draft = (
            _draft(_subject(path.stem), self._certificate.subject, key, CERTIFICATE_LIFE, is_authority=False)
            .add_extension(names, critical=False)
            .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False
            )
        )
        files.write(path, draft.sign(self._key, hashes.SHA256()).public_bytes(_PEM))

    def _add_to(self, trusted: Path) -> None:
        """In place of any earlier authority of ours. Others that the operator added stay."""
        found = _load(trusted) if trusted.exists() else []
        if [one for one in found if is_ours(one)] != [self._certificate]:
            kept = [self._certificate, *(one for one in found if not is_ours(one))]
            files.write(trusted, b"".join(one.public_bytes(_PEM) for one in kept))


def is_elsewhere(path: Path) -> bool:
    """A link to a file that only the host has."""
    return path.is_symlink() and not path.exists()


def is_foreign(path: Path) -> bool:
    return not is_ours(_load(path)[0]) if path.exists() else is_elsewhere(path)


def holds_one_of_ours(path: Path) -> bool:
    return any(map(is_ours, _load(path)))


def was_replaced(own: Path, trusted: Path) -> bool:
    """The file `trusted` has a later authority of ours than `own`."""
    if not (own.exists() and trusted.exists()):
        return False
    made_at = _load(own)[0].not_valid_before_utc
    return any(is_ours(one) and one.not_valid_before_utc > made_at for one in _load(trusted))


def is_ours(certificate: x509.Certificate) -> bool:
    return bool(_OUR_ISSUER.fullmatch(certificate.issuer.rfc4514_string()))


def _is_current(certificate: x509.Certificate, names: x509.SubjectAlternativeName) -> bool:
    now = datetime.now(UTC)
    return (
        certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value == names
        and certificate.not_valid_before_utc <= now < certificate.not_valid_after_utc - RENEW_WITHIN
    )


def _load(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except (OSError, ValueError) as error:
        raise LayerfoldError(f"cannot read certificates in PEM from {path}: {error}") from None


def certificates_in(path: Path) -> str:
    """The file's certificates in PEM, and nothing else that it holds, such as a key."""
    return b"".join(certificate.public_bytes(_PEM) for certificate in _load(path)).decode()


def _discard(certificate: Path) -> None:
    """The key goes first, so that a crash in between cannot get it a new certificate."""
    certificate.with_suffix(".key").unlink(missing_ok=True)
    certificate.unlink(missing_ok=True)


def _key_for(certificate: Path) -> ec.EllipticCurvePrivateKey:
    path = certificate.with_suffix(".key")
    if not path.exists():
        if certificate.exists():
            raise LayerfoldError(f"{path} is missing: put it back, or delete {certificate} to get a new key")
        pem = ec.generate_private_key(ec.SECP256R1()).private_bytes(
            _PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        files.write(path, pem, secret=True)
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (ValueError, TypeError):
        key = None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise LayerfoldError(f"{path} is not an unencrypted ECDSA key in PEM")
    return key


def _read_certificate(path: Path, key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    certificate = _load(path)[0]
    if certificate.public_key() != key.public_key():
        raise LayerfoldError(f"{path} is not the certificate of {path.with_suffix('.key')}")
    return certificate


def _subject(unit: str) -> x509.Name:
    """No common name: once etcd's own users are turned on, its gateway refuses a client that has one."""
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, "Layerfold"),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit),
        ]
    )


def _alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _draft(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    life: timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SLACK)
        .not_valid_after(now + life)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )
