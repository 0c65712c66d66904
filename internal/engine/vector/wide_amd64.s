#include "textflag.h"

// These need AVX-512.

// In a gather, Z4 has the table's length in each lane, Z5 the least entry so far, and K2 the lanes that have been within the table.
#define GATHER_SETUP \
	MOVQ         out+0(FP), DI;      \
	MOVQ         table+8(FP), DX;    \
	MOVQ         size+16(FP), AX;    \
	MOVQ         indexes+24(FP), SI; \
	MOVQ         rounds+32(FP), CX;   \
	VPBROADCASTD AX, Z4;             \
	MOVL         less+40(FP), AX;    \
	VPBROADCASTD AX, Z6;             \
	VPTERNLOGD   $0xff, Z5, Z5, Z5;  \
	KXNORW       K2, K2, K2

#define GATHER_TURN(size) \
	PREFETCHT1 2048(SI);           \
	VPCMPUD    $1, Z4, Z0, K1;     \
	KANDW      K1, K2, K2;         \
	VPXORD     Z1, Z1, Z1;         \
	VPGATHERDD (DX)(Z0*4), K1, Z1; \
	VPMINUD    Z1, Z5, Z5;         \
	VPSUBD     Z6, Z1, Z1;         \
	VMOVDQU32  Z1, (DI);           \
	ADDQ       $(16*size), SI;     \
	ADDQ       $64, DI;            \
	DECQ       CX

#define GATHER_END \
	KORTESTW  K2, K2;         \
	SETCS     within+48(FP);  \
	VPTESTNMD Z5, Z5, K1;     \
	KORTESTW  K1, K1;         \
	SETEQ     nonzero+49(FP); \
	VZEROUPPER

// func lookUpBits(out *uint64, bits *uint64, at *uint16, n int)
// The 2,048 bits are 128 words of 16, in four registers.
TEXT ·lookUpBits(SB), NOSPLIT, $0-32
	MOVQ         out+0(FP), DI
	MOVQ         bits+8(FP), DX
	MOVQ         at+16(FP), SI
	MOVQ         n+24(FP), CX
	VMOVDQU16    (DX), Z4
	VMOVDQU16    64(DX), Z5
	VMOVDQU16    128(DX), Z6
	VMOVDQU16    192(DX), Z7
	MOVL         $1, AX
	VPBROADCASTW AX, Z8
	VPSLLW       $10, Z8, Z9
	MOVL         $15, AX
	VPBROADCASTW AX, Z10
	KXNORD       K3, K3, K3

loop:
	CMPQ  CX, $32
	JAE   whole
	MOVL  $1, AX
	SHLL  CX, AX
	DECL  AX
	KMOVD AX, K3

whole:
	VMOVDQU16.Z (SI), K3, Z0
	VPSRLW      $4, Z0, Z1
	VMOVDQA32   Z1, Z2
	VPTESTMW    Z9, Z0, K1
	VPERMI2W    Z5, Z4, Z1
	VPERMI2W    Z7, Z6, Z2
	VMOVDQU16   Z2, K1, Z1
	VPANDD      Z10, Z0, Z0
	VPSRLVW     Z0, Z1, Z1
	VPTESTMW    Z8, Z1, K3, K2
	KMOVD       K2, (DI)
	ADDQ        $4, DI
	ADDQ        $64, SI
	SUBQ        $32, CX
	JG          loop
	VZEROUPPER
	RET

// func divide(out *float64, digits *int64, rounds int, divisor float64)
TEXT ·divide(SB), NOSPLIT, $0-32
	MOVQ         out+0(FP), DI
	MOVQ         digits+8(FP), SI
	MOVQ         rounds+16(FP), CX
	VBROADCASTSD divisor+24(FP), Z1

loop:
	VCVTQQ2PD (SI), Z0
	VDIVPD    Z1, Z0, Z0
	VMOVUPD   Z0, (DI)
	ADDQ      $64, SI
	ADDQ      $64, DI
	DECQ      CX
	JNZ       loop
	VZEROUPPER
	RET

// func narrow(out *uint8, groups *uint32, rounds int)
TEXT ·narrow(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ groups+8(FP), SI
	MOVQ rounds+16(FP), CX

loop:
	VMOVDQU32 (SI), Z0
	VPMOVDB   Z0, (DI)
	ADDQ      $64, SI
	ADDQ      $16, DI
	DECQ      CX
	JNZ       loop
	VZEROUPPER
	RET

// func countByte(groups *uint8, rounds int, group uint8) (n int)
TEXT ·countByte(SB), NOSPLIT, $0-32
	MOVQ         groups+0(FP), SI
	MOVQ         rounds+8(FP), CX
	MOVBLZX      group+16(FP), AX
	VPBROADCASTB AX, Z1
	XORL         BX, BX

loop:
	VPCMPEQB (SI), Z1, K1
	KMOVQ    K1, AX
	POPCNTQ  AX, AX
	ADDQ     AX, BX
	ADDQ     $64, SI
	DECQ     CX
	JNZ      loop
	MOVQ     BX, n+24(FP)
	VZEROUPPER
	RET

// func gather16(out, table *uint32, size int, indexes *uint16, rounds int, less uint32) (within, nonzero bool)
TEXT ·gather16(SB), NOSPLIT, $0-50
	GATHER_SETUP

loop:
	VPMOVZXWD (SI), Z0
	GATHER_TURN(2)
	JNZ       loop
	GATHER_END
	RET

// func gather32(out, table *uint32, size int, indexes *uint32, rounds int, less uint32) (within, nonzero bool)
TEXT ·gather32(SB), NOSPLIT, $0-50
	GATHER_SETUP

loop:
	VMOVDQU32 (SI), Z0
	GATHER_TURN(4)
	JNZ       loop
	GATHER_END
	RET
