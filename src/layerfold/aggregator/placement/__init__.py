"""Which servers each model lives on, and how the others pass its phones on. See journal/placement.md."""
