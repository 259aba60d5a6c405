"""Trains a model on a folder of users' text: offline as a rehearsal, or through a running cluster."""
