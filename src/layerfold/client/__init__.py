"""The phone's side of the protocol. PyTorch is imported only by `layerfold.client.training`."""

from layerfold.client.body import Body
from layerfold.client.phone import Client, Model
from layerfold.client.retry import Timeouts
from layerfold.client.servers import open_session

__all__ = ["Body", "Client", "Model", "Timeouts", "open_session"]
