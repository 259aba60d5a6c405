"""Storage nodes, and the ledger and blob store that they make up."""
