// A kit's plan, checked against a model. README.md defines it. Once it is read, no step can overrun a buffer.
#pragma once
#include "model.h"

namespace layerfold {

/// A slot, a tensor, or with neither, the tokens.
struct Source {
    std::optional<size_t> slot;
    const Tensor* tensor = nullptr;
};

/// A matrix that is stored as [outputs, inputs], unless it is `transposed`.
struct Linear {
    const Tensor *matrix = nullptr, *bias = nullptr;
    bool transposed = false;

    size_t inputs() const { return matrix->shape[!transposed]; }
    size_t outputs() const { return matrix->shape[transposed]; }
};

struct Step {
    enum class Kind { lookup, product, graph };
    Kind kind;
    size_t block;
    std::vector<Source> inputs;  ///< All that it reads. A product's slot comes first.
    std::vector<size_t> outputs;
    Linear linear;     ///< Of a product.
    size_t graph = 0;  ///< Of a graph.
};

struct Head {
    Linear linear;
    size_t input;
    float scale, cap;  ///< The cap is 0 if there is none.
};

struct Plan {
    size_t sequences, window;
    std::vector<size_t> slots;  ///< Their sizes.
    std::vector<Step> steps;
    Head head;
    /// For each layer that has a use, the first step that reads it. The head counts as the step after the
    /// last.
    std::vector<std::optional<size_t>> first_uses;
    /// Tensors of layers that are not weights to the model.
    std::vector<const Tensor*> constants;
    /// Tokens are below this.
    size_t words;

    Plan(const std::string& text, const Model&);
    size_t places() const { return sequences * window; }
};

}  // namespace layerfold
