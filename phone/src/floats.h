// Buffers of float32 values, and what the loops over them share.
#pragma once
#include <algorithm>
#include <cstddef>
#include <memory>

#include "_vector.h"

namespace layerfold {

constexpr size_t pieces_of(size_t size, size_t piece) { return (size + piece - 1) / piece; }
constexpr size_t round_up(size_t size, size_t piece) { return pieces_of(size, piece) * piece; }

/// Aligned, and not cleared. Copies share their values.
class Floats {
  public:
    Floats() = default;
    explicit Floats(size_t size);
    static Floats zeros(size_t size) {
        Floats made(size);
        std::fill_n(made.data(), size, 0.0f);
        return made;
    }

    explicit operator bool() const { return bool(data_); }
    float* data() const { return data_.get(); }
    size_t size() const { return size_; }
    float& operator[](size_t index) const { return data()[index]; }

  private:
    std::shared_ptr<float> data_;
    size_t size_ = 0;
};

void add(float* to, const float* values, size_t count);
/// Adds `values` to `total`, or makes them the total if there is none.
void accumulate(Floats& total, Floats values);
double dot(const float* one, const float* other, size_t count);

/// For finite values, with ties to even.
INLINE uint16_t to_bfloat16(float value) {
    uint32_t bits = bits_of(value);
    return (bits + 0x7fff + (bits >> 16 & 1)) >> 16;
}

/// Good to 3e-7 for x under 88, in a form that compilers vectorise. Below -60 it is 0, so that no product
/// with it is subnormal, which is slow.
INLINE float exponential(float x) {
    constexpr float ROUNDER = 0x1.8p23f;
    float shifted = x * 1.44269504f + ROUNDER, whole = shifted - ROUNDER;
    float r = x - whole * 0.693359375f + whole * 2.12194440e-4f;
    float series =
        1 + r * (1 + r * (0.5f + r * (1 / 6.f + r * (1 / 24.f + r * (1 / 120.f + r * (1 / 720.f))))));
    float value = series * float_of((uint32_t(bits_of(shifted)) + 127) << 23);
    return x < -60 ? 0 : value;
}

/// Turns a square of 4 x 4 words of 4 bytes round. Steps are in words, and nothing needs alignment.
INLINE void transpose4(void* to, size_t to_step, const void* from, size_t from_step) {
    typedef uint32_t Four __attribute__((vector_size(16)));
    Four in[4];
    for (size_t i = 0; i < 4; i++) memcpy(&in[i], static_cast<const char*>(from) + 4 * i * from_step, 16);
    Four a = __builtin_shufflevector(in[0], in[1], 0, 4, 1, 5),
         b = __builtin_shufflevector(in[0], in[1], 2, 6, 3, 7);
    Four c = __builtin_shufflevector(in[2], in[3], 0, 4, 1, 5),
         d = __builtin_shufflevector(in[2], in[3], 2, 6, 3, 7);
    Four out[4] = {__builtin_shufflevector(a, c, 0, 1, 4, 5), __builtin_shufflevector(a, c, 2, 3, 6, 7),
                   __builtin_shufflevector(b, d, 0, 1, 4, 5), __builtin_shufflevector(b, d, 2, 3, 6, 7)};
    for (size_t i = 0; i < 4; i++) memcpy(static_cast<char*>(to) + 4 * i * to_step, &out[i], 16);
}

/// to[column, row] = from[row, column]
void transpose(float* to, size_t to_step, const float* from, size_t from_step, size_t rows, size_t columns);

}  // namespace layerfold
