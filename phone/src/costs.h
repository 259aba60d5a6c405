// Turns a device's battery and memory into the layers that it can train. Its twin, for PyTorch, is
// layerfold/client/training_budget.py. Nothing here depends on the text: every batch counts as full.
#pragma once
#include "plan.h"

namespace layerfold {

/// What a turn costs on one model, by one recipe. Only products with matrices count as work.
struct Costs {
    struct Layer {
        double flops = 0;         ///< Of its weights' gradient, for one batch.
        double back_flops = 0;    ///< Of the way back from the head's input to this layer.
        uint64_t input_bytes = 0; ///< Of what passes between the blocks on that way, which is always kept.
        uint64_t all_bytes = 0;   ///< Of all that is computed on that way, which need not be kept.
        uint64_t delta_bytes = 0; ///< It is 0 if the loss does not use the layer.
    };
    /// At most `budget` layers, none of them below `reach`.
    struct Fit {
        uint32_t budget, reach;
        uint64_t spare_memory_bytes;
    };

    uint64_t steps = 0;
    uint64_t reserved_bytes = 0;  ///< For masking a whole layer.
    double forward_flops = 0, head_flops = 0;
    std::vector<Layer> layers;

    Costs() = default;
    Costs(const Plan&, const Model&, const Invitation&, uint64_t reserved_bytes);

    /// The deepest reach that the task's device affords, and then the most layers. Depth comes first, because a
    /// layer that only some phones can reach drifts toward their text. Throws LF_TOO_COSTLY if nothing fits.
    Fit plan(const lf_task&) const;
    /// For layers that a private round has named. Throws LF_TOO_COSTLY if they do not fit.
    Fit require_affordable(const lf_task&, const std::vector<size_t>& named) const;

  private:
    Layer way_back(uint32_t reach) const;
    uint64_t usual_delta_bytes() const;
    uint64_t needed_bytes(uint32_t reach) const;
    Fit fit_of(const lf_task&, uint32_t budget, uint32_t reach) const;
    double joules(const lf_task&, const Fit&) const;
    bool affords(const lf_task&, const Fit&) const;
    [[noreturn]] void refuse(const lf_task&, const Fit&, const std::string& what) const;
};

/// Whether the app has told of its battery or its memory.
inline bool has_device(const lf_task& task) { return task.flops_per_joule || task.memory_bytes; }

}  // namespace layerfold
