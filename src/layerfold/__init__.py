"""Federated fine-tuning in which each phone trains only the layers it can afford."""
