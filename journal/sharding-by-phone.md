# Sharding uploads by phone

## The problem

The top layers draw about 70% of phones and the bottom ones under 1%. Some rule must say which server takes which
bytes.

## Options

1. **A server for each layer**, the usual parameter-server layout. With four layers a phone, a layer at 70% is 17.5% of
   all bytes, so its server is the limit from six servers on, and 32 servers are no faster than six. An upload
   also lands on up to six servers, so a receipt needs an atomic commit among them. Rejected on this arithmetic, and not built.
2. **A slice of every layer on each server.** Even load, but every upload touches every server, the norm needs a second
   exchange before clipping, and any dead server stops all uploads. Not built.
3. **Any server takes any whole upload**, and folds it into its own sums. Load follows bytes, whatever the layers. The
   price is a model's worth of sums in each aggregator, and a claim in the ledger so that two servers never fold one phone.

## Choice

The third for uploads, and the first for the close, where it is harmless: by then a layer is one or two sums an
aggregator, however many phones trained it. [Performance](../docs/performance.md) has the measured cost with all phones on
the same layers, and the scaling with aggregators.

The aggregators share out the close through the ledger and not by calling each other. The seal lists the live ones, each
works out its own layers, and each records its results under a key. That costs up to one poll of delay. It saves a
second listening port with its own authentication, and a result survives the death of both its reducer and the leader.
