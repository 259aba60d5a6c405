# A full event loop

## The problem

An aggregator whose loop was offered more than it could serve [counted fewer phones the more came](bugs/overfull-loops-count-almost-nothing.md).
