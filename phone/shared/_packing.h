/* Packs and unpacks the groups of docs/protocol.md. Plain C, for the Python package and the phone library. */
#pragma once
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum { INT4_VALUES = 32, INT4_BYTES = 18, INT6_VALUES = 64, INT6_BYTES = 52, INT8_VALUES = 32, INT8_BYTES = 34 };

/* `groups` has room for whole groups. Packing gives 0 if a value is not finite, or nearly so. */
int lf_pack4(uint8_t *groups, const float *values, size_t count);
/* `stakes` weighs each column's error. It has `columns` numbers, and goes round again for a group's length. */
int lf_pack6(uint8_t *groups, const float *values, size_t count, uint32_t seed, const float *stakes, size_t columns);
void lf_unpack6(float *values, const uint8_t *groups, size_t count);
int lf_pack8(uint8_t *groups, const float *values, size_t count);
void lf_unpack8(float *values, const uint8_t *groups, size_t count);

#ifdef __cplusplus
}
#endif
