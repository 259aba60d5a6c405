// Tensors in safetensors files, which are read a piece at a time.
#pragma once
#include <map>

#include "file.h"
#include "json.h"

namespace layerfold {

constexpr size_t INT8_VALUES = 32, INT8_BYTES = 2 + INT8_VALUES;

struct Stored {
    /// `bytes` is a 6-bit tensor in a layer's file, and a graph or the plan in a kit.
    enum class Type { float64, float32, float16, bfloat16, bytes, int8, other };

    std::shared_ptr<File> file;
    Type type;
    Shape shape;
    uint64_t offset, size_bytes;

    /// Values from number `start`, which for a packed tensor must begin a group.
    void read(float* out, size_t start, size_t count) const;
    std::string bytes() const { return file->read(size_bytes, offset); }
};

/// Every tensor of a known type lies inside the file, and has the bytes that its shape asks for.
std::map<std::string, Stored> tensors_in(const std::shared_ptr<File>& file);

}  // namespace layerfold
