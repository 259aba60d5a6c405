"""Simulated phones, models and faults."""
