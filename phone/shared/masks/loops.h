/* What these files share. The loops are plain, and shaped so that compilers make vector code of them. */
#include "../_vector.h"
#include "masks.h"

#if defined(__clang__)
#define INDEPENDENT
#define ROLLED
#define UNROLLED _Pragma("unroll")
#else
#define INDEPENDENT _Pragma("GCC ivdep")
#define ROLLED _Pragma("GCC unroll 1") /* GCC would unroll a short loop before it thought of vectors. */
#define UNROLLED _Pragma("GCC unroll 32")
#endif
#define EACH_LANE(lane) ROLLED INDEPENDENT for (size_t lane = 0; lane < LF_LANES; lane++)

INLINE uint32_t load32(const void *bytes) {
    uint32_t word;
    memcpy(&word, bytes, 4);
    return word;
}

INLINE uint64_t load64(const void *bytes) {
    uint64_t word;
    memcpy(&word, bytes, 8);
    return word;
}

/* Only a hint, so it may point past the end. */
INLINE void fetch(const void *base, size_t bytes) { __builtin_prefetch((const void *)((uintptr_t)base + bytes)); }

/* A page ahead, into the second cache, which can await more lines at once than the first. */
INLINE void fetch_far(const void *base) { __builtin_prefetch((const void *)((uintptr_t)base + 4096), 0, 2); }

/* All ones if the top bit is set. A compiler that sees that this chooses may branch on it, and Clang does.
 * So `top` is what `hidden_top` gave, of which it knows nothing. */
INLINE uint32_t if_negative(uint32_t word, int top) { return (uint32_t)((int32_t)word >> top); }

INLINE int hidden_top(void) {
    volatile int top = 31;
    return top;
}
