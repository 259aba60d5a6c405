"""What phones, aggregators and storage nodes agree on. Nothing here does I/O."""
