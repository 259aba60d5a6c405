"""The phone's side of the protocol. PyTorch is imported only by `layerfold.client.training`."""

from layerfold.client.body import Body
from layerfold.client.machine.phone import Model, NotPrivate
from layerfold.client.phone import Client
from layerfold.client.retry import Timeouts
from layerfold.client.servers import open_session

__all__ = ["Body", "Client", "Model", "NotPrivate", "Timeouts", "open_session"]
