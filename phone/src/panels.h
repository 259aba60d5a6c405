// Activations as `multiply` takes them: turned round, with 32 tokens side by side.
#pragma once
#include <vector>

#include "floats.h"
#include "multiply.h"

namespace layerfold {

/// Some rows of `width` values, end to end.
struct Rows {
    Floats values;
    size_t count, width;

    float* row(size_t index) const { return values.data() + index * width; }
};

/// Each panel is [features, PANEL]. Tokens past the last are zeros.
class Panels {
  public:
    /// All zeros.
    Panels(size_t tokens, size_t features);
    explicit Panels(const Rows&);

    size_t count() const { return pieces_of(tokens_, PANEL); }
    size_t features() const { return features_; }
    float* panel(size_t index, size_t feature = 0) const {
        return &values_[(index * round_up(features_, TILE_ROWS) + feature) * PANEL];
    }
    /// Turns `count` features back into rows that are `width` apart.
    void to_rows(float* out, size_t width, size_t count) const;

  private:
    size_t tokens_, features_;
    Floats values_;
};

}  // namespace layerfold
