# A trainer that fits in a phone

**Problem.** The only trainer was PyTorch. It peaks at 400 to 1,400 MB and runs on no phone, so each of nine makers would have had to build the hardest part alone.

**Goal.** A turn of six layers on one core in at most 130 MB and 0.8 of the `Trainer`'s time, with deltas within 3e-3 of its own, for the stand-in, distilgpt2 and SmolLM2-135M.

**Choice.** One trace of the model is cut into a [kit](../phone/README.md#the-kit). The library multiplies by the weights itself, 64 rows at a time, straight from the downloaded files.
ONNX Runtime runs only what lies between those products.

All runs are on one core of an AMD EPYC (Zen 5) that other work shared, at a load of about 50 on 32 cores. Equal runs differ by up to 30%, so a gain in time under 5% is not shown by them. Bytes and memory repeat.
Nothing has run on a phone.

## Result

`python -m benchmarks.phone_turn`: four batches scored, six layers chosen by importance, four steps of 128 tokens, and packing. Three alternating runs, each with its own text and draw.

| Model | Library, s | `Trainer`, s | Ratio | Peak MB | Error | Read/written, MB |
|---|---|---|---|---|---|---|
| Stand-in | 0.92, 0.88, 0.77 | 1.56, 1.36, 1.13 | 0.59, 0.65, 0.68 | 89 | 1.0e-3 | 173/3 |
| distilgpt2 | 3.8, 3.1, 3.2 | 6.8, 5.9, 5.7 | 0.55, 0.53, 0.56 | 116 | 1.6e-3 | 1,803/141 |
| SmolLM2 | 4.4, 4.8, 4.4 | 8.2, 11.0, 9.1 | 0.53, 0.44, 0.48 | 111 | 4.6e-4 | 1,424/12 |

A second set, at a load of 30, gave ratios of 0.56 to 0.65, 0.51 to 0.59 and 0.50 to 0.55.
The ratio flatters the library in one way. PyTorch's products reach only 70 to 86 GFLOP/s on this processor, so on another it would be higher. Only the library's time includes starting, hashing and loading.
The first version missed: 142 MB on distilgpt2 with 72 MiB to spare, and ratios of 1.04, 0.75 and 0.76 on the stand-in.

## The designs

| Design | Finding |
|---|---|
| ExecuTorch's training | In an earlier study: 1,053 MB on distilgpt2, and the layers are fixed at export. |
| ONNX Runtime's training, or ggml | Not run. The first has had no Python release since 2024, and the second lacks gradients that GPT-2 needs. |
| A graph for each whole block | That study's prototype, run again here. It widens a block to float32, takes its whole gradient, and keeps float32 deltas in files. |
| Strips through the runtime | Timed as a lone product: 158 GFLOP/s on strips of 64 rows, and 157 to 183 on larger matrices. It packs the weights again at every call. |
| **Strips through one small kernel** | 192 to 211 GFLOP/s, where bare multiply-adds reach 208. Tokens lie along the vectors, so weights are read one at a time, either way round, and are never packed. The kernel is 25 lines for every processor. |

One task, alternating, three runs each:

| | Whole blocks: s | MB | Read/written | Strips: s | MB | Read/written |
|---|---|---|---|---|---|---|
| Stand-in | 1.20, 0.96, 1.10 | 49 | 420/86 | 0.85, 0.91, 0.87 | 85 | 173/3 |
| distilgpt2 | 5.3, 4.4, 4.4 | 112 | 4,169/705 | 4.0, 3.1, 3.0 | 116 | 1,803/141 |
| SmolLM2 | 6.2, 7.0, 6.0 | 91 | 2,654/366 | 4.5, 4.5, 4.6 | 111 | 1,424/12 |

The prototype checks no hash, and the library's reads include that pass: 22, 218 and 144 MB. The library's higher peak is by choice, as the next table shows.

## Memory against the disk

`spare_memory_bytes` goes first to deltas, since writes wear flash, and then to activations that would be computed twice. The body has the same bytes at any value. Cells are the median time, the peak, and MB read/written.

| Spare | Stand-in | distilgpt2 | SmolLM2 |
|---|---|---|---|
| 0 | 0.97 s, 42 MB, 341/45 | 3.2 s, 58 MB, 2,563/375 | 4.9 s, 57 MB, 2,048/195 |
| **56 MiB** | 0.87 s, 85 MB, 173/3 | 3.1 s, 116 MB, 1,803/141 | 4.5 s, 111 MB, 1,424/12 |
| 256 MiB | 0.86 s, 85 MB, 173/3 | 3.0 s, 174 MB, 1,330/24 | 4.3 s, 177 MB, 1,208/12 |

At 56 MiB only the body is written, except that two of distilgpt2's six deltas go to files. Half of distilgpt2's reads are six passes over its float32 embedding, which is also its head. Only a smaller frozen file would cut those much.
The page cache served all reads here, and a phone that is short of memory would pay them in flash.

## What each change gained alone

Measured by taking the change out, or against the build just before it. Times are for the stand-in, distilgpt2 and SmolLM2.

| Change | Gain |
|---|---|
| Held-out batches share each read of a matrix | 52, 568 and 429 MB fewer read. No gain in time. |
| Layers that cannot win are not measured | 5 MB on the stand-in, and at most 6% of SmolLM2's time. With equal prices it cannot stop the way back early, and it has little else left to save. |
| Buffers aligned by hand, and not by the allocator | Nothing that could be told from noise, and 9 MB more on distilgpt2 until the next change. |
| One arena for all graphs | Peaks of 86, 116 and 110 MB, from 89, 140 and 121. The heap was full of holes: with every buffer mapped apart, distilgpt2's peak with nothing to spare fell from 72 to 52 MB, at twice the time. |
| Unpacking 6 bits with explicit vectors | 0.09 ns a value, from 0.24. Its share of SmolLM2's turn fell from 6.8% to 2.5%. The Python client shares this code. |
| Finishing far-apart rows first when turning activations round | Meant for rows 4,096 bytes apart, which cost 1.1 ns a value against 0.11. The best of five runs gained 4%, -3% and 5%, and the medians nothing. |
| No `Pow` or `Where` in the gradients of a square and of ReLU | Medians of five fell by 12%, 6% and 15%. distilgpt2's graphs do not change, so its 6% is noise. The runtime takes both one value at a time: 740 µs fell to 110 for one ReLU. |

These were there from the start, so their gains are computed:

| Design | Gain |
|---|---|
| The head, the softmax and its gradient in one pass, with running sums | One read of the head a step in place of two: 617 MB on distilgpt2. No logits are kept: 26 MB. A head that is trained still keeps them. |
| Deltas in 16 bits, with a unit for each 64 | 52% of the bytes. Tiny models then match the `Trainer` to 4e-5. bfloat16 would have used up most of the 3e-3. A step would be lost in the rounding after some 30,000, so a turn takes at most 1,024. |
| A layer's norm from two matrices of tokens by tokens | A fifth of the work of its gradient on distilgpt2, and only layers in the lead pay for that. |
| Products skip the padding of short text | In proportion, by 32 tokens. Held-out passages average under half a window. The benchmark has no short text. |

What failed:

- **A pool of buffers.** The kernel had 12% to 21% of the profile, and I took that for a heap that shrank after each step. With a pool the medians moved by 3%, -2% and -1%, and the peak rose by up to 6 MB.
- **Turning 16 by 16 values at once** in place of 4 by 4: 0.08 ns a value against 0.11, and only with AVX-512.
- **Cutting the kernel's depth to fit the first cache.** It was as fast or faster uncut.
- **Unpacking with vectors of 16**, or by widening twice: 0.04 and 0.08 ns with AVX-512, but 0.5 and 0.9 with AVX2.

## The roofline

A turn needs 66, 293 and 435 GFLOP of products if no block is computed twice. At 208 GFLOP/s that is 0.32, 1.41 and 2.09 s. The best runs took 0.69, 2.5 and 3.7 s, which is **46%, 56% and 56% of the roofline**.
Under the load, bare multiply-adds themselves fell as low as 144 GFLOP/s.

| Share of the profile | Stand-in | distilgpt2 | SmolLM2 |
|---|---|---|---|
| The kernel, with blocks computed twice | 36% | 55% | 51% |
| The runtime: attention, norms, and its start | 19% | 9% | 19% |
| Linux: reads, writes and page faults | 21% | 17% | 12% |
| Turning activations round | 10% | 4% | 6% |

No other item is over 3%. Fused attention and keeping activations turned round would be next, and each needs knowledge of an architecture that the cut now does without.
Products in bfloat16 would raise the roofline, and were not tried, since rounding alone already takes half of the error allowed.

## Choosing exactly as the Python client does

Importance moves a layer's odds by at most three times, so a layer that trails by more cannot win and need not be measured. The prototype relied on that, and was wrong when a leading layer had no gradient at all: the layer that should have
taken its place was already dropped. The library starts the probe again without the bound when it meets a zero.

## A kit that is wrong

Four architectures had exported without an error and trained wrongly. So `layerfold kit` runs the kit in a plain NumPy twin of the library and compares the loss and every layer's gradient with the `Trainer`'s. It uses other tokens, a short batch for the padding, and
**other weights**, because a trace also freezes a weight that the model reads as a number, and a kit must serve later versions. Running the library itself would check more, but an operator would then need a compiler. The tests compare the two.

`python -m benchmarks.phone_architectures --seconds 60` took [190 tiny architectures](../benchmarks/results/phone_architectures.json) through the library. **174 match** the `Trainer`, where the prototype had 155, and 170 of those to 5e-5.
Nine are refused, seven ran out of time, and none is wrong.

- JetMoE and XLNet, two of the four, are refused. Gemma 4 matches. AFMoE was never wrong: its router starts as zeros, every expert ties, and the two sides break ties differently.
- The check found a fault in the exporter. Its optimiser takes `x + 1e-8` for `x`, so Helium's norm gave NaN on the padding token's zeros. Only constant folding is run now. My first guess was the zeros that products leave in padded rows.
- Triangular solves are rewritten as block inversions, which brings in the Qwen 3.5 family. Sorted searches are rewritten as comparisons.

**pythia-70m was refused, wrongly.** Its kit is up to 1.2% from the `Trainer`. Against a float64 run, the kit is the nearer of the two on every block:

| Worst block | Kit from `Trainer` | Kit from float64 | `Trainer` from float64 |
|---|---|---|---|
| 128 tokens | 0.72% | 0.61% | 0.70% |
| 43 tokens | 1.21% | 0.44% | 1.02% |

So a kit that misses 0.3% is judged again against float64, and is allowed three times the `Trainer`'s own error, up to 3%. Raising the limit for all would have let through a kit that is truly 1% wrong.
`module.double()` gives no float64 run, since attention asks for float32 by name. A `TorchFunctionMode` widens every call instead.

I expected the deltas to be as close. They are not, for anyone: after four steps on three real texts, the `Trainer` was 13%, 31% and 0.5% from float64, and the library 29%, 31% and 0.7%. On this model each step magnifies the last one's rounding, so no trainer can be held to 3e-3 there.
[Measured again](experiments/steps_in_float64.py) for 0.6.0 on three texts, the worst block was 0.4% to 0.8% away after one step, in both. After four, the `Trainer` had 21%, 14% and 27%, and the library 19%, 20% and 69%.

A real mixture of experts would not fit yet. Its experts run in a graph that copies their matrices for each token.

## Hostile files

Every file is hashed, every size in a plan is checked once against the model, and a graph may hold only the fields and operators that the export writes. Files are read by offset, since a mapped file that shrinks kills the app.
Under ASan and UBSan, 75,000 inputs from libFuzzer and 600 turns with one value changed found nothing. Nor did 800 more with a changed graph, without sanitizers. By reading I found that the runtime folds constants outside its arena, at any size, so that is switched off and the arena ends at 1 GiB.
The runtime itself is not built with sanitizers, so a kit must come from the operator.
