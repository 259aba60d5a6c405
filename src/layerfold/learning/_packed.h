/* The norm and the fold of whole 4-bit groups on x86, as they lie in the upload. They give the same bits as
 * the plain loops in _kernel.c, which compilers leave ten times slower (journal/packed-codes.md). */
#include <immintrin.h>

#define AVX512 __attribute__((target("avx512f")))
#define AVX2 __attribute__((target("avx2,fma")))
#define EACH(i, count) _Pragma("GCC unroll 16") for (int i = 0; i < (count); i++)
#define SQUARED_LEVELS _mm_setr_epi8(64, 49, 36, 25, 16, 9, 4, 1, 0, 1, 4, 9, 16, 25, 36, 49)

/* Up to 32 streams are read in turn, which is more than processors follow by themselves. */
enum { AHEAD_BYTES = 1024 };

/* Its low half is the scale. */
INLINE int32_t first_word(const uint8_t *group) {
    int32_t word;
    memcpy(&word, group, 4);
    return word;
}

INLINE int32_t larger_scale(int32_t largest, const uint8_t *group) {
    int32_t bits = bits_of(read_bfloat16(group)) & MAGNITUDE;
    return bits > largest ? bits : largest;
}

/* A code's square times its scale's is exact in float64, so fusing the addition changes nothing. */
AVX512 static float measure_512(const uint8_t *group, Py_ssize_t groups, double *squares) {
    const __m512d below = _mm512_setr_pd(64, 49, 36, 25, 16, 9, 4, 1);
    const __m512d above = _mm512_setr_pd(0, 1, 4, 9, 16, 25, 36, 49);
    __m512d lanes[4] = {0};
    int32_t largest = 0;
    for (; groups--; group += INT4_BYTES) {
        __builtin_prefetch(group + 4 * AHEAD_BYTES);
        largest = larger_scale(largest, group);
        __m512d scale = _mm512_cvtps_pd((__m256)_mm256_slli_epi32(_mm256_set1_epi32(first_word(group)), 16));
        scale *= scale;
        EACH(i, 2) {
            __m512i low = _mm512_cvtepu8_epi64(_mm_loadl_epi64((const __m128i *)(group + 2 + 8 * i)));
            __m512i high = _mm512_srli_epi64(low, 4);
            lanes[i] = _mm512_fmadd_pd(_mm512_permutex2var_pd(below, low, above), scale, lanes[i]);
            lanes[2 + i] = _mm512_fmadd_pd(_mm512_permutex2var_pd(below, high, above), scale, lanes[2 + i]);
        }
    }
    EACH(i, 4) _mm512_storeu_pd(squares + 8 * i, lanes[i]);
    return float_of(largest);
}

AVX2 static float measure_256(const uint8_t *group, Py_ssize_t groups, double *squares) {
    const __m128i table = SQUARED_LEVELS;
    __m256d lanes[8] = {0};
    int32_t largest = 0;
    for (; groups--; group += INT4_BYTES) {
        __builtin_prefetch(group + 4 * AHEAD_BYTES);
        largest = larger_scale(largest, group);
        __m256d scale = _mm256_cvtps_pd((__m128)_mm_slli_epi32(_mm_set1_epi32(first_word(group)), 16));
        scale *= scale;
        __m128i bytes = _mm_loadu_si128((const __m128i *)(group + 2));
        EACH(half, 2) {
            __m128i codes = _mm_shuffle_epi8(table, _mm_srli_epi16(bytes, 4 * half) & _mm_set1_epi8(15));
            EACH(i, 4) {
                __m256d four = _mm256_cvtepi32_pd(_mm_cvtepu8_epi32(codes));
                lanes[4 * half + i] = _mm256_fmadd_pd(four, scale, lanes[4 * half + i]);
                codes = _mm_srli_si128(codes, 4);
            }
        }
    }
    EACH(i, 8) _mm256_storeu_pd(squares + 4 * i, lanes[i]);
    return float_of(largest);
}

