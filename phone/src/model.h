// A downloaded version: which file holds each tensor, and which layer it belongs to.
#pragma once
#include "folder.h"
#include "messages.h"
#include "stored.h"

namespace layerfold {

struct Tensor {
    std::string name;
    Shape shape;
    Stored stored;
    std::optional<size_t> layer;  ///< None if it is frozen.

    size_t size() const { return count_of(shape); }
};

class Model {
  public:
    /// Checks every file's hash. `kit` holds the base, if the model is an adapter.
    Model(Folder&, const Manifest&, const std::map<std::string, Stored>& kit);
    Model(const Model&) = delete;

    /// Null if there is none that holds real numbers.
    const Tensor* find(const std::string& name) const;
    const std::vector<std::vector<const Tensor*>>& layers() const { return layers_; }

  private:
    void add(const Manifest::Part&, const std::shared_ptr<File>&, std::optional<size_t> layer);

    std::map<std::string, Tensor> tensors_;
    std::vector<std::vector<const Tensor*>> layers_;
};

}  // namespace layerfold
