# What short runs had shown

Before the [thousand rounds at full size](full-size.md), we judged the rule by runs of 100 to 300 rounds. They showed 85% to 102% of FedAdam's gain, which flattered it.
They still hold the only comparisons with random layers and with fixed rates. [The studies](../benchmarks/learning.md#real-text) describe the texts. Phones chose layers by price alone (`--set choice=priced`).

## Release 0.3.0

On the first text, with 1,024 phones for 300 rounds (`--only ours --only full_fedadam`), Layerfold went from 5.020 to 3.624 and FedAdam to 3.495. That is 91.6% of its gain.
Every maker gained at least 0.56. Each is one run, and FedAdam's rate was tuned on other pre-trained weights. `results/stand_in.jsonl` has the curves.

## Release 0.2.0, with no phone recomputing

### Against full-model FedAdam

| From 5.140 | 512 phones, 100 rounds | 1,024 phones, 300 rounds | Uploaded in those 300, GB |
|---|---|---|---|
| **Layerfold** | **4.025** | **3.689** | 4,109 |
| Layerfold with both codes | | 3.696 | 581 |
| Full model, FedAdam, rate fading to zero | 4.045 | 3.443 | 24,517 |
| Full model, FedAdam, constant rate | | 3.533 | 24,517 |
| Random layers, Adam | 4.677 | 4.607 | 3,916 |
| Layerfold's share of the better FedAdam's gain | 102% | 85% | |
| Its float32 bytes over FedAdam's, to the loss that both reach | 0.16 | 0.29 | |
| Its least gain for any maker | 0.29 | 0.69 | |

In the long run Layerfold leads until about round 120. It then flattens, because it trains little but the blocks that every phone reaches.
With 5,000 phones it reached 3.657 in 100 rounds. FedAdam was not tuned at that size, and its one run was unstable and ended at 4.032.

The fading FedAdam has the best of five settings in each column (two of the long runs were stopped early, when behind): a rate of 0.004, after 50 rounds of warm-up. It first rises 0.2 to 0.3 above the start.
The constant one has the better of two rates, and so has random layers in the long run.

### Against fixed rates

```sh
python benchmarks/real_text.py --only ours --set model=gpt2 --set text=second --set phones=64 --set rounds=100 --set scored_windows=64
```

Add `--set fixed_rate=0.03 --set warm_up=5` for a fixed rate. GPT-2 and SmolLM2 were each run once on this text before the rule's last constants were set.

| | Start | Defaults | Fixed rates |
|---|---|---|---|
| GPT-2, second text, 64 phones, 100 rounds | 5.692 | 4.255 | 4.512 at 0.01, **4.300** at 0.03, 4.407 at 0.1 |
| SmolLM2-135M, the same | 4.772 | 4.065 | 4.141 at 0.005, **4.088** at 0.01, 4.092 at 0.017, 4.173 at 0.03, 4.712 at 0.1 |
| A stand-in of width 64, 128 phones, 300 rounds after the text changed at round 1,500 | | 4.586 | **4.560**, 4.595 and 4.679 |
