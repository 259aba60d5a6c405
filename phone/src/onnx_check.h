#pragma once
#include <map>
#include <string>
#include <string_view>

namespace layerfold {

using OnnxNotes = std::map<std::string, std::string>;

/// Refuses an ONNX model that could read a file, loop, or run an operator that kits do not use. It lets
/// through only the fields that Layerfold writes. It gives the model's metadata.
OnnxNotes check_onnx(std::string_view model);

}  // namespace layerfold
