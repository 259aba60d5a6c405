# A release that a keyboard can run

A model that tried 0.6.0 as a new user could train, compare and release, and then had nothing to run. A release was layers in our own packing, with no graph and no tokenizer. The "8-bit" distilgpt2 had 231 MB. An ONNX file made by hand had 328 MB, and could not be signed, tried or rolled back.

The targets were 100 MB and 20 ms a suggestion at the median, for distilgpt2 on one core, with 95% of first choices kept. It now has **84.8 MB, takes 14 to 16 ms after each key, and keeps 97.8%**. A caller that skips keys, and asks only after whole words, waits 21 to 24 ms, which misses the target. One later run, as the machine's other work eased, gave 10 and 13 ms.

All times are from one core of an Intel Xeon with AMX, on a machine that others loaded. [The manual](../docs/phone.md#the-cost-of-a-suggestion) has the table. The choices were made on distilgpt2, pythia-70m and one file of Debian's `fortunes`. The reported times are on another file. SmolLM2-135M was first run when the code was finished, and passed with 96.1%.

## Eight bits that keep the first choice

ONNX Runtime's own `quantize_dynamic` gives 82.9 MB, and keeps 83.4% of distilgpt2's first choices (175 places). It rounds each product's input to 8 bits on one scale, and a few of a transformer's inputs are hundreds of times the rest.

| Way to multiply | Needs runtime | 1 token | 4 tokens | 48 tokens |
|---|---|---|---|---|
| **`MatMulInteger`, with each input as two terms of 7 bits** | Any | 9.2 ms | 13.4 ms | 60 ms |
| `MatMulNBits` of 8 bits, inputs rounded by block | Later than our oldest | 10.6 ms | 14.2 ms | 71 ms |
| `MatMulNBits` of 8 bits, inputs in float32 | Later than our oldest | 343 ms | 358 ms | 443 ms |

Those are [the products alone](experiments/eight_bit_products.py), in one run. A pass mostly waits for the weights, so a second term costs little, and gives inputs 14 bits. Seven bits a term keep x86 without VNNI from saturating, though no such processor was at hand to test. The file has only standard operators, and each row has its own scale, so the cache and the batch cannot change a token's result.

First choices kept, on 2,016 places, [with one thing left out at a time](experiments/eight_bit_parts.py). Each figure is within about 0.7 points.

| | distilgpt2, own text | Real text | pythia-70m, own text | Real text |
|---|---|---|---|---|
| Everything | 98.3% | 97.7% | 96.9% | 97.7% |
| One term of 8 bits | 91.4% | 91.3% | 92.4% | 92.5% |
| The input's mean is not taken out | 95.7% | 94.7% | 96.6% | 97.7% |
| No scale for each input | 96.9% | 95.3% | 96.2% | 97.1% |
| Rounding errors are not spread, as GPTQ spreads them | 97.3% | 97.8% | 96.3% | 97.6% |

Spreading the errors shows no gain on real text here. It stays because it took the blocks' divergence from 0.0008 to 0.0005 nats, and SmolLM2 has only a point to spare. A tied head cannot have it, since its rows are the embedding too.

The check and the scales use text that the model samples itself, a different half for each. So no operator needs a corpus, and the text is in the model's own languages. The table shows that real text gives about the same figure. The check runs the exported file, with two texts interleaved under one mask. That is what refuses a model whose attention goes by the order of its cache.

**Wrong guesses.**

- *Leave the first place out of the statistics, since its values are huge.* That place is the attention sink, which every later token reads. Without it the blocks kept 95.7%, against 97.3% with no statistics at all and 98.6% with it. With errors spread as well, the whole model fell to 88.9%.
- *Scale each input by the root of its spread, as SmoothQuant does.* That suits rounded inputs, and ours are nearly exact. It took the head from 98.4% to 96.6%. Each matrix now takes the best of twelve balances, by its predicted error.
- *Have the runtime fuse the scaling into the product.* It fused one product of 25, and a pass of four tokens took 17.8 ms against 16.3, which is within the noise. Dropped.

Tiny random models of Llama with LoRA, Mistral, Qwen 3, Gemma 2 and 3, Phi-3, OPT, GPT-J and Falcon also passed, and suggested words. BLOOM, GPT-Neo, Mixtral and Mamba are refused.

## From tokens to words

The three likeliest tokens are not words: one may be half a word, and whether a word has ended shows only in the token after it. So the library searches best first, and stops when no open run of tokens is likelier than the third word. A begun word only narrows which tokens fit, so the model sees its usual tokens and not those of a cut word.

The graph takes a mask, so rival runs share one cache and one pass, and the tree stays from key to key. The word that the user goes on to type has usually been read already, and most keys then need one pass or none.

| Tokens a pass, and most passes | Median | The same three words as the widest | Typed word among them |
|---|---|---|---|
| 8 and 16 | 25.1 ms | 100% | 70.2% |
| 4 and 8 | 18.3 ms | 100% | 70.2% |
| **3 and 8** | 16.0 ms | 99.7% | 70.2% |
| 4 and 8, dropping runs under 2% of the best word | 15.4 ms | 91.8% | 70.2% |

Apps give the last so many characters, so a context cut at a fixed length would change with every key, and spoil the cache. The cut is at the token with the least hash among those 32 to 64 back. It moves now and then, and the text is then read again.

**The wall.** A pass reads 82 MB of weights, and this core read that much in 4.6 to 6.3 ms. A pass takes 11.5 ms for one token, of which the products are about 9, and 16 ms for four. So we are at two to three times the floor. The runtime's kernel and some 750 small operators hold the rest. A word that arrives whole needs two passes, one to read it and one to end the candidates, and so did not reach 20 ms on the loaded machine. Going further needs fewer bytes or kernels of our own.
Memory is the worse cost: 229 MB at the peak. The runtime repacks each matrix, so a tied table is probably held twice. Keeping the first copies out of its arena took SmolLM2 from 420 MB to 337, and did nothing for distilgpt2. Another 30 to 55 MB is what glibc keeps of freed memory, as a fixed `MALLOC_MMAP_THRESHOLD_` showed.

### A second look, on another processor

On an overloaded AMD EPYC without AMX, three runs on Australian rural news took 19.2 to 20.9 ms after each key and 31.9 to 34.6 ms after a whole word. Three more, on a core that other work shared, took 26.8 to 30.8 and 34.3 to 43.7. The library was the same in all six. **The aim stays missed after a whole word.**

By processor time, a pass there takes 9.5 ms and 2.4 more for each token. Reading 82 MB takes 4.4 ms. The integer products are two thirds of a pass, and no other operator is over 7%.
Of 201 calls after a whole word, a third took one pass, since the word had been read as a candidate. 60% took two, and the median call reads one token and then three.

| Idea | Result |
|---|---|
| Huge pages for the weights, by glibc's `hugetlb` setting | 28.7 and 28.4 ms against 30.4 and 31.8, by processor time, call by call in turns. It would need an allocator of our own, and a phone may have no such pages. Dropped. |
| Remove every small operator | Not built. It could save a third at the very most, which just reaches 20 ms here. |
| Skip the second pass, with a stored chance that each token ends a word | Not built. It would save over half, but changes the file's format and the words that are suggested. |

## The tokenizer

It had to build for a phone from source that a registry has. Of the 1,000 random mixtures of scripts that we tried first, these differed from `tokenizers` reading the same file:

| Library | SmolLM2 | pythia | Why not |
|---|---|---|---|
| Hugging Face's own | | | It is in Rust, and no crates can be had here. |
| onnxruntime-extensions 0.15 | 41 | 135 | It also could not load distilgpt2's files, and its wheel needs Python. |
| pytorch-tokenizers 1.6 | 0 | 0 | PyPI has only wheels for Python. Its last source there is 1.0.1, which got most of our 14 sample lines wrong. |
| llama.cpp | | | Not tried. We found no arm64 package, and its vocabulary needs its model loader. |

We chose SentencePiece for the pieces, PCRE2 for the patterns and utf8proc for normal forms. Byte-level BPE becomes a SentencePiece model whose scores are the merges' ranks. That knows a merge by its result and not by its parts, so `kit/tokenizer.py` tries both on 20,000 made-up words, and refuses a vocabulary on which over 1% differ.
[Against transformers](experiments/real_tokenizers.py), none of 14,710 texts differed, for each of the three models. It reads about a million characters a second. SentencePiece stays at 0.2.1, since 0.2.3 downloads its dependencies as it builds. If pytorch-tokenizers publishes its source again, it could replace our 130 lines of glue.

Strings come only through the task's reader, and are tokenized inside the same guard. So a failure on some word stays as unseen as the reader's own.

## Where the file lives

| Option | Verdict |
|---|---|
| In the manifest, made at each close | Servers would need PyTorch, and most versions never ship. |
| Assembled on the phone, from a graph in the kit and the 8-bit layers | Nothing could check the result, and scales from text could not be used. |
| One file in the config, as the kit is | A trial, a hold and a rollback each need their own. |
| **In the version's entry, and copied into the target when it is shipped** | Channels already copy targets, so they needed no new logic. A maker who holds a version gets no file that was added later. |

The release signs "none" too. A keyboard then goes back to its app's own model, and that must not be open to anyone who can strip a field. Keeping the old file instead would make a rollback to a version without one do nothing.

This is the first file that an old entry gains, and storage nodes assumed that entries only lose files. They read old entries again only now and then. A node could thus see the file's round published, not know of the file, and sweep it. So a node now sweeps a runnable model only after a read of every entry that began once that round was published.
