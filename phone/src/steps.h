// Takes one step of a plan, forward or backward.
#pragma once
#include "batch.h"
#include "gradient.h"
#include "graphs.h"

namespace layerfold {

/// What a backward pass has found so far.
struct Gradients {
    const std::vector<bool>& wanted;  ///< By layer.
    std::vector<Floats> slots;        ///< None stands for zeros.
    std::map<size_t, Gradient> layers;

    bool wants(const Tensor* tensor) const { return tensor && tensor->layer && wanted[*tensor->layer]; }
    void add(const Linear&, const Rows& input, const Rows& output_gradient);
};

class Steps {
  public:
    Steps(const Plan& plan, const Graphs& graphs, const Weights& weights)
        : plan_(plan), graphs_(graphs), weights_(weights) {}

    /// The batches share each read of a matrix.
    void forward(const Step&, const std::vector<Batch*>&) const;
    /// The slots that `backward` reads, if those layers are wanted.
    std::vector<size_t> read_backward(const Step&, const std::vector<bool>& wanted) const;
    /// Without `goes_on`, no earlier step will be taken.
    void backward(const Step&, Batch&, Gradients&, bool goes_on) const;

  private:
    void look_up(const Step&, Batch&) const;
    void multiply(const Step&, const std::vector<Batch*>&) const;
    void multiply_backward(const Step&, const Batch&, Gradients&, bool goes_on) const;
    std::vector<Floats> run(const Session&, const Step&, Batch&, const Gradients*) const;
    Floats read(const Tensor&) const;

    const Plan& plan_;
    const Graphs& graphs_;
    const Weights& weights_;
};

}  // namespace layerfold