/* Each group's squared codes are added as bytes, and scaled once. Four groups go in a pass, as 0, 2, 1 and 3. */
AVX2 static Py_ssize_t total_256(const uint8_t *data, Py_ssize_t groups, Squares *found) {
    const __m256i table = _mm256_broadcastsi128_si256(SQUARED_LEVELS), nibble = _mm256_set1_epi8(15);
    const __m256d whole = _mm256_set1_pd(0x1p52);
    __m256d totals = {0};
    __m256i largest = {0}, least = _mm256_set1_epi32(-1);
    for (const uint8_t *group = data; group < data + groups / 4 * 4 * INT4_BYTES; group += 4 * INT4_BYTES) {
        __m256i heads[2], halves[2];
        EACH(i, 2) {
            const uint8_t *pair = group + 2 * i * INT4_BYTES;
            __builtin_prefetch(pair + 4 * AHEAD_BYTES);
            __m256i bytes = _mm256_loadu2_m128i((const __m128i *)(pair + INT4_BYTES + 2), (const __m128i *)(pair + 2));
            __m256i low = _mm256_shuffle_epi8(table, bytes & nibble);
            __m256i high = _mm256_shuffle_epi8(table, _mm256_srli_epi16(bytes, 4) & nibble);
            halves[i] = _mm256_sad_epu8(_mm256_add_epi8(low, high), _mm256_setzero_si256());
            heads[i] = _mm256_loadu2_m128i((const __m128i *)(pair + INT4_BYTES), (const __m128i *)pair);
        }
        __m256i codes = _mm256_unpacklo_epi64(halves[0], halves[1]) + _mm256_unpackhi_epi64(halves[0], halves[1]);
        __m256i scales = _mm256_unpacklo_epi64(heads[0], heads[1]) & 0x7fff;
        largest = _mm256_max_epu32(largest, scales);
        least = _mm256_min_epu32(least, scales - 1);
        __m256d scale = (__m256d)(scales << 45) * 0x1p896; /* from a bfloat16's bias to a float64's */
        totals = _mm256_fmadd_pd((__m256d)(codes | (__m256i)whole) - whole, scale * scale, totals);
    }
    EACH(i, 4) {
        found->total += totals[i];
        note_scale(found, largest[i]), note_scale(found, (uint32_t)least[i] + 1);
    }
    return groups / 4 * 4;
}

/* A group has only 16 possible values. They are rounded once, in one register, and the codes look them up. */
AVX512 static void fold_512(int32_t *sum, Py_ssize_t size, const Stream *streams, int count) {
    const __m512 levels = _mm512_setr_ps(-8, -7, -6, -5, -4, -3, -2, -1, 0, 1, 2, 3, 4, 5, 6, 7);
    for (Py_ssize_t start = 0; start < size; start += BLOCK) {
        __m512i sums[BLOCK / 16];
        EACH(i, BLOCK / 16) {
            __builtin_prefetch(sum + start + 16 * i + AHEAD_BYTES);
            sums[i] = _mm512_loadu_si512(sum + start + 16 * i);
        }
        for (const Stream *stream = streams; stream < streams + count; stream++) {
            const uint8_t *group = stream->data + (size_t)start / INT4_VALUES * INT4_BYTES;
            __m512i shift = _mm512_set1_epi32(stream->shift);
            EACH(i, 2) __builtin_prefetch(group + AHEAD_BYTES + 64 * i);
            EACH(i, BLOCK / INT4_VALUES) {
                __m512 scale = (__m512)_mm512_slli_epi32(_mm512_set1_epi32(first_word(group)), 16);
                __m512i table = _mm512_cvtps_epi32(levels * scale * stream->multiplier);
                table = _mm512_sllv_epi32(table, shift);
                __m512i low = _mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)(group + 2)));
                __m512i high = _mm512_srli_epi32(low, 4);
                sums[2 * i] = _mm512_add_epi32(sums[2 * i], _mm512_permutexvar_epi32(low, table));
                sums[2 * i + 1] = _mm512_add_epi32(sums[2 * i + 1], _mm512_permutexvar_epi32(high, table));
                group += INT4_BYTES;
            }
        }
        EACH(i, BLOCK / 16) _mm512_storeu_si512(sum + start + 16 * i, sums[i]);
    }
}

