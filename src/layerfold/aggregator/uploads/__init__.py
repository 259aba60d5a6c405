"""The way of an upload, from its headers to its answer, and what a close owes it."""
