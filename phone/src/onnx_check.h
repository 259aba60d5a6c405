#pragma once
#include <string_view>

namespace layerfold {

/// Refuses an ONNX model that could read a file, loop, or run an operator that kits do not use. It lets
/// through only the fields that `layerfold kit` writes.
void check_onnx(std::string_view model);

}  // namespace layerfold
