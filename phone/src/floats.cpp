#include "floats.h"

#include <numeric>

namespace layerfold {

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
                for (size_t i = 0; i < LINE; i += 4)
                    for (size_t j = 0; j < LINE; j += 4)
                        transpose4(out + j * to_step + i, to_step, in + i * from_step + j, from_step);
                continue;
            }
            for (size_t i = 0; i < std::min(LINE, rows - row); i++)
                for (size_t j = 0; j < std::min(LINE, columns - column); j++)
                    out[j * to_step + i] = in[i * from_step + j];
        }
    }
}

}  // namespace layerfold