/* A register holds only the 8 magnitudes, and the sign, or zero, is put on afterwards. */
AVX2 static void fold_256(int32_t *sum, Py_ssize_t size, const Stream *streams, int count) {
    const __m256 levels = _mm256_setr_ps(8, 1, 2, 3, 4, 5, 6, 7);
    const __m256i eight = _mm256_set1_epi32(8), nibble = _mm256_set1_epi32(15);
    for (Py_ssize_t start = 0; start < size; start += 64) {
        __m256i sums[8];
        EACH(i, 4) __builtin_prefetch(sum + start + 16 * i + AHEAD_BYTES);
        EACH(i, 8) sums[i] = _mm256_loadu_si256((const __m256i *)(sum + start) + i);
        for (const Stream *stream = streams; stream < streams + count; stream++) {
            const uint8_t *group = stream->data + (size_t)start / INT4_VALUES * INT4_BYTES;
            __m256i shift = _mm256_set1_epi32(stream->shift);
            __builtin_prefetch(group + AHEAD_BYTES);
            EACH(i, 2) {
                __m256 scale = (__m256)_mm256_slli_epi32(_mm256_set1_epi32(first_word(group)), 16);
                __m256i table = _mm256_cvtps_epi32(levels * scale * stream->multiplier);
                table = _mm256_sllv_epi32(table, shift);
                EACH(j, 4) {
                    const __m128i *half = (const __m128i *)(group + 2 + j % 2 * 8);
                    __m256i bytes = _mm256_cvtepu8_epi32(_mm_loadl_epi64(half));
                    __m256i codes = j < 2 ? _mm256_and_si256(bytes, nibble) : _mm256_srli_epi32(bytes, 4);
                    __m256i level = _mm256_sub_epi32(codes, eight);
                    __m256i magnitude = _mm256_permutevar8x32_epi32(table, _mm256_abs_epi32(level));
                    sums[4 * i + j] = _mm256_add_epi32(sums[4 * i + j], _mm256_sign_epi32(magnitude, level));
                }
                group += INT4_BYTES;
            }
        }
        EACH(i, 8) _mm256_storeu_si256((__m256i *)(sum + start) + i, sums[i]);
    }
}

/* With factors no two values need be alike, so each is worked out in full. These give a group's 32. */
AVX512 INLINE void factored_512(__m512 values[2], const uint8_t *group, const float *factors) {
    const __m512 levels = _mm512_setr_ps(-8, -7, -6, -5, -4, -3, -2, -1, 0, 1, 2, 3, 4, 5, 6, 7);
    __m512 table = levels * (__m512)_mm512_slli_epi32(_mm512_set1_epi32(first_word(group)), 16);
    __m512i codes = _mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)(group + 2)));
    values[0] = _mm512_permutexvar_ps(codes, table) * _mm512_loadu_ps(factors);
    values[1] = _mm512_permutexvar_ps(_mm512_srli_epi32(codes, 4), table) * _mm512_loadu_ps(factors + 16);
}

AVX2 INLINE void factored_256(__m256 values[4], const uint8_t *group, const float *factors) {
    __m256 scale = (__m256)_mm256_slli_epi32(_mm256_set1_epi32(first_word(group)), 16);
    EACH(j, 4) {
        __m256i bytes = _mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i *)(group + 2 + j % 2 * 8)));
        __m256i codes = j < 2 ? _mm256_and_si256(bytes, _mm256_set1_epi32(15)) : _mm256_srli_epi32(bytes, 4);
        __m256 levels = _mm256_cvtepi32_ps(_mm256_sub_epi32(codes, _mm256_set1_epi32(8)));
        values[j] = levels * scale * _mm256_loadu_ps(factors + 8 * j);
    }
}

AVX512 static float measure_factored_512(const uint8_t *group, Py_ssize_t groups, Factors factors, double *squares) {
    __m512d lanes[4] = {0};
    __m512i largest = {0};
    for (Py_ssize_t column = 0, step = INT4_VALUES % factors.columns; groups--; group += INT4_BYTES) {
        __builtin_prefetch(group + 4 * AHEAD_BYTES);
        __m512 values[2];
        factored_512(values, group, factors.values + column);
        column = column_after(factors, column, step);
        EACH(i, 2) {
            largest = _mm512_max_epi32(largest, (__m512i)_mm512_abs_ps(values[i]));
            __m512d low = _mm512_cvtps_pd(_mm512_castps512_ps256(values[i]));
            __m512d high = _mm512_cvtps_pd((__m256)_mm512_extractf64x4_pd((__m512d)values[i], 1));
            lanes[2 * i] = _mm512_fmadd_pd(low, low, lanes[2 * i]);
            lanes[2 * i + 1] = _mm512_fmadd_pd(high, high, lanes[2 * i + 1]);
        }
    }
    EACH(i, 4) _mm512_storeu_pd(squares + 8 * i, lanes[i]);
    return float_of(_mm512_reduce_max_epi32(largest));
}

