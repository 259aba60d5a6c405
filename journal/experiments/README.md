# Experiments

These scripts import or patch the product as it was when they were written. Run one at the commit that last changed it:

```sh
git worktree add ../then $(git log -1 --format=%h -- journal/experiments/SCRIPT)
```

A `.patch` is a design that lost: `git apply` it there. The entry that links to a file has its figures. Those of release 0.8.0 are:

| File | What it tries | Entry |
|---|---|---|
| `crowded_visitor_sends_phones_home.patch` | An overloaded visitor that passes no check-in on | [Handshakes go last](../handshakes-last.md) |
| `across_sites/` | Starting, sampling and reporting on servers on separate machines | [The limits of 0.8.0](../limits-on-separate-machines.md) |
| `prefetch_strips.c`, `small_blob_writes.py` | Ways to fetch a download ahead, and to write small blobs | [Above the floor](../cost-above-the-floor.md) |
| `stray_buckets_lose_weight.patch` | Cutting a turned bucket in place of its maker | [One phone got its maker cut](../bugs/one-phone-got-its-maker-cut.md) |
| `turned_buckets_of_split_makers.py` | Dropping a turned bucket only of a maker that would be cut | [One phone got its maker cut](../bugs/one-phone-got-its-maker-cut.md#the-fix) |
| `deleted_words.py` | Rules that keep trained text out of the scores | [A deletion moves trained text](../bugs/a-deletion-moves-trained-text-into-the-scores.md) |
| `unequal_on_text.py` | Unequal makers on a transformer and real text | [A rule for makers that are not alike](../unequal-makers.md) |
