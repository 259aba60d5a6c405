// The one loop that does nearly all of a turn's arithmetic.
#pragma once
#include <cstddef>

namespace layerfold {

/// The columns of `b` and `c` in a product.
constexpr size_t PANEL = 32;
/// The rows of `a` and `c` must be readable up to a multiple of this.
constexpr size_t TILE_ROWS = 8;

/// A matrix whose values are read one at a time, so that it may lie either way round.
struct Strided {
    const float* data;
    size_t row_step, depth_step;
};

/// c[rows, PANEL] = a[rows, depth] b[depth, PANEL], or with `adds`, c grows by that. `b` has no gaps.
void multiply(float* c, size_t c_row_step, Strided a, const float* b, size_t rows, size_t depth, bool adds);

}  // namespace layerfold