AVX2 static float measure_factored_256(const uint8_t *group, Py_ssize_t groups, Factors factors, double *squares) {
    __m256d lanes[8] = {0};
    __m256i largest = {0};
    for (Py_ssize_t column = 0, step = INT4_VALUES % factors.columns; groups--; group += INT4_BYTES) {
        __builtin_prefetch(group + 4 * AHEAD_BYTES);
        __m256 values[4];
        factored_256(values, group, factors.values + column);
        column = column_after(factors, column, step);
        EACH(i, 4) {
            largest = _mm256_max_epi32(largest, _mm256_and_si256((__m256i)values[i], _mm256_set1_epi32(MAGNITUDE)));
            __m256d low = _mm256_cvtps_pd(_mm256_castps256_ps128(values[i]));
            __m256d high = _mm256_cvtps_pd(_mm256_extractf128_ps(values[i], 1));
            lanes[2 * i] = _mm256_fmadd_pd(low, low, lanes[2 * i]);
            lanes[2 * i + 1] = _mm256_fmadd_pd(high, high, lanes[2 * i + 1]);
        }
    }
    EACH(i, 8) _mm256_storeu_pd(squares + 4 * i, lanes[i]);
    int32_t highest = 0;
    EACH(i, 8) highest = Py_MAX(highest, ((__v8si)largest)[i]);
    return float_of(highest);
}

AVX512 static void fold_factored_512(int32_t *sum, Py_ssize_t size, const Stream *streams, int count) {
    Py_ssize_t columns[MAX_UPDATES], steps[MAX_UPDATES];
    for (int k = 0; k < count; k++) columns[k] = streams[k].factors.first, steps[k] = BLOCK % streams[k].factors.columns;
    for (Py_ssize_t start = 0; start < size; start += BLOCK) {
        __m512i sums[BLOCK / 16];
        EACH(i, BLOCK / 16) {
            __builtin_prefetch(sum + start + 16 * i + AHEAD_BYTES);
            sums[i] = _mm512_loadu_si512(sum + start + 16 * i);
        }
        for (int k = 0; k < count; k++) {
            const uint8_t *group = streams[k].data + (size_t)start / INT4_VALUES * INT4_BYTES;
            __m512i shift = _mm512_set1_epi32(streams[k].shift);
            EACH(i, 2) __builtin_prefetch(group + AHEAD_BYTES + 64 * i);
            EACH(i, BLOCK / INT4_VALUES) {
                __m512 values[2];
                factored_512(values, group + i * INT4_BYTES, streams[k].factors.values + columns[k] + i * INT4_VALUES);
                EACH(j, 2) {
                    __m512i whole = _mm512_cvtps_epi32(values[j] * streams[k].multiplier);
                    sums[2 * i + j] = _mm512_add_epi32(sums[2 * i + j], _mm512_sllv_epi32(whole, shift));
                }
            }
            columns[k] = column_after(streams[k].factors, columns[k], steps[k]);
        }
        EACH(i, BLOCK / 16) _mm512_storeu_si512(sum + start + 16 * i, sums[i]);
    }
}

AVX2 static void fold_factored_256(int32_t *sum, Py_ssize_t size, const Stream *streams, int count) {
    Py_ssize_t columns[MAX_UPDATES], steps[MAX_UPDATES];
    for (int k = 0; k < count; k++) columns[k] = streams[k].factors.first, steps[k] = 64 % streams[k].factors.columns;
    for (Py_ssize_t start = 0; start < size; start += 64) {
        __m256i sums[8];
        EACH(i, 4) __builtin_prefetch(sum + start + 16 * i + AHEAD_BYTES);
        EACH(i, 8) sums[i] = _mm256_loadu_si256((const __m256i *)(sum + start) + i);
        for (int k = 0; k < count; k++) {
            const uint8_t *group = streams[k].data + (size_t)start / INT4_VALUES * INT4_BYTES;
            __m256i shift = _mm256_set1_epi32(streams[k].shift);
            __builtin_prefetch(group + AHEAD_BYTES);
            EACH(i, 2) {
                __m256 values[4];
                factored_256(values, group + i * INT4_BYTES, streams[k].factors.values + columns[k] + i * INT4_VALUES);
                EACH(j, 4) {
                    __m256i whole = _mm256_cvtps_epi32(values[j] * streams[k].multiplier);
                    sums[4 * i + j] = _mm256_add_epi32(sums[4 * i + j], _mm256_sllv_epi32(whole, shift));
                }
            }
            columns[k] = column_after(streams[k].factors, columns[k], steps[k]);
        }
        EACH(i, 8) _mm256_storeu_si256((__m256i *)(sum + start) + i, sums[i]);
    }
}

static Packed widest_packed(int most_bits) {
    if (most_bits >= 512 && __builtin_cpu_supports("avx512f"))
        return (Packed){512, measure_512, total_256, fold_512, measure_factored_512, fold_factored_512};
    if (most_bits >= 256 && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        return (Packed){256, measure_256, total_256, fold_256, measure_factored_256, fold_factored_256};
    return (Packed){0};
}
