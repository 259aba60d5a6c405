"""The kinds of round. `scheme.py` is what the rest of an aggregator knows of them."""
