#include "floats.h"

#include <numeric>

namespace layerfold {

/// Aligned by hand. An allocator that is asked to align cannot use a freed buffer for the next one of its
/// size.
Floats::Floats(size_t size) : size_(size) {
    constexpr size_t LINE_VALUES = 16;
    std::shared_ptr<float[]> whole(new float[size + LINE_VALUES]);
    data_ = {whole, whole.get() + -(reinterpret_cast<uintptr_t>(whole.get()) / 4) % LINE_VALUES};
}

VECTORISED void add(float* to, const float* values, size_t count) {
    for (size_t i = 0; i < count; i++) to[i] += values[i];
}

void accumulate(Floats& total, Floats values) {
    if (total)
        add(total.data(), values.data(), total.size());
    else
        total = std::move(values);
}

VECTORISED double dot(const float* one, const float* other, size_t count) {
    constexpr size_t LANES = 16;
    double sums[LANES] = {};
    size_t i = 0;
    for (; i + LANES <= count; i += LANES)
        for (size_t lane = 0; lane < LANES; lane++) sums[lane] += double(one[i + lane]) * other[i + lane];
    for (; i < count; i++) sums[0] += double(one[i]) * other[i];
    return std::accumulate(sums, sums + LANES, 0.0);
}

VECTORISED void transpose(float* to, size_t to_step, const float* from, size_t from_step, size_t rows,
                          size_t columns) {
    constexpr size_t LINE = 16;  // Whole cache lines are read and written together.
    for (size_t row = 0; row < rows; row += LINE) {
        for (size_t column = 0; column < columns; column += LINE) {
            float* out = to + column * to_step + row;
            const float* in = from + row * from_step + column;
            if (row + LINE <= rows && column + LINE <= columns) {
                // Rows that are far apart may evict each other, so each of those is finished before the next.
                for (size_t outer = 0; outer < LINE; outer += 4) {
                    for (size_t inner = 0; inner < LINE; inner += 4) {
                        size_t i = to_step > from_step ? inner : outer,
                               j = to_step > from_step ? outer : inner;
                        transpose4(out + j * to_step + i, to_step, in + i * from_step + j, from_step);
                    }
                }
                continue;
            }
            for (size_t i = 0; i < std::min(LINE, rows - row); i++)
                for (size_t j = 0; j < std::min(LINE, columns - column); j++)
                    out[j * to_step + i] = in[i * from_step + j];
        }
    }
}

}  // namespace layerfold
