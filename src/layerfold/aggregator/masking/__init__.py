"""The parts of a masked round that `schemes/masked.py` puts together."""
