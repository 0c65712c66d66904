#include "textflag.h"

// Y0 holds lo and Y1 width, in every lane. AVX2 has no unsigned comparison, so
// x <= width is tested as min(x, width) == x. Each turn of a loop does 32 codes.

// A large column is not in the processor's cache, and is read a chunk at a time with
// other work in between. The processor's own prefetching loses track, and also stops
// at each page, so these loops ask for what lies AHEAD. That can't fault.
#define AHEAD 4096

#define SETUP(broadcast) \
	MOVQ  matches+0(FP), DI; \
	MOVQ  codes+8(FP), SI;   \
	MOVQ  words+16(FP), CX;  \
	SHLQ  $1, CX;            \
	MOVL  lo+24(FP), AX;     \
	VMOVD AX, X0;            \
	broadcast X0, Y0;        \
	MOVL  width+28(FP), AX;  \
	VMOVD AX, X1;            \
	broadcast X1, Y1

#define TEST(sub, min, equal, offset, into) \
	VMOVDQU offset(SI), into; \
	sub     Y0, into, into;   \
	min     Y1, into, Y7;     \
	equal   Y7, into, into

#define NEXT(bytes) \
	PREFETCHT1 AHEAD(SI); \
	VPMOVMSKB Y2, AX;     \
	MOVL      AX, (DI);   \
	ADDQ      $4, DI;     \
	ADDQ      $bytes, SI; \
	DECQ      CX

// func match8(matches *uint64, codes *uint8, words int, lo, width uint32)
TEXT ·match8(SB), NOSPLIT, $0-32
	SETUP(VPBROADCASTB)

loop:
	TEST(VPSUBB, VPMINUB, VPCMPEQB, 0, Y2)
	NEXT(32)
	JNZ loop
	VZEROUPPER
	RET

// func match16(matches *uint64, codes *uint16, words int, lo, width uint32)
TEXT ·match16(SB), NOSPLIT, $0-32
	SETUP(VPBROADCASTW)

loop:
	TEST(VPSUBW, VPMINUW, VPCMPEQW, 0, Y2)
	TEST(VPSUBW, VPMINUW, VPCMPEQW, 32, Y3)

	// Packing works within each half, so the quarters must be put back in order.
	VPACKSSWB Y3, Y2, Y2
	VPERMQ    $0xd8, Y2, Y2
	NEXT(64)
	JNZ       loop
	VZEROUPPER
	RET

// func match32(matches *uint64, codes *uint32, words int, lo, width uint32)
TEXT ·match32(SB), NOSPLIT, $0-32
	SETUP(VPBROADCASTD)

loop:
	TEST(VPSUBD, VPMINUD, VPCMPEQD, 0, Y2)
	TEST(VPSUBD, VPMINUD, VPCMPEQD, 32, Y3)
	TEST(VPSUBD, VPMINUD, VPCMPEQD, 64, Y4)
	TEST(VPSUBD, VPMINUD, VPCMPEQD, 96, Y5)
	VPACKSSDW Y3, Y2, Y2
	VPERMQ    $0xd8, Y2, Y2
	VPACKSSDW Y5, Y4, Y4
	VPERMQ    $0xd8, Y4, Y4
	VPACKSSWB Y4, Y2, Y2
	VPERMQ    $0xd8, Y2, Y2
	PREFETCHT1 (AHEAD+64)(SI)
	NEXT(128)
	JNZ       loop
	VZEROUPPER
	RET

// func compressRows(out, rows *uint16, matches *uint64, words int, flip uint64) (n int)
// Only the rows that match are read. Whole vectors are stored, which never reach past 64 rows for each word.
TEXT ·compressRows(SB), NOSPLIT, $0-48
	MOVQ out+0(FP), DI
	MOVQ rows+8(FP), SI
	MOVQ matches+16(FP), DX
	MOVQ words+24(FP), CX
	SHLQ $1, CX
	MOVQ flip+32(FP), R8
	XORQ BX, BX

loop:
	MOVL        (DX), AX
	XORL        R8, AX
	KMOVD       AX, K1
	VMOVDQU16.Z (SI), K1, Z0
	VPCOMPRESSW Z0, K1, Z0
	VMOVDQU16   Z0, (DI)(BX*2)
	POPCNTL     AX, AX
	ADDQ        AX, BX
	ADDQ        $4, DX
	ADDQ        $64, SI
	DECQ        CX
	JNZ         loop
	MOVQ BX, n+40(FP)
	VZEROUPPER
	RET

// func lookUpFew(classes *uint32, codes *uint8, rounds int, table *[fewCodes]uint32) (known bool)
TEXT ·lookUpFew(SB), NOSPLIT, $0-33
	MOVQ         classes+0(FP), DI
	MOVQ         codes+8(FP), SI
	MOVQ         rounds+16(FP), CX
	MOVQ         table+24(FP), DX
	MOVL         $1, AX
	VPBROADCASTD AX, Z1
	VMOVDQA32    Z1, Z2 // the least entry so far in each lane
	VMOVDQU32 (DX), Z4
	VMOVDQU32 64(DX), Z5
	VMOVDQU32 128(DX), Z6
	VMOVDQU32 192(DX), Z7
	VPSLLD    $5, Z1, Z8

loop:
	VPMOVZXBD (SI), Z3
	VPTESTMD  Z8, Z3, K1
	VMOVDQA32 Z3, Z0
	VPERMI2D  Z5, Z4, Z3
	VPERMI2D  Z7, Z6, Z0
	VMOVDQA32 Z0, K1, Z3
	VPMINUD   Z3, Z2, Z2
	VPSUBD    Z1, Z3, Z3
	VMOVDQU32 Z3, (DI)
	ADDQ      $64, DI
	ADDQ      $16, SI
	DECQ      CX
	JNZ       loop
	VPTESTNMD Z2, Z2, K1
	KORTESTW  K1, K1
	SETEQ     known+32(FP)
	VZEROUPPER
	RET
