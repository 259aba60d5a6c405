"""Certificates, keys and settings for the hosts of a cluster."""
