// Runs a whole plan, and decides which activations are kept and which are computed again.
#pragma once
#include "head.h"
#include "steps.h"

namespace layerfold {

class Passes {
  public:
    /// Is given a layer's gradient once it is whole. No later step of the pass reads that layer.
    using Take = std::function<void(size_t layer, const Gradient&)>;

    Passes(const Plan&, const Graphs&, const Weights&);

    /// One for each target of each batch, in order.
    std::vector<Prediction> predict(const std::vector<Batch*>&, const std::vector<uint8_t>& kinds) const;
    /// Finds the gradients of the `wanted` layers, from the top down. `take` may unmark layers. Activations
    /// inside blocks are kept up to `memory_bytes`.
    void differentiate(Batch&, const std::vector<bool>& wanted, size_t memory_bytes, const Take& take) const;

  private:
    std::optional<size_t> lowest_step(const std::vector<bool>& wanted) const;
    std::vector<bool> worth_keeping(const std::vector<bool>& wanted, size_t memory_bytes) const;
    Rows forward_to_head(const std::vector<Batch*>&, const std::vector<bool>& kept) const;
    void start_backward(Batch&, const Rows& inputs, Gradients&) const;
    void restore(size_t last, size_t lowest, Batch&, const std::vector<bool>& wanted) const;

    const Plan& plan_;
    const Weights& weights_;
    Steps steps_;
    std::vector<size_t> writers_, last_readers_;  ///< By slot, the steps' numbers.
};

}  // namespace layerfold
