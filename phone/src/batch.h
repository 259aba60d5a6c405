// One batch on its way through a plan.
#pragma once
#include "panels.h"
#include "plan.h"

namespace layerfold {

struct Batch {
    /// Short sequences are padded on the right, where a causal model does not look.
    Batch(const lf_batch&, const Plan&);

    /// The rows of a product's input or output that are worth computing.
    Rows rows(const Floats& values, size_t width) const;
    /// Room for all of a slot, with zeros in the rows that are not.
    Rows new_rows(size_t slot, size_t width) const;
    /// Where the token that `targets[index]` follows is, among all the places.
    size_t place(size_t index) const { return index / length * plan.window + index % length; }

    const Plan& plan;
    size_t length;  ///< How many tokens of each sequence are read.
    std::vector<int64_t> tokens;
    std::vector<int32_t> targets;
    std::vector<uint8_t> word_lengths;  ///< For each target, if they were given.
    std::vector<Floats> values;         ///< By slot.
};

}  // namespace layerfold
