// Writes a masked update. Its twins are body.py, arithmetic.py and envelope.py in layerfold/masks/, whose C
// it shares.
#pragma once
#include "body.h"
#include "protocol/terms.h"

namespace layerfold {

struct Sender {
    const Masking& masking;
    uint32_t device_class;
    const std::vector<VersionRef>& compared;
    /// A layer's file of scales, or nothing if it has none.
    std::function<std::string(size_t layer)> scales_of;
};

/// For each tensor, `gains` has its rows' and then its columns', as bfloat16. None means ones.
void apply_gains(float* values, const std::vector<const Tensor*>&, float shrink, const std::string& gains);

void write_masked_body(File&, const Model&, const Weights&, const Scales&, const Metadata&, const Terms&,
                       const Sender&);

}  // namespace layerfold
