"""Exports the *kit* from which the phone library trains a model. `phone/README.md` defines its file."""
