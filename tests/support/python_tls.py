"""A server's side in Python's own TLS, which Layerfold's servers do not use."""

import ssl


def server_context(identity):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=identity.ca)
    context.verify_mode = ssl.CERT_REQUIRED if identity.ca else ssl.CERT_NONE
    context.load_cert_chain(identity.cert, identity.key)
    return context
