// One layer's gradient. A matrix's stays as the two thin factors whose product it is, and is never in memory.
#pragma once
#include "panels.h"
#include "plan.h"
#include "weights.h"

namespace layerfold {

class Gradient {
  public:
    void add(const Tensor&, Floats values);
    void add_matrix(const Linear&, const Rows& input, const Rows& output_gradient);
    void add_bias(const Tensor&, const Rows& output_gradient);

    double norm() const;
    void descend(Weights&, float rate) const;

  private:
    /// The gradient is the sum over tokens of the outer product of their two rows.
    struct Factors {
        const Tensor* matrix;
        Rows by_row, by_column;
    };
    std::vector<Factors> factored_;
    std::map<std::string, std::pair<const Tensor*, Floats>> whole_;
};

}  // namespace layerfold
