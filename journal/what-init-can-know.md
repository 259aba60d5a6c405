# What `init` can know of a model that it does not run

A layout is for life, and release 0.4.0 made it from names alone. It took Qwen3.5's drafting block for the top layer, the scales of an 8-bit model for its weights, and empty placeholders for a model.

## Blocks that the loss never uses

| Option | Result |
|---|---|
| transformers' lists of keys to ignore | They name no tower that a class keeps, such as Gemma 3's, and they name fixed numbers, such as block 61. |
| A forward pass, to see which blocks get a gradient | Exact, but it needs the model in memory, and `init` promises to work without PyTorch. Not built. |
| **Names and the config** (`models/unused.py`) | Works everywhere. |
| **And the module on the meta device, if PyTorch is there** (`operator/loadable.py`) | No memory. `Binding` already maps a file to a module, so it gives wrong shapes, missing tensors and dropped ones in a few lines. |

We built 111 composite architectures of transformers 5.27 on the meta device, and read which stacks the names left as layers. The text stack alone remains, but for `cosmos3_omni`, whose tower is called `blocks` ([since mended](bugs/init-trained-an-unmarked-vision-tower.md)), and two robot policies, which make no text.
Names alone missed Llama 3.2 Vision, whose blocks for images lie inside the text stack. Its config lists them. A team that trains on images names the towers with `--layers`.

A phone refuses a private round that names a layer which it lacks. That depends on no text. If the layer is there and its loss skips it, the phone logs a warning and still sends zeros: only a phone with text could know, so staying away would tell.

## Quantised files

The config usually says so, but a bare file does not. So a block is also refused if it has 8-bit values that are no mask, or integers under a name that formats use for their codes. Freezing the codes is not enough while their scales are in a layer.
BitNet's files that keep the trainable weights are taken, and so is an adapter for a quantised base.

## Copies of a large tensor

| Where | Was | Now |
|---|---|---|
| `load` | Two float32 copies of each tensor. With Gemma 3's embedding, 1,617 MiB against a plan of 800. | PyTorch reads the download's own bytes: 337 MiB. |
| A step on a bfloat16 head | PyTorch widened whole operands, inside `add` and `sub_`. | A million values at a time. |
| Fused experts | Putting a change back in the file's order takes about 30 bytes a value. | The plan counts it. |
| The 6-bit check | Weights, errors and gradients of every block, and two copies of the embedding. For Gemma 3 270M's shape, 3,372 MiB with PyTorch's 348. | Each gradient is weighed as it arrives, and the vocabulary is cut to 65,536 tokens: 1,416 MiB. |
