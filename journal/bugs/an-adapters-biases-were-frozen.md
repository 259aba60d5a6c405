# An adapter's biases were never trained

**Found by.** A model following leads.

**How it showed.** A LoRA adapter with `bias="all"` had the biases of its target modules frozen for life. A model testing the clients found the same for half of a LoRA on Mixtral's experts, which PEFT nests as `base_layer.lora_A`.

**Cause.** Every `.base_layer.` tensor was frozen, where only PEFT's copies of the embeddings were meant.

**Fix.** Only `base_layer.weight` is frozen, and the manual says so.

**Test.** `test_an_adapters_biases_train_and_its_copy_of_the_base_does_not`, in `tests/models/test_sources.py`.

**Cost.** A cluster keeps its layout. To train them, export and load the adapter into a new one.
