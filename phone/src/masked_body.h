// Writes a masked update. Its twins are body.py, arithmetic.py and envelope.py in layerfold/masks/, whose C
// it shares.
#pragma once
#include "body.h"
#include "protocol/terms.h"

namespace layerfold {

struct Sender {
    const Masking& masking;
    const std::vector<VersionRef>& compared;
};

/// Importance's corrections are not applied, since by prices the operator could then scale one phone.
void write_masked_body(File&, const Model&, const Weights&, const Scales&, const Metadata&, const Terms&,
                       const Sender&);

}  // namespace layerfold
