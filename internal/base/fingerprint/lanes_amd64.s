#include "go_asm.h"
#include "textflag.h"

// Each register holds one word of all sixteen messages. Z0-Z7 are the working variables of FIPS 180-4, 6.2.2, and
// Z16-Z31 the last sixteen words of its schedule. Z8-Z11 are scratch, and Z12 turns words round.

// Truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// SIGMA adds the exclusive or of two rotations of x, and of a third rotation or a shift.
#define SIGMA(x, first, second, LAST, third, to) \
	VPRORD     $first, x, Z8;     \
	VPRORD     $second, x, Z9;    \
	LAST       $third, x, Z10;    \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD     Z8, to, to

#define ROUND(i, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*i)(AX), h, h;     \
	VPADDD      w, h, h;             \
	VMOVDQA32   e, Z11;              \
	VPTERNLOGD  CHOOSE, g, f, Z11;   \
	VPADDD      Z11, h, h;           \
	SIGMA(e, 6, 11, VPRORD, 25, h);  \
	VPADDD      h, d, d;             \
	VMOVDQA32   a, Z11;              \
	VPTERNLOGD  MAJORITY, c, b, Z11; \
	VPADDD      Z11, h, h;           \
	SIGMA(a, 2, 13, VPRORD, 22, h)

// EXTEND replaces a word of the schedule with the one 16 later, from those 1, 9 and 14 later.
#define EXTEND(w, w1, w9, w14) \
	SIGMA(w1, 7, 18, VPSRLD, 3, w); \
	VPADDD w9, w, w;                \
	SIGMA(w14, 17, 19, VPSRLD, 10, w)

// LOAD reads the block at AX, and moves on to the next message's.
#define LOAD(w) \
	VMOVDQU32 (AX), w;   \
	VPSHUFB   Z12, w, w; \
	ADDQ      DX, AX

// TRANSPOSE_WORDS transposes the four by four words in each quarter of its registers.
#define TRANSPOSE_WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8;   \
	VPUNPCKHDQ  b, a, Z9;   \
	VPUNPCKLDQ  d, c, Z10;  \
	VPUNPCKHDQ  d, c, Z11;  \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

#define TRANSPOSE_QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z8;   \
	VSHUFI32X4 $0xee, b, a, Z9;   \
	VSHUFI32X4 $0x44, d, c, Z10;  \
	VSHUFI32X4 $0xee, d, c, Z11;  \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0xdd, Z10, Z8, b; \
	VSHUFI32X4 $0x88, Z11, Z9, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

#define LOAD_FOUR(a, b, c, d) LOAD(a); LOAD(b); LOAD(c); LOAD(d); TRANSPOSE_WORDS(a, b, c, d)

#define BEGIN(i, z) VPBROADCASTD (constants_initial+4*i)(BX), z; VMOVDQU32 z, (64*i)(DI)
#define ACCUMULATE(i, z) VPADDD (64*i)(DI), z, z; VMOVDQU32 z, (64*i)(DI)

// func hashLanes(words *[8][lanes]uint32, messages []byte)
TEXT ·hashLanes(SB), NOSPLIT, $0-32
	MOVQ words+0(FP), DI
	MOVQ messages_base+8(FP), SI
	MOVQ messages_len+16(FP), DX
	SHRQ $4, DX                          // the length of a message
	LEAQ (SI)(DX*1), CX                  // the end of the first
	LEAQ ·table(SB), BX
	LEAQ (constants_rounds+4*64)(BX), R8 // the end of the rounds' constants

	VBROADCASTI32X4 constants_swap(BX), Z12
	BEGIN(0, Z0); BEGIN(1, Z1); BEGIN(2, Z2); BEGIN(3, Z3)
	BEGIN(4, Z4); BEGIN(5, Z5); BEGIN(6, Z6); BEGIN(7, Z7)

block:
	MOVQ SI, AX
	LOAD_FOUR(Z16, Z17, Z18, Z19)
	LOAD_FOUR(Z20, Z21, Z22, Z23)
	LOAD_FOUR(Z24, Z25, Z26, Z27)
	LOAD_FOUR(Z28, Z29, Z30, Z31)
	TRANSPOSE_QUARTERS(Z16, Z20, Z24, Z28)
	TRANSPOSE_QUARTERS(Z17, Z21, Z25, Z29)
	TRANSPOSE_QUARTERS(Z18, Z22, Z26, Z30)
	TRANSPOSE_QUARTERS(Z19, Z23, Z27, Z31)
	LEAQ constants_rounds(BX), AX

rounds:
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ADDQ $64, AX
	CMPQ AX, R8
	JEQ  done
	EXTEND(Z16, Z17, Z25, Z30)
	EXTEND(Z17, Z18, Z26, Z31)
	EXTEND(Z18, Z19, Z27, Z16)
	EXTEND(Z19, Z20, Z28, Z17)
	EXTEND(Z20, Z21, Z29, Z18)
	EXTEND(Z21, Z22, Z30, Z19)
	EXTEND(Z22, Z23, Z31, Z20)
	EXTEND(Z23, Z24, Z16, Z21)
	EXTEND(Z24, Z25, Z17, Z22)
	EXTEND(Z25, Z26, Z18, Z23)
	EXTEND(Z26, Z27, Z19, Z24)
	EXTEND(Z27, Z28, Z20, Z25)
	EXTEND(Z28, Z29, Z21, Z26)
	EXTEND(Z29, Z30, Z22, Z27)
	EXTEND(Z30, Z31, Z23, Z28)
	EXTEND(Z31, Z16, Z24, Z29)
	JMP  rounds

done:
	ACCUMULATE(0, Z0); ACCUMULATE(1, Z1); ACCUMULATE(2, Z2); ACCUMULATE(3, Z3)
	ACCUMULATE(4, Z4); ACCUMULATE(5, Z5); ACCUMULATE(6, Z6); ACCUMULATE(7, Z7)
	ADDQ $64, SI
	CMPQ SI, CX
	JCS  block
	VZEROUPPER
	RET
