#include "textflag.h"

// func boundVectors(keys *int32, rounds int, least, greatest *[16]int32)
TEXT ·boundVectors(SB), NOSPLIT, $0-32
	MOVQ      keys+0(FP), SI
	MOVQ      rounds+8(FP), CX
	VMOVDQU32 (SI), Z0
	VMOVDQU32 (SI), Z1

loop:
	VPMINSD (SI), Z0, Z0
	VPMAXSD (SI), Z1, Z1
	ADDQ    $64, SI
	DECQ    CX
	JNZ     loop
	MOVQ      least+16(FP), DI
	VMOVDQU32 Z0, (DI)
	MOVQ      greatest+24(FP), DI
	VMOVDQU32 Z1, (DI)
	VZEROUPPER
	RET

DATA lanes<>+0(SB)/8, $0x0706050403020100
DATA lanes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL lanes<>(SB), RODATA|NOPTR, $16

// func dropZeroVectors(places, counts *uint32, rounds int) (n int)
// Whole vectors are stored, which never reach past the one that has just been read.
TEXT ·dropZeroVectors(SB), NOSPLIT, $0-32
	MOVQ         places+0(FP), DI
	MOVQ         counts+8(FP), DX
	MOVQ         DX, SI
	MOVQ         rounds+16(FP), CX
	VPMOVZXBD    lanes<>(SB), Z0
	MOVL         $16, AX
	VPBROADCASTD AX, Z1
	XORQ         BX, BX

loop:
	VMOVDQU32   (SI), Z2
	VPTESTMD    Z2, Z2, K1
	VMOVDQA32   Z0, Z3
	VPCOMPRESSD Z2, K1, Z2
	VPCOMPRESSD Z0, K1, Z3
	VMOVDQU32   Z2, (DX)(BX*4)
	VMOVDQU32   Z3, (DI)(BX*4)
	KMOVW       K1, AX
	POPCNTL     AX, AX
	ADDQ        AX, BX
	VPADDD      Z1, Z0, Z0
	ADDQ        $64, SI
	DECQ        CX
	JNZ         loop
	MOVQ BX, n+24(FP)
	VZEROUPPER
	RET

// func splitVectors(wholes, fractions, digits *int64, rounds int, divisor float64)
TEXT ·splitVectors(SB), NOSPLIT, $0-40
	MOVQ         wholes+0(FP), DI
	MOVQ         fractions+8(FP), DX
	MOVQ         digits+16(FP), SI
	MOVQ         rounds+24(FP), CX
	SHLQ         $7, CX
	VBROADCASTSD divisor+32(FP), Z0
	MOVQ         $0x43e0000000000000, AX // 2^63
	VPBROADCASTQ AX, Z1
	XORQ         BX, BX

loop:
	VCVTQQ2PD  (SI)(BX*1), Z2
	VDIVPD     Z0, Z2, Z2
	VCVTTPD2QQ Z2, Z3
	VMOVDQU64  Z3, (DI)(BX*1)
	VCVTQQ2PD  Z3, Z3
	VSUBPD     Z3, Z2, Z2
	VMULPD     Z1, Z2, Z2
	VCVTTPD2QQ Z2, Z2
	VMOVDQU64  Z2, (DX)(BX*1)
	ADDQ       $64, BX
	CMPQ       BX, CX
	JB         loop
	VZEROUPPER
	RET
