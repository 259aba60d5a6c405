"""The arithmetic and the learning decisions of a round. Nothing here does I/O."""
