// What training needs of an invitation and of a manifest. docs/protocol.md defines them.
#pragma once
#include <optional>

#include "json.h"

namespace layerfold {

constexpr size_t MOST_LAYERS = 1024;

enum class Wire { float32, bfloat16, int4, factored };

/// In place of a precision, for a release's runnable model.
inline const std::string RUNNABLE = "runnable";

bool is_precision(const std::string& name);

/// These two are read inside `read_json`, and their names are then safe as paths.
struct FileRef {
    std::string name;
    uint64_t size_bytes;

    static FileRef of(const Json&);
};

struct VersionRef {
    uint64_t version;
    std::string manifest, signature, model;

    static VersionRef of(const Json&);
};

struct Recipe {
    std::string precision = "float32";
    double rate = 3e-5;
    size_t steps = 4, window = 128;
    Wire wire = Wire::float32;

    static Recipe of(const Json&);
};

struct Invitation : Recipe {
    std::string manifest, compared_precision = "float32";
    size_t max_layers = 0;
    std::vector<double> prices, usual_norms;
    std::vector<size_t> private_layers;
    std::vector<VersionRef> compared;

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
        FileRef file;
        std::vector<Spec> tensors;
    };
    uint64_t version;
    std::string model;
    std::string precision;  ///< Of its bundle.
    std::map<std::string, FileRef> assets;
    std::vector<Part> layers;
    std::optional<Part> frozen;
    std::optional<FileRef> runnable;

    Manifest(const std::string& text, const std::string& precision);
    /// With no files but a release's runnable model, if it has one.
    Manifest with_only(const std::optional<FileRef>& runnable) const;
    /// Each with its name in `lf_file`.
    std::vector<std::pair<std::string, FileRef>> files() const;
};

}  // namespace layerfold
