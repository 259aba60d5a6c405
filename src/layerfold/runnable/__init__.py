"""The runnable model that a release can carry: one ONNX file in 8 bits, with its tokenizer."""
