"""A maker's key holder for masked rounds, and how aggregators call the holders."""
