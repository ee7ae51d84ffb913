//go:build !purego

#include "textflag.h"

// The field's arithmetic in eight lanes: see type elements. Only Z16 and up are
// used, which spares the callers a VZEROUPPER.

DATA low51<>(SB)/8, $0x7ffffffffffff
GLOBL low51<>(SB), RODATA|NOPTR, $8
DATA nineteen<>(SB)/8, $19
GLOBL nineteen<>(SB), RODATA|NOPTR, $8

// The limbs of twice the prime: the lowest, and each of the others.
DATA twoPrimes<>+0(SB)/8, $0xfffffffffffda
DATA twoPrimes<>+8(SB)/8, $0xffffffffffffe
GLOBL twoPrimes<>(SB), RODATA|NOPTR, $16

#define LOAD(from, a, b, c, d, e) \
	VMOVDQU64 0(from), a; VMOVDQU64 64(from), b; VMOVDQU64 128(from), c; VMOVDQU64 192(from), d; VMOVDQU64 256(from), e

#define STORE(a, b, c, d, e, to) \
	VMOVDQU64 a, 0(to); VMOVDQU64 b, 64(to); VMOVDQU64 c, 128(to); VMOVDQU64 d, 192(to); VMOVDQU64 e, 256(to)

#define EACH(do, a, b, c, d, e) do(a); do(b); do(c); do(d); do(e)
#define ZERO(z)   VPXORQ z, z, z
#define DOUBLE(z) VPADDQ z, z, z
#define TRIM(z)   VPANDQ.BCST low51<>(SB), z, z

// CARRY moves what each limb has beyond 51 bits to the next, all at once. It overwrites Z26 to Z30.
#define CARRY(a, b, c, d, e) \
	VPSRLQ $51, a, Z26; VPSRLQ $51, b, Z27; VPSRLQ $51, c, Z28; VPSRLQ $51, d, Z29; VPSRLQ $51, e, Z30; \
	EACH(TRIM, a, b, c, d, e); \
	VPADDQ Z26, b, b; VPADDQ Z27, c, c; VPADDQ Z28, d, d; VPADDQ Z29, e, e; \
	VPMADD52LUQ.BCST nineteen<>(SB), Z30, a

// ROW adds one half of each product of a limb with Z26 to Z30 into five sums.
#define ROW(half, limb, a, b, c, d, e) \
	VMOVDQU64 limb, Z31; \
	half Z31, Z26, a; half Z31, Z27, b; half Z31, Z28, c; half Z31, Z29, d; half Z31, Z30, e

// FOLD uses that 2²⁵⁵ is 19.
#define FOLD(high, low) VPMULLQ.BCST nineteen<>(SB), high, high; VPADDQ high, low, low

// func mul(z, x, y *elements)
TEXT ·mul(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), AX
	MOVQ y+16(FP), BX
	LOAD(AX, Z26, Z27, Z28, Z29, Z30)
	EACH(ZERO, Z16, Z17, Z18, Z19, Z20)
	EACH(ZERO, Z21, Z22, Z23, Z24, Z25)

	// A product is split at bit 52, so its high half counts double in the next limb.
	ROW(VPMADD52HUQ, 0(BX), Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52HUQ, 64(BX), Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52HUQ, 128(BX), Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52HUQ, 192(BX), Z20, Z21, Z22, Z23, Z24)
	ROW(VPMADD52HUQ, 256(BX), Z21, Z22, Z23, Z24, Z25)
	EACH(DOUBLE, Z16, Z17, Z18, Z19, Z20)
	EACH(DOUBLE, Z21, Z22, Z23, Z24, Z25)
	ROW(VPMADD52LUQ, 0(BX), Z16, Z17, Z18, Z19, Z20)
	ROW(VPMADD52LUQ, 64(BX), Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52LUQ, 128(BX), Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52LUQ, 192(BX), Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52LUQ, 256(BX), Z20, Z21, Z22, Z23, Z24)

	// Each sum is below 2⁵⁶, and after folding below 2⁶¹.
	FOLD(Z21, Z16); FOLD(Z22, Z17); FOLD(Z23, Z18); FOLD(Z24, Z19); FOLD(Z25, Z20)
	CARRY(Z16, Z17, Z18, Z19, Z20)
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	RET

// BOTH leaves one limb of x+y in sum, and one of x-y, kept positive, in difference.
#define BOTH(at, bias, sum, difference) \
	VMOVDQU64 at(AX), sum; VMOVDQU64 at(BX), Z31; \
	VPADDQ.BCST twoPrimes<>+bias(SB), sum, difference; VPSUBQ Z31, difference, difference; VPADDQ Z31, sum, sum

// func addSub(sum, difference, x, y *elements)
TEXT ·addSub(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), SI
	MOVQ x+16(FP), AX
	MOVQ y+24(FP), BX
	BOTH(0, 0, Z16, Z21); BOTH(64, 8, Z17, Z22); BOTH(128, 8, Z18, Z23); BOTH(192, 8, Z19, Z24); BOTH(256, 8, Z20, Z25)
	CARRY(Z16, Z17, Z18, Z19, Z20)
	CARRY(Z21, Z22, Z23, Z24, Z25)
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	STORE(Z21, Z22, Z23, Z24, Z25, SI)
	RET

#define SWAP(at) \
	VMOVDQU64 at(AX), Z16; VMOVDQU64 at(BX), Z17; \
	VPBLENDMQ Z17, Z16, K1, Z18; VPBLENDMQ Z16, Z17, K1, Z19; \
	VMOVDQU64 Z18, at(AX); VMOVDQU64 Z19, at(BX)

// func swap(x, y *elements, where uint8)
TEXT ·swap(SB), NOSPLIT, $0-17
	MOVQ    x+0(FP), AX
	MOVQ    y+8(FP), BX
	MOVBLZX where+16(FP), CX
	KMOVW   CX, K1
	EACH(SWAP, 0, 64, 128, 192, 256)
	RET

// QUAD fetches eight bytes from each of the addresses in Z31, plus CX.
#define QUAD(at, z) KXNORW K0, K0, K1; ZERO(z); VPGATHERQQ at(CX)(Z31*1), K1, z

// LIMB joins the end of one word, from a bit on, to the start of the next.
#define LIMB(bit, word, next, z) VPSRLQ $bit, word, z; VPSLLQ $(64-bit), next, Z30; VPORQ Z30, z, z; TRIM(z)

// func gather(z *elements, from *[lanes]*addend, offset uintptr)
TEXT ·gather(SB), NOSPLIT, $0-24
	MOVQ      z+0(FP), DI
	MOVQ      from+8(FP), AX
	MOVQ      offset+16(FP), CX
	VMOVDQU64 (AX), Z31
	QUAD(0, Z16); QUAD(8, Z17); QUAD(16, Z18); QUAD(24, Z19)
	LIMB(51, Z16, Z17, Z21)
	LIMB(38, Z17, Z18, Z22)
	LIMB(25, Z18, Z19, Z23)
	TRIM(Z16)
	VPSRLQ    $12, Z19, Z24
	STORE(Z16, Z21, Z22, Z23, Z24, DI)
	RET

#define FETCH(at) MOVQ at(AX), BX; PREFETCHT0 (BX); PREFETCHT0 95(BX)

// func prefetch(from *[lanes]*addend)
TEXT ·prefetch(SB), NOSPLIT, $0-8
	MOVQ from+0(FP), AX
	FETCH(0); FETCH(8); FETCH(16); FETCH(24); FETCH(32); FETCH(40); FETCH(48); FETCH(56)
	RET
