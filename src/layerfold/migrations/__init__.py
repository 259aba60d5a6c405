"""Brings what earlier releases stored up to date. Nothing else knows their formats."""
