# A dark site passed for a slow link

**Found by.** A model reading the manual's 30 s against [the run on separate machines](../dark-site-on-machines.md).

**How it showed.** With five aggregators of fifteen dark, the longest receipt took 39 s in two rounds of four.

**Cause.** Each phone has its own order of servers, so a few of 50,000 met one slow server and then all five dark ones. Every third silence doubles a phone's time-outs, for the sake of slow links. That makes 36 s in a transcript, and a commit of 3 s makes 39. We matched the figure, and have no trace of those phones.

**Fix.** In both clients, the silences of a third of the addresses, up to six, count as one. The transcript now takes 24 s.

**Test.** The transcript `a_whole_dark_site_in_a_row_costs_under_30_s`, which both clients replay.

**Cost.** With fifteen addresses, a phone whose link needs over 4 s for an answer learns that 16 s later. The run on machines was not repeated. Each dark server still costs 4 s, so a site of over six can pass 30 s unless a balancer stands in front.

**Not chosen.** Remembering dark servers gains nothing here, since this phone meets each for the first time.
