"""Where a round's time goes, beside the least that this hardware could need."""
