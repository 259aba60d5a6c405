"""The server that phones talk to. It keeps nothing durable of its own."""
