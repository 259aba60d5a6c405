#include "multiply.h"

#include <cstring>

namespace layerfold {
namespace {

/// Keeps ROWS x VECTORS sums in registers.
template <size_t LANES, size_t ROWS, size_t VECTORS>
[[gnu::always_inline]] inline void in_tiles(float* c, size_t c_row_step, Strided a, const float* b,
                                            size_t rows, size_t depth, bool adds) {
    static_assert(TILE_ROWS % ROWS == 0 && PANEL % (LANES * VECTORS) == 0);
    typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
    for (size_t row = 0; row < rows; row += ROWS) {
        for (size_t column = 0; column < PANEL; column += LANES * VECTORS) {
            Vector sums[ROWS][VECTORS] = {};
            const float* left = a.data + row * a.row_step;
            for (size_t k = 0; k < depth; k++, left += a.depth_step) {
                const Vector* right = reinterpret_cast<const Vector*>(b + k * PANEL + column);
#pragma GCC unroll 8
                for (size_t i = 0; i < ROWS; i++)
#pragma GCC unroll 4
                    for (size_t j = 0; j < VECTORS; j++) sums[i][j] += left[i * a.row_step] * right[j];
            }
#pragma GCC unroll 8
            for (size_t i = 0; i < ROWS; i++) {
                Vector* out = reinterpret_cast<Vector*>(c + (row + i) * c_row_step + column);
#pragma GCC unroll 4
                for (size_t j = 0; j < VECTORS; j++) out[j] = adds ? out[j] + sums[i][j] : sums[i][j];
            }
        }
    }
}

#ifdef __x86_64__
template <class... Arguments>
[[gnu::target("avx512f")]] void with_avx512(Arguments... arguments) {
    in_tiles<16, 8, 2>(arguments...);
}

template <class... Arguments>
[[gnu::target("avx2,fma")]] void with_avx2(Arguments... arguments) {
    in_tiles<8, 4, 2>(arguments...);
}
#endif

}  // namespace

void multiply(float* c, size_t c_row_step, Strided a, const float* b, size_t rows, size_t depth, bool adds) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512f")) return with_avx512(c, c_row_step, a, b, rows, depth, adds);
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        return with_avx2(c, c_row_step, a, b, rows, depth, adds);
#endif
#ifdef __aarch64__
    in_tiles<4, 4, 4>(c, c_row_step, a, b, rows, depth, adds);
#else
    in_tiles<4, 4, 2>(c, c_row_step, a, b, rows, depth, adds);
#endif
}

}  // namespace layerfold
