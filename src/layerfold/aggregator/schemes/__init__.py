"""The kinds of round. `state/scheme.py` is what the rest of an aggregator knows of them."""
