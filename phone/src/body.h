// Writes an update as docs/protocol.md defines it, a piece at a time.
#pragma once
#include "weights.h"

namespace layerfold {

using Metadata = std::map<std::string, std::string>;
/// The layers to send, each with what its delta is multiplied by.
using Scales = std::map<size_t, double>;

void write_body(File&, const Model&, const Weights&, const Scales&, Wire, const Metadata&);

}  // namespace layerfold
