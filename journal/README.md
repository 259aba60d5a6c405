# Journal

Each entry records one design decision: the problem, the options tried with their numbers, the wrong guesses, and the targets met or missed.
An entry describes the code as it was then, and its figures are of that day's code and machine. [The manual](../README.md#documentation) describes the system now.

Read [the architecture](../docs/architecture.md) first, and then the twenty decisions below. [The other entries](#every-entry-by-subject) are for when you want to change something, and need to know what was tried.
[`experiments/`](experiments/README.md) keeps the code that lost. [`bugs/`](bugs) has one file for each bug: how it showed, its cause, its fix and its test.

Older entries use three words more loosely than [the glossary](../docs/glossary.md) does. They also say *sealed* for encrypted, *seat* for a place in a maker's share of a round, and *fence* for a node's term jump.

## The twenty decisions that shape the system

### Counting each update exactly once

1. **[Aggregators add updates up before they store anything.](sums-or-copies.md)** A receipt must outlast lost disks, and the plain way is to copy every upload to most of the nodes. Committing running sums instead took a round of 400 phones from about 86 core-seconds to 34. Once uploads had shrunk to 4 bits, [storing the updates whenever they are the smaller](commit-log.md) took a round's stored bytes from 52.8 GB to 25.5.
2. **[Sums are exact integers, and each update is rounded on its own scale.](fold-arithmetic.md)** Any server can then redo a sum in any order, and get the same bits. When updates were a hundredth of the guessed size, one shared 32-bit scale gave an error of 1.1e-3, and own scales 3.8e-6. Sums of 64 bits cost 2.7 times as much to fold.
3. **[An aggregator that is in doubt about a write fences itself.](claims-and-seats.md)** It never tries to undo the write. One rule then covers a stuck claim, commit or close. This was decided by reasoning, and its price is that phones send a few seconds of uploads again.
4. **[A close takes the sums from the aggregators' memory.](live-sums.md)** Storing every aggregator's 180 MB and reading it back grew with the cluster. With 16 aggregators, a first round's close fell from 43.8 s to 8.5, on a busy machine.

### Serving many phones

5. **[Each phone is told when it is wanted.](come-back-times.md)** Two million phones that asked in every round would cost at least 1,600 core-seconds in handshakes. With waits that are set from the fleet's size, ten minutes of check-ins cost 36.
6. **[Uploads have 4 bits a value, and downloads 6.](packed-codes.md)** A round of 5,000 phones then moves 21.5 GB up and 191 GB down, in place of 150 and 944. That cost the stand-in about 0.006 nats of loss.
7. **[A loop in C, on threads of its own, runs TLS and moves the bytes.](one-path.md)** Every decision stays in Python. With Python's own TLS on one core, a ten-minute round had counted 345 of its 5,000 phones.
8. **[Each model lives on only a few aggregators.](placement.md)** The others pass its phones on, so the cost follows models plus servers, and not their product. In runs of 32 models and about 200,000 phones, the commits fell from 31,463 to 11,276. [Each model also fails by itself.](several-models.md)

### Storage and upgrades

9. **[Blobs are stored in erasure-coded pieces, and not as copies.](coded-storage.md)** With copies, each node took over half of all bytes, so more nodes made a cluster slower. On links of 100 Mbit/s, five nodes went from 13 MB a second to 33, and fifteen carry 80.
10. **[No node trusts its own disk when it starts.](start-up-rule.md)** Plain etcd loses a committed write if one member's disk is put back from an old copy. A model check broke the first rule and four more that seemed complete. The rule that stands was safe in all 2.7 million states of three nodes.
11. **[The nodes suspend a silent node's vote.](suspended-votes.md)** The rule for starting made a restart beside a dead node wait for an operator. In a simulation with guessed rates of faults, and an operator who comes in an hour, suspension took a year's waits from 6.7 minutes to 0.9. Its price is that the survivor of a second failure cannot go on with the suspended node.
12. **[One key in the ledger says which format may be written.](rolling-upgrades.md)** A new release writes nothing new until the operator raises that key, and an old one can read nothing afterwards. So servers upgrade one at a time, and can go back. Against a made-up next release, the longest upload with one model rose only from 1.6 s to 1.8. Two runs with several models had waits of over 10 s.

### Learning from a few layers on each phone

13. **[Prices steer phones to the layers that lack them.](price-controller.md)** Left alone, 77% of 5,000 phones trained the top block and 8 to 23 the bottom one, which needs 20. With prices, only about one round in 60 had a block more than 25% off its target. No price can stand in for phones that cannot reach a layer, so [such a layer learns more slowly](drift.md).
14. **[Each layer finds its own learning rate.](feedback-rates.md)** The best rate differs about fifty times between pre-trained models, so no table of rates is safe. With a table, one round had taken pythia-70m's loss from 3.09 to 8.03.
15. **[In a large round, each block whitens its step.](whitening.md)** Dividing by the covariance of the noise lets faint directions learn sooner. With 2,500 phones it reached the same loss in 55 to 57% of the rounds, and took the share of FedAdam's gain from 73% to 82%. The aims were 40% and 95%.

### Privacy, phones and checking

16. **[A private round trains only the top four layers.](private-learning.md)** Each layer gets the same noise, and the layers share the phones. At ε = 8, opening four layers in place of nine gained more than any rule for the rate: a loss of 4.123 against 4.212.
17. **[Secure aggregation uses lattice masks, whose keys are split among the makers.](masks.md)** A phone is then online only once. The two usual protocols would have needed 60 MB from each phone, and one of them needs it online four times.
18. **[The phone library multiplies by the weights itself, straight from the downloaded files.](phone-trainer.md)** PyTorch needed 400 to 1,400 MB, and runs on no phone. The library trains six layers in 89 to 116 MB, and in under 0.7 of the time.
19. **[A release can be one ONNX file that a keyboard runs.](runnable-model.md)** The usual quantiser kept 83% of distilgpt2's first choices. Giving each input two terms of 7 bits keeps 97.8%, in 85 MB, at 14 to 16 ms a key.
20. **[The real aggregator is tested in simulated time, under a seeded scheduler.](simulation.md)** The promises can break only in orders of events that real processes almost never produce. When 17 guards were taken out of the ledger's transactions one at a time, the tests caught 15. By our reasoning, safety does not need the other two.

## Every entry, by subject

### Removing the causes of bugs

- [What a backup folder may believe](backup-folder.md)
- [Gradient importance without drift](importance-by-default.md)
- [A layer's state follows the measured length of the deltas](measured-units.md)
- [The floor falls in a long run](falling-floor.md)
- [Coverage levels out on wide models too](levelling.md)
- [Random changes in mid-training](random-changes.md)
- [A stalled chaos run checks its receipts](stalled-runs.md)
- [A second reading of the checks that were loosened](loosened-checks.md)
- [What comes back after a loss](what-comes-back.md)
- [Whose word counts, among backups](whose-word-counts.md)
- [A rescue is a fact in the ledger](rescue-as-a-fact.md)
- [A rescue begins with one voter](rescue-from-one-voter.md)
- [A restart in good order is a pause](farewell.md)
- [Restarting etcd under a node that runs on](restart-in-place.md)
- [Histories that look the same to the ledger](necessary-waits.md)

### Counting and closing

- [Why running sums are stored, and not each upload](sums-or-copies.md)
- [A log of bodies, when it is smaller than the sums](commit-log.md)
- [A commit stores the sum of its own updates](own-sums.md)
- [One grid for a layer and round](one-grid.md)
- [Copies, erasure codes or merged sums](commit-layouts.md)
- [Encrypting logs and sums](sealing.md)
- [Counting a phone once, and the cap on a maker](claims-and-seats.md)
- [Whether each phone should have one aggregator](sharding-by-phone.md)
- [The width of the sums, and the passes over an update](fold-arithmetic.md)
- [Making every close finish, with all that had arrived](finishing-every-close.md)
- [Upgrading a running cluster's ledger](ledger-format-2.md)
- [Shares as records, and a close from live sums](live-sums.md)
- [Counting what had arrived before the close](arrived-work.md)
- [Closes in turn](closes-in-turn.md)
- [One queue of closes](one-queue-of-closes.md)
- [Where a close's time goes](the-close-traced.md)
- [Closes between sites](far-closes.md)
- [A version's way to fourteen nodes in two sites](versions-across-sites.md)
- [Room for versions](room-for-versions.md)
- [A visitor lends its memory](lent-memory.md)
- [An aggregator that is slow and not dead](slow-aggregators.md)
- [A kill's recovery, step by step](a-kills-recovery.md)
- [A start beside a dark site, step by step](a-start-beside-a-dark-site.md)
- [The GIL and the way from a body to its sums](checking-an-update.md)
- [A ledger load that grows with the aggregators, and not with their square](bookkeepers.md)
- [Planning the close, and a peer that falls silent](planning-the-close.md)
- [One interface for every kind of round](schemes.md)
- [Committing early on a slow link](early-commits.md)
- [An upload as one attempt](one-attempt.md)
- [A lighter event loop](lighter-loop.md)
- [What the working threads do for an update](folding-crowds.md)
- [One machine's uploads a second: threads, processes or one loop](one-machine.md)
- [Downloads that are encrypted once](sealed-downloads.md)
- [A release in 8 bits, and downloads that a CDN will cache](release-in-8-bits.md)
- [Receipts in columns, and claims in buckets](receipts-in-columns.md)
- [A round of 200,000 phones](large-round.md)
- [50,000 phones with a site dark, on half the servers](dark-site-on-machines.md)
- [A scope for each model](model-scopes.md)
- [Serving several models](several-models.md)
- [Placing each model on a few aggregators](placement.md)
- [One rule for getting a model off a sick home](handing-over.md)
- [One object for what a server's models share](one-object-for-the-server.md)
- [Operating several models: shared keys, experiments and one privacy account](operating-several-models.md)
- [Four splits of the aggregator, with no change of behaviour](four-splits.md)

### Admission

- [Pacing invitations, and sharing them fairly](invitations.md)
- [Inviting only what can finish](capacity.md)
- [Telling each phone when it is wanted](come-back-times.md)
- [Admitting by the slowest stage](slowest-stage.md)
- [Where the time goes](where-the-time-goes.md)
- [Before the speed work of 0.8.0](before-the-speed-work-of-0.8.0.md)
- [After the speed work of 0.8.0](after-the-speed-work-of-0.8.0.md)
- [A phone that keeps asking](nagging.md)
- [A rate at the door of commits](door-of-commits.md)
- [Longer commits before a smaller round](longer-commits-first.md)
- [Commits of uneven length, and phones that keep knocking](uneven-commits.md)
- [A window at the door of commits](window-of-commits.md)
- [200,000 full-size uploads across sites](full-size-across-sites.md)
- [The limits of 0.8.0 on separate machines](limits-on-separate-machines.md)
- [Does admission always find its way back?](way-back.md)
- [Downloads give way to commits](headroom.md)

### Moving bytes

- [Four bits up and six down](packed-codes.md)
- [Why downloads are not differences](download-differences.md)
- [One path for bytes, with TLS or without](one-path.md)
- [Refusing what a server cannot carry](overload-at-the-door.md)
- [A full event loop](full-loops.md)
- [Handshakes go last](handshakes-last.md)
- [Crowds and several models](crowds-and-several-models.md)
- [Receiving a body, and naming it](receive-path.md)
- [Where a slow upload waits](slow-uploads.md)
- [Sending 900 GB a round](send-path.md)
- [How the client retries, and what its downloads cost](client-retries.md)
- [Leaving a silent server](client-time-outs.md)
- [Leaving a server before the body](impatient-phones.md)
- [One stranger could stop a server](one-stranger.md)
- [Which code costs loss, and the matrices that 6 bits harm](fragile-matrices.md)
- [A factor for each column of an upload](column-factors.md)
- [Fitting the 6-bit grid to the columns that matter](fitted-grids.md)

### Storage

- [Which etcd](etcd-release.md)
- [Changing the nodes under TLS, wrong clocks and full disks](changes-under-stress.md)
- [Starting etcd on a disk that may have forgotten](start-up-rule.md)
- [A member's decisions as one pure step](member-as-a-step.md)
- [Who can tell an old disk that the cluster has grown](telling-an-old-disk.md)
- [Starting without a silent node](start-without-silent.md)
- [Who has a vote when the ledger starts](who-has-a-vote.md)
- [One of four starts beside two that ran on](one-of-four.md)
- [Moving and storing blobs](blob-transport.md)
- [Keeping the ledger alive on full links](full-storage-links.md)
- [Storage across distant sites](between-sites.md)
- [Telling our nodes from another cluster's](cluster-identity.md)
- [A failed read, and etcd's space alarm](damaged-blobs-and-etcd.md)
- [Pieces in place of copies](coded-storage.md)
- [The nodes copy a version from each other](relayed-versions.md)
- [Coded logs against slice owners](slice-owners.md)
- [Who makes up for a lost disk](renewing-pieces.md)
- [When a write gives up on a node](late-writes.md)
- [The ledger on machines of its own](ledger-machines.md)
- [A rescued ledger that has forgotten versions](forgotten-versions.md)
- [Suspending a silent node's vote](suspended-votes.md)
- [When a silent node's vote goes](when-to-suspend.md)
- [Simulating the nodes' starts on their real code](simulating-starts.md)
- [Starting the ledger across one cut link](one-cut-link.md)
- [A fourth voter, for a power cut from which a site never returns](a-fourth-voter.md)

### Learning

- [Who chooses the layers](selection-bottleneck.md)
- [One round loop and one kernel for the studies](one-study.md)
- [A thousand rounds at full size, and steps that did not help](full-size.md)
- [What short runs had shown](short-runs.md)
- [Whitening both sides of a matrix](better-step.md)
- [Taking each mechanism out](ablations.md)
- [Steering coverage with prices](price-controller.md)
- [Two kinds of drift](drift.md)
- [A server rate that suits more than one model](server-optimiser.md)
- [Why rates tuned on a small model were too high](rates-at-full-size.md)
- [Letting each layer find its rate](feedback-rates.md)
- [Limiting what one maker's faults can do](one-vote-a-maker.md)
- [A rule for makers that are not alike](unequal-makers.md)
- [Scoring versions on the phones](scores-on-phones.md)
- [Text as it was typed, and words that the vocabulary lacks](text-as-typed.md)
- [Scoring whole words](whole-words.md)
- [The main job, while a node is replaced under its own name](replaced-while-training.md)
- [One watch on the loss](one-watch-on-the-loss.md)
- [Learning for thousands of rounds](long-runs.md)
- [One maker could steer the rate](steering-by-one-maker.md)
- [Pushes that cannot be told from text](pushes-that-cannot-be-told.md)
- [5,000 phones are a thin round for a wide model](wide-models.md)
- [Steps that swing, which feedback could not see](swings.md)
- [Learning in large rounds: the evidence for the next rule](large-rounds.md)
- [Whitening becomes the default](whitening.md)
- [Checking the whitened default](checking-the-whitened-default.md)

### Models and phones

- [Finding layers without PyTorch](finding-layers.md)
- [Matching a file's names to a module's](module-names.md)
- [What `init` can know of a model that it does not run](what-init-can-know.md)
- [A probe that fits in a phone](probe-memory.md)
- [A trainer that fits in a phone](phone-trainer.md)
- [One protocol in two languages, and a turn that survives a kill](phone-protocol.md)
- [Where a kit lives, and what a phone may report](kits-and-reports.md)
- [One phone, several models](models-on-phones.md)
- [A second client, from the protocol alone](second-client.md)
- [The phone library plans from its battery and memory](planning-on-the-phone.md)
- [A release that a keyboard can run](runnable-model.md)
- [Rehearsing on your own model and text](rehearsals.md)
- [Judging a version by words](judging-by-words.md)
- [Tokenizers are judged by their ids](tokenizers-by-ids.md)

### Privacy and trust

- [Keyrings and tokens name their cluster](cluster-ids.md)
- [The privacy account, and its proof](privacy-accounting.md)
- [Private turns for 50 million phones](turns-on-disk.md)
- [Learning under noise, and what a budget costs](private-learning.md)
- [Brakes that did not end the private overshoot](private-brakes.md)
- [What secure aggregation would cost](secure-aggregation.md)
- [One authority, and the price of a handshake](certificates.md)
- [One pinned key, which no server holds](replaceable-keys.md)
- [Signing receipts without storing anything](signed-receipts.md)
- [Privacy after a restore or a rescue](privacy-after-a-loss.md)
- [Masks: the formats, the key holder, and what they cost](masks.md)
- [One plan for each round, whatever happens to holders' disks](masks-one-plan.md)
- [Each maker's holder adds its own noise, and the proof](holders-noise.md)
- [The masks' arithmetic, against its roofline](masks-arithmetic.md)
- [Choosing a masked bucket's step before its phones are known](masks-steps.md)
- [One length for every masked phone](masks-one-length.md)
- [What masks cannot hide without noise](what-masks-cannot-hide.md)
- [What the fixes since 0.5.0 cost the servers](cost-of-the-fixes.md)
- [Commitments to a bucket's figures](commitments.md)
- [Under masks without a budget, text is used once](text-is-used-once.md)
- [A check of masked sums that adds](checks-of-masked-sums.md)
- [A kit can signal by time](a-kit-can-signal-by-time.md)
- [What key holders cannot promise](what-holders-cannot-promise.md)
- [Masked rounds through a cluster](masked-rounds.md)
- [Learning from buckets, and steering phones into them](masked-steering.md)
- [A masked round that could publish with nothing applied](masked-quorum.md)
- [What a masked round costs, and its memory](masked-cost.md)
- [Tickets that a backup cannot forge](private-tickets.md)
- [Refusing a budget that cannot teach](useless-budgets.md)
- [A maker whose bucket was spoiled gets several draws of noise](several-draws.md)
- [Each maker's sums have room for its share](room-by-share.md)
- [Other holders stand in for a maker's that is down](stand-ins.md)
- [Masked rounds of 200,000 phones, and what they cost](masks-at-scale.md)
- [Key holders keep what they have checked](holders-keep-what-they-checked.md)
- [What a server sees of a turn](what-a-server-sees-of-a-turn.md)

### Operating

- [Releases, trials and reverts](releases-and-revert.md)
- [A channel for each maker](makers-channels.md)
- [What is kept of old versions](keeping-versions.md)
- [Version numbers after a restore](restore-version-numbers.md)
- [Naming the cause of a stall](naming-stalls.md)
- [Rehearsing the operations page](operations-rehearsal.md)
- [Where the commands spent their time](operator-timings.md)
- [Local clusters that leave nothing behind](local-cluster-processes.md)
- [Commands that ask first, trials, and what phones may read](safe-shipping.md)
- [One mark a command](one-mark-a-command.md)
- [Verdicts by content](verdicts-by-content.md)
- [A Helm chart, tested without a pod](helm-chart.md)
- [A first cluster in eleven commands](first-cluster.md)
- [An aggregator that drains leaves no record](aggregators-that-leave.md)
- [A pool of aggregators that follows the load](elastic-pool.md)
- [Sizing: few servers with fast links](sizing.md)
- [Upgrading one server at a time](rolling-upgrades.md)
- [Pruning backups](pruning-backups.md)
- [Backups in an object store](backups-in-an-object-store.md)
- [One new format of the ledger, for placement, voters and upgrades](ledger-format-7.md)

### Cost

- [The untuned commit that gains are measured from](baseline.md)
- [The targets for speed with TLS, met and missed](speed-targets.md)
- [The figures of releases 0.1.0 to 0.3.0](earlier-figures.md)
- [The figures of 0.5.0: every run, and the aims met and missed](final-figures.md)
- [The figures of 0.7.0: every run, the aims missed, and their walls](figures-of-0.7.0.md)
- [Bringing down the cost of a round](cost-of-a-round.md)
- [The cost of a connection and a request](cost-of-a-request.md)
- [Bringing down the cost of the close](cost-of-the-close.md)
- [Closing a large model](closing-a-large-model.md)
- [One setting for an aggregator's memory](one-memory-setting.md)
- [What etcd costs](ledger-cost.md)
- [Making and checking 150 GB a round](load-generator.md)
- [Waking cold: the event loop and the downloads](waking-cold.md)
- [What the loop and the ledger cost when nothing much happens](cost-of-waking.md)
- [The cost of a byte, from the fold to the disk](cost-of-a-byte.md)
- [The floor under a download, and its memory](download-floor.md)
- [TLS records of our own, over a library's cipher](own-records.md)
- [The passes over a commit's bytes](passes-over-a-commit.md)
- [The cost of a handshake](cost-of-a-handshake.md)
- [One connection for a turn, at the model's home](one-connection-a-turn.md)
- [Guessing how much another server's model needs a phone](guessing-needs.md)
- [A loop's time goes on cold code, not on its count of calls](cold-code.md)
- [Batches that stay on when the loop is busy](warm-batches.md)
- [Why the lean round does not reach 0.55](floor-of-a-round.md)
- [What holds a flat-out round back](flat-out.md)
- [Sealed pieces outside TLS](bare-pieces.md)
- [A thin client of the ledger](thin-ledger-client.md)
- [gRPC to etcd, by hand](grpc-to-etcd.md)
- [Confirming a write without a barrier](confirming-at-once.md)
- [A claim that its commit confirms](provisional-claims.md)
- [Fewer calls to the ledger, with many models](fewer-ledger-calls.md)
- [What the customer's round costs above its floor](cost-above-the-floor.md)
- [A node's loops sleep through a lull](a-nodes-lull.md)
- [Fewer steps for each phone, commit and second](fewer-steps.md)
- [What an idle cluster costs, and why not a third](idle-cluster.md)

### Checking

- [Simulating the commit path](simulation.md)
- [Tiers of tests, and a generated reference](tiers-and-reference.md)
- [Building the chaos tool](chaos-instrument.md)
- [What chaos found](chaos-findings.md)
- [Tests that hold whatever the timing](racy-tests.md)
- [Making the checkers strict again](strict-checkers.md)
- [A second reading of changed tests](second-reading.md)
- [What 0.6.0 stores and sends that 0.5.0 did not](formats-of-0.6.0.md)
- [Auditing the paths that only some traffic takes](audit-variants.md)
- [Auditing logs, endings, keys and privacy from outside](second-audit.md)
- [Reading the code against what its foundations guarantee](reading-against-guarantees.md)
- [Checks that need separate machines](separate-machines.md)
- [What separate machines showed of the scale-out](scaling-out.md)
- [Reading the scale-out against the promises](reading-the-scale-out.md)
- [Reading the lean round for faults](reading-the-lean-round.md)
- [Auditing coded storage, and drills](audit-drills.md)
- [The fault runs of release 0.3.0](fault-runs-of-0.3.0.md)
- [The final fault runs of release 0.5.0](final-fault-runs.md)
- [The last check of 0.5.0](final-check.md)
- [The last check of 0.6.0](final-check-of-0.6.0.md)
- [The last check of 0.7.0](final-check-of-0.7.0.md)
- [The first tests of 0.8.0](first-tests-of-0.8.0.md)
- [Promises that had grown weaker](weaker-promises.md)
- [Reading the manual as a newcomer](reading-the-manual.md)
- [A quick run, and a quicker whole suite](quick-tests.md)
- [A record of requests under faults, after the first fixes since 0.6.0](record-of-the-first-fixes.md)
- [A record of requests under faults, after placement and the work on cost](independent-record-of-placement-and-cost.md)
- [A record of requests under faults, after rolling upgrades, pools and whitening](independent-record-of-upgrades-and-pools.md)
- [A record of requests at peak load, for release 0.7.0](independent-record-of-0.7.0.md)
- [A record of requests under faults, after the speed work](record-after-the-speed-work.md)
- [Uploads that began just before a close, and ended `stale`](uploads-just-before-a-close.md)
