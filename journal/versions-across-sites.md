# A version's way to fourteen nodes in two sites

## The question

**With no commit under way, how long does one version take to reach fourteen nodes in two sites, and what bounds that?**

At [full size](full-size-across-sites.md) a close stored for up to 45 s. No queue of closes can help if one version alone takes 20.
`python -m benchmarks.one_version` plays that in network namespaces. It needs about a core for each node, and our 32 were shared with other work, at a load of 67. It gave 4.9, 18 and 27 s for 4.5, 45 and 109 million values, against a floor of 0.2, 2.2 and 5.2. That cannot tell the relay from the lack of cores, and has no real disks.
The smallest cluster that can is the fourteen live nodes, the ledger and one writer in each site, with no phones.
