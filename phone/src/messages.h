// What training needs of an invitation and of a manifest. docs/protocol.md defines them.
#pragma once
#include <optional>

#include "json.h"

namespace layerfold {

constexpr size_t MOST_LAYERS = 1024;

enum class Wire { float32, bfloat16, int4, factored };

struct Invitation {
    std::string manifest, precision = "float32";
    double rate = 3e-5;
    size_t steps = 4, window = 128, max_layers = 0;
    Wire wire = Wire::float32;
    std::vector<double> prices, usual_norms;
    std::vector<size_t> private_layers;
    std::vector<uint64_t> compared_versions;

    explicit Invitation(const std::string& text);
    bool is_private() const { return !private_layers.empty(); }
};

struct Manifest {
    struct Spec {
        std::string name;
        Shape shape;
    };
    /// A file, and the tensors that it holds.
    struct Part {
        std::string file;
        std::vector<Spec> tensors;
    };
    std::vector<Part> layers;
    std::optional<Part> frozen;

    Manifest(const std::string& text, const std::string& precision);
};

}  // namespace layerfold
