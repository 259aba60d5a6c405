// The weights as training has left them: the downloaded ones, plus a delta for each layer that has moved.
#pragma once
#include "model.h"

namespace layerfold {

/// A delta is kept in groups of 64 values, with 16 bits a value. That halves the memory or the disk's
/// traffic, and is 4,000 times finer than an upload. Every `start` here must begin a group if the tensor is
/// trained.
class Weights {
  public:
    /// Layers that do not fit in `memory_bytes` go to scratch files beside `path`.
    Weights(const Model& model, size_t memory_bytes, std::string path, const Cancellation& cancellation)
        : model_(model), room_bytes_(memory_bytes), path_(std::move(path)), cancellation_(cancellation) {}

    static size_t delta_bytes(const std::vector<const Tensor*>& layer);

    void read(const Tensor&, float* out, size_t start, size_t count) const;
    /// Zeros if the tensor has not moved.
    void read_delta(const Tensor&, float* out, size_t start, size_t count) const;
    /// Adds `factor` times `change` to the delta. The pieces of a tensor's first change must come in order.
    void move(const Tensor&, const float* change, float factor, size_t start, size_t count);
    /// Forgets the layer's delta.
    void reset(size_t layer);

  private:
    struct Place {
        size_t first_group, written_groups = 0;
    };
    struct Delta {
        std::map<const Tensor*, Place> places;
        std::unique_ptr<char[]> memory;
        std::shared_ptr<File> file;
    };

    Delta& delta_of(size_t layer);
    void add_delta(const Tensor&, float* out, size_t start, size_t count) const;

    const Model& model_;
    size_t room_bytes_;
    std::string path_;
    const Cancellation& cancellation_;
    std::map<size_t, Delta> deltas_;
};

}  // namespace layerfold
