/* Pedersen commitments on the curve of Ed25519. libcrypto, which phones have, does not offer its group. */
#include "loops.h"

enum { LIMBS = 8 };
#define EACH_LIMB(i) UNROLLED for (int i = 0; i < LIMBS; i++)

/* Modulo 2^255 - 19, and below 2^256. */
typedef struct { uint32_t limb[LIMBS]; } number;
/* It stands for (x / z, y / z), and t is x y / z. */
typedef struct { number x, y, z, t; } point;

static const number ZERO = {{0}}, ONE = {{1}};
/* The curve is y^2 - x^2 = 1 + D x^2 y^2. */
static const number D = {{0x135978a3, 0x75eb4dca, 0x4141d8ab, 0x00700a4d, 0x7779e898, 0x8cc74079, 0x2b6ffe73, 0x52036cee}};

/* 2^256 is 38. If the second pass carries out, it leaves a number so small that 38 more carry nothing. */
INLINE number carried(uint64_t *wide) {
    number out;
    uint64_t carry = 0;
    EACH_LIMB(i) carry += wide[i], wide[i] = (uint32_t)carry, carry >>= 32;
    carry *= 38;
    EACH_LIMB(i) carry += wide[i], out.limb[i] = (uint32_t)carry, carry >>= 32;
    out.limb[0] += 38 * (uint32_t)carry;
    return out;
}

static number plus(number a, number b) {
    uint64_t wide[LIMBS];
    EACH_LIMB(i) wide[i] = (uint64_t)a.limb[i] + b.limb[i];
    return carried(wide);
}

/* Four times the prime keeps every limb above 0. */
static number minus(number a, number b) {
    uint64_t wide[LIMBS];
    EACH_LIMB(i) wide[i] = (UINT64_C(1) << 33) - (i ? 2 : 76) + a.limb[i] - b.limb[i];
    return carried(wide);
}

static number times(number a, number b) {
    uint64_t wide[2 * LIMBS] = {0};
    EACH_LIMB(i) {
        uint64_t carry = 0;
        EACH_LIMB(j) carry += wide[i + j] + (uint64_t)a.limb[i] * b.limb[j], wide[i + j] = (uint32_t)carry, carry >>= 32;
        wide[i + LIMBS] = carry;
    }
    EACH_LIMB(i) wide[i] += 38 * wide[i + LIMBS];
    return carried(wide);
}

/* To the power of 2^bits - less, where `less` is from 1 to 32. */
static number power(number a, int bits, unsigned less) {
    number out = ONE;
    while (bits--) {
        out = times(out, out);
        if (bits > 4 || !((less - 1) >> bits & 1)) out = times(out, a);
    }
    return out;
}

static number inverse(number a) { return power(a, 255, 21); }

/* Below the prime. The first pass leaves at most 2^255 + 18, and the second takes the prime off if it can. */
static number least(number a) {
    for (uint32_t pass = 0; pass < 2; pass++) {
        uint32_t is_over = plus(a, (number){{19 * pass}}).limb[LIMBS - 1] >> 31;
        a.limb[LIMBS - 1] ^= (is_over & ~pass) << 31;
        a = plus(a, (number){{19 * is_over}});
        a.limb[LIMBS - 1] ^= (is_over & pass) << 31;
    }
    return a;
}

/* One formula is right for any two points, so nothing branches on them. */
static point add(point p, point q) {
    number a = times(minus(p.y, p.x), minus(q.y, q.x)), b = times(plus(p.y, p.x), plus(q.y, q.x));
    number c = times(times(plus(p.t, p.t), q.t), D), d = times(plus(p.z, p.z), q.z);
    number e = minus(b, a), f = minus(d, c), g = plus(d, c), h = plus(b, a);
    return (point){times(e, f), times(g, h), times(f, g), times(e, h)};
}

static point load(const uint8_t *bytes) {
    point p = {.z = ONE};
    memcpy(&p.x, bytes, sizeof p.x), memcpy(&p.y, bytes + sizeof p.x, sizeof p.y);
    p.t = times(p.x, p.y);
    return p;
}

static void store(uint8_t *bytes, point p) {
    number over_z = inverse(p.z), both[] = {least(times(p.x, over_z)), least(times(p.y, over_z))};
    memcpy(bytes, both, LF_POINT_BYTES);
}

void lf_bases(uint8_t *bases, size_t count) {
    number y;
    memcpy(&y, "\0\0\0\0layerfold masks commitments", sizeof y);
    for (; count; y.limb[0]++) {
        number y2 = times(y, y), x2 = times(minus(y2, ONE), inverse(plus(times(D, y2), ONE)));
        number x = power(x2, 252, 2), miss = least(minus(times(x, x), x2));
        if (memcmp(&miss, &ZERO, sizeof miss)) continue;
        point p = {x, y, ONE, times(x, y)};
        for (int doubling = 0; doubling < 3; doubling++) p = add(p, p);
        store(bases, p), bases += LF_POINT_BYTES, count--;
    }
}

void lf_commit(uint8_t *commitment, const uint64_t *words, const uint8_t *bases, size_t count) {
    point total = {.y = ONE, .z = ONE};
    for (int bit = 60, top = hidden_top(); bit >= 0; bit--) {
        total = add(total, total);
        for (size_t at = 0; at < count; at++) {
            uint64_t twos_complement = words[at] + (words[at] >> 60);
            uint32_t is_set = if_negative((uint32_t)(twos_complement >> bit) << 31, top);
            point base = load(bases + LF_POINT_BYTES * at);
            if (bit == 60) base.x = minus(ZERO, base.x), base.t = minus(ZERO, base.t);
            EACH_LIMB(i) base.x.limb[i] &= is_set, base.y.limb[i] &= is_set, base.t.limb[i] &= is_set;
            base.y.limb[0] |= 1 & ~is_set;
            total = add(total, base);
        }
    }
    store(commitment, total);
}

void lf_add_points(uint8_t *sum, const uint8_t *points, size_t count) {
    point total = {.y = ONE, .z = ONE};
    for (size_t at = 0; at < count; at++) total = add(total, load(points + LF_POINT_BYTES * at));
    store(sum, total);
}
