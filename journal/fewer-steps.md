# Fewer steps for each phone, commit and second

The figures of [provisional claims](provisional-claims.md), [the nodes' lull](a-nodes-lull.md) and the changes beside them.
