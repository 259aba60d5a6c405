# Most kits did not load on ONNX Runtime 1.20 and 1.21

**Found by.** Two models: one trying other projects' bug reports, and one testing what the library promises of its dependencies.

**How it showed.** `kit` passed a Llama, and the turn was `UNUSABLE`: "two nodes with same node name". 11 of 15 architectures failed so on 1.20.1.

**Cause.** A kit's nodes have no names. Those runtimes name a fused `Split` after a node that it replaces, so two fusions collide. Tests ran only on the newest runtime.

**Fix.** The library switches that fusion off. Naming the nodes would work too, but the library of 0.5.0 refuses a named node, so every new kit would have shut out every old app.

**Test.** `make test-oldest-runtime`, which CI runs, trains ten architectures and two kinds of adapter on 1.20.0.

**Cost.** Not measured. An app of 0.5.0 still needs 1.22.
