# The masks' arithmetic, against its roofline

The prototype of [masked rounds](masks.md) multiplied in the ring by a float64 FFT, and drew Gaussians by looking secrets up in a table. A bucket took 25 to 33 ms to open, which is 9 core-seconds a round.
Phones need the same bits in C, with nothing secret in a branch or an address. `masks/native/` is about 500 lines of C11 without intrinsics.

## The roofline

For one layer of 1,875,968 values, which is 117,248 vectors of 16. I take four vector operations a cycle at 2.6 GHz. One core read memory at 27 GB/s.

| | Bound | Limit, ms | Measured, ms |
|---|---|---|---|
| Fold | A cell comes from memory and goes back. Reading it alone took 0.07. | NumPy's addition of as many bytes: 0.09 to 0.10 | 0.09 to 0.11 |
| Open | About 77 operations a vector, and 17 MB of memory | 0.87 | 1.2 to 2.0 |
| Mask | About 450 operations a vector, of which 350 are the error's table | 5.1 | 5.6 |

Opening is now about 1.5 core-seconds a round, so I stopped there. Half of a bucket's time is outside the C, in adding it to its maker's total.

## The design

- **Sixteen polynomials side by side.** Each butterfly is then one vector and one broadcast root, and nothing is shuffled. `a` is drawn as its values at the roots, so only the inverse transform runs.
- **A float guesses the quotient.** Montgomery's product needs the high half of a multiplication, which compilers vectorise badly. `x·w - Q·trunc(x·(w/Q))` in wrapping integers is exact modulo Q however the float rounds.
- **Codes are stored as planes of bits.** Six 10-bit codes in a word would make an upload 10.005 MB, and 16-bit sums would double the fold's traffic. Planes fill every byte at any width, and are added by a ripple of carries
  without being unpacked. At 10 bits an upload is 9.41 MB, and the fold still matches NumPy's addition of bytes.

## Each change alone

`experiments/mask_kernels.py` takes one change out at a time, and runs all builds in turns, 31 times. These are medians in ms, on a busy machine.

| | Open | Mask | Fold | Rotate |
|---|---|---|---|---|
| All changes | 1.59 | 5.62 | 0.148 | 2.25 |
| The product by `%`, in 64 bits | 13.5 | 17.8 | | |
| No prefetching | 2.15 | 6.07 | **0.130** | |
| Q as a constant, which GCC multiplies by with two shifts and two additions | 1.75 | 5.82 | | |
| Masks that the compiler can see through | 1.58 | 5.60 | | 2.29 |
| Only 256-bit vectors | 2.73 | 11.1 | 0.143 | 2.91 |
| Only 128-bit, as wide as a phone's | 7.53 | 28.4 | 0.162 | 3.42 |

Two earlier changes were timed once each. The first pass tested a pointer in its loop and so stayed scalar, and opening went from 7.5 to 2.8 ms without that. GCC vectorised no stage of the rotation in radix 8. In radix 4,
with passes of one shape for the short strides, it went from 17.4 to 2.0 ms.

**A wrong guess:** prefetching seemed to take the fold from 0.14 to 0.11 ms, in runs one after the other. In turns it was a loss, so the fold has none.

## No secret in a branch

`tests/masks/phone.c` marks the delta, the random bytes and the shares as undefined, and runs everything under memcheck. It can also plant a look-up, which must be reported.

**It found real branches.** GCC was clean at once. Clang 14, at every level that I tried, turned three or four masks of the form `x & -(y >> 31)` back into branches on a delta's values. Clang is what builds for Android and iOS. The shift's count now comes
from a volatile, once for each call, and costs nothing. GCC 12 at `-O0`, `-O2`, `-O3` and `-Os` and Clang at `-O2`, `-O3` and `-Os` are clean.

Memcheck cannot run AVX-512 or, here, ARM code, and does not see instructions whose time varies. So no secret meets a division, a square root or a subnormal number: the clip uses Newton's steps, and tiny values become zero first.
All those builds, and one for arm64 under QEMU, give the same bits. Nothing ran on a phone.
[`experiments/arm_branches.sh`](experiments/arm_branches.sh) traces the arm64 builds under QEMU. At `-O3` and `-Os`, three sets of secrets ran the same blocks in the same order, and a planted branch showed. That says nothing of addresses, or of AVX-512.
