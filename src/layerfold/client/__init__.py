"""The phone's side of the protocol. PyTorch is imported only by `layerfold.client.training`."""

from layerfold.client.body import Body
from layerfold.client.machine.phone import Model, NotPrivate
from layerfold.client.masking import Masking
from layerfold.client.phone import Client
from layerfold.client.retry import Timeouts
from layerfold.client.servers import open_session
from layerfold.masks.terms import NotMasked

__all__ = ["Body", "Client", "Masking", "Model", "NotMasked", "NotPrivate", "Timeouts", "open_session"]
