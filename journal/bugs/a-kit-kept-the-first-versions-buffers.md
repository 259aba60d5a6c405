# A kit kept the buffers of the version that it was made from

**Found by.** A model testing the clients.

**How it showed.** Two small GLM-4 MoE checkpoints had other router biases. After `kit` and `adopt`, a native phone's steps were 31% to 45% from SGD on the version that it had downloaded. In a comparison it gave the guest a loss of 1.457, for a true 1.336.

**Cause.** Only parameters were inputs of a kit's graphs. Stored buffers became constants, which was right until a model could take another's frozen tensors.

**Fix.** Frozen buffers of real numbers are inputs too. Buffers of integers are still constants, since a phone reads only real tensors, and so are those that `init` put in a layer.

**Test.** `tests/phone/test_kit.py::test_a_stored_buffer_comes_from_the_version_and_not_from_the_kit`.
`benchmarks.phone_architectures` ran 38 types that may store buffers: 33 were right, and three were not built. `deepseek_v4` and `kimi_linear` fail with and without the change.

**Cost.** Such a model needs `layerfold kit` again.
