#include "textflag.h"

// x^(1024+32) and x^(1024-32) modulo the Castagnoli polynomial, bit-reversed and shifted left by one.
// Multiplying the halves of a 128-bit lane by these moves it 1,024 bits on, leaving the CRC as it was.
DATA multipliers<>+0(SB)/8, $0x6992cea2
DATA multipliers<>+8(SB)/8, $0xd3b6092
GLOBL multipliers<>(SB), RODATA|NOPTR, $16

#define FOLD(lanes, offset) \
	VPCLMULQDQ $0x00, Y4, lanes, Y5;    \
	VPCLMULQDQ $0x11, Y4, lanes, lanes; \
	VPXOR      offset(SI), Y5, Y5;      \
	VPXOR      Y5, lanes, lanes

// func fold(register uint32, p []byte) uint32
TEXT ·fold(SB), NOSPLIT, $128-36
	MOVL register+0(FP), AX
	MOVQ p_base+8(FP), SI
	MOVQ p_len+16(FP), CX

	VBROADCASTI128 multipliers<>(SB), Y4
	VMOVD          AX, X0
	VPXOR          0(SI), Y0, Y0
	VMOVDQU        32(SI), Y1
	VMOVDQU        64(SI), Y2
	VMOVDQU        96(SI), Y3

step:
	ADDQ       $128, SI
	SUBQ       $128, CX
	JZ         reduce
	PREFETCHT0 2048(SI)
	PREFETCHT0 2112(SI)
	FOLD(Y0, 0)
	FOLD(Y1, 32)
	FOLD(Y2, 64)
	FOLD(Y3, 96)
	JMP        step

	// The 128 bytes that are left have the same CRC as the whole input.
reduce:
	VMOVDQU Y0, 0(SP)
	VMOVDQU Y1, 32(SP)
	VMOVDQU Y2, 64(SP)
	VMOVDQU Y3, 96(SP)
	VZEROUPPER
	XORL    AX, AX

word:
	CRC32Q (SP)(CX*1), AX
	ADDQ   $8, CX
	CMPQ   CX, $128
	JNE    word
	MOVL   AX, ret+32(FP)
	RET
