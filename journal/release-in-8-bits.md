# A release in 8 bits, and downloads that a CDN will cache

## The problem

One release of the 45M model in float32 is 360 TB to two million phones, as much as 1,900 rounds' downloads. The 6-bit file was no answer. It holds the last step's weights and not their average,
and its grids are shifted on purpose, so that errors average out over rounds. A release is used alone, for weeks.

## The code

`experiments/eight_bit_codes.py`: divergence from float32 in nats a token, on 512 tokens of web text, one run. Every block's matrix is rounded, and a head is bfloat16.

| | Bits | distilgpt2 | SmolLM2-135M | pythia-70m |
|---|---|---|---|---|
| bfloat16 | 16 | 0.00001 | 0, as it came so | 0.0038 |
| The 6-bit code, with no fitted grids | 6.5 | 0.0097 | 0.082 | 0.020 |
| A scale for each row | 8 | 0.0083 | 0.023 | 0.0061 |
| A scale for 64 values | 8.25 | 0.00067 | 0.010 | 0.0056 |
| A scale and an offset for 64 | 8.5 | 0.00052 | 0.0099 | 0.0055 |
| **A scale for 32** | 8.5 | **0.00045** | **0.0088** | **0.0050** |
| That, for the head too | | | | 0.014 |

We expected the offset to win, as it uses all 256 levels. The shorter group won on all three. The usual scale for each row is barely better than 6 bits on distilgpt2.

SmolLM2's 0.0088 is mostly its [fragile matrices](fragile-matrices.md). The 8-bit file therefore spares the same tensors as the 6-bit one, through the same function. Through the whole product, on more text,
its divergence is then 0.0011, and its loss rises by 0.0027 nats. That is about what 4-bit uploads cost, and not nothing, so **float32 stays the default**. [The benchmarks](../benchmarks/parts.md#a-release-in-8-bits) have both models.
Both were pretrained weights. We did not measure how much of a small fine-tuning survives the rounding.

## When the file is made

| Way | Verdict |
|---|---|
| At `release`, with a signed list of its own | It costs nothing in other rounds. But sweeps, backups, restores, rescues and changes of keys would each have to learn of a second kind of manifest. |
| Name it in the manifest, and let aggregators derive it when asked | No disk. But every later release must make the same bytes for ever, and a name does not say which manifest has its source. |
| **In every close, as one more file of the layer** | It adds 1.06 bytes a value to the 10.8 that are kept, and nothing else has to know. |

The manifest's signature covers the files. The choice of 8 bits has a second signature, since phones of 0.4.0 check the first over a fixed text. A proxy that strips it gets the phone float32, which is safe.
The choice stays with the version, so a rollback returns to the very bytes that phones had.

Frozen tensors stay as they came. They never change, so a phone with a cache fetches them once, but for distilgpt2 they are four times the 8-bit layers.

## What a CDN will not cache

CDNs pass an object over some size straight through, so a large bundle would put every phone's download on the aggregators, unannounced.

| Way | Verdict |
|---|---|
| `Range` on the whole file | Whether ranges of an oversized object are cached differs by CDN. |
| Store large files in several | A new manifest, which phones of 0.4.0 cannot read. |
| **Refuse a large bundle, and serve any span of a file under a name of its own** | Every released client asks for each layer when a bundle is refused. Only a single file over the limit needs a new client, and old ones still get it whole. |

A part has no hash of its own, so one wrong part costs the whole file again. No real CDN was tried.
