#include "go_asm.h"
#include "textflag.h"

#define SPREAD(n, x, y) \
	MOVL         n, AX; \
	VMOVD        AX, x; \
	VPBROADCASTD x, y

// Y10 is zero, Y11 timesMask, Y12 closenessMask and Y13 escaped. CX counts the registers.
#define BEGIN \
	VPXOR Y10, Y10, Y10;                    \
	SPREAD($const_timesMask, X11, Y11);     \
	SPREAD($const_closenessMask, X12, Y12); \
	SPREAD($const_escaped, X13, Y13);       \
	XORQ  CX, CX

// func splitVectors(cells *[16384]cell, ranks, notes *[16384]byte)
TEXT ·splitVectors(SB), NOSPLIT, $0-24
	MOVQ cells+0(FP), SI
	MOVQ ranks+8(FP), DI
	MOVQ notes+16(FP), DX
	BEGIN

loop:
	VMOVDQU  (SI)(CX*4), Y0
	VPSRLD   $const_rankShift, Y0, Y1                            // rank
	VPANDN   Y12, Y0, Y2
	VPSRLD   $(const_closenessShift-const_noteTimesBits), Y2, Y2 // the gap, in its place
	VPAND    Y11, Y0, Y3
	VPCMPEQD Y11, Y3, Y4
	VPANDN   Y3, Y4, Y3                                          // times
	VPOR     Y3, Y2, Y2
	VPSRLD   $const_noteTimesBits, Y3, Y3
	VPSLLD   $8, Y3, Y3
	VPOR     Y3, Y2, Y2
	VPMINUD  Y13, Y2, Y2
	VPCMPEQD Y10, Y1, Y4
	VPANDN   Y2, Y4, Y2                                          // note

	VPACKUSDW    Y2, Y1, Y1
	VPACKUSWB    Y1, Y1, Y1
	VEXTRACTI128 $1, Y1, X2
	VPUNPCKLDQ   X2, X1, X1
	VMOVQ        X1, (DI)(CX*1)
	VPEXTRQ      $1, X1, (DX)(CX*1)
	ADDQ         $8, CX
	CMPQ         CX, $const_registers
	JB           loop
	VZEROUPPER
	RET

// func mergeVectors(cells *[16384]cell, ranks, notes *[16384]byte)
TEXT ·mergeVectors(SB), NOSPLIT, $0-24
	MOVQ cells+0(FP), SI
	MOVQ ranks+8(FP), DI
	MOVQ notes+16(FP), DX
	BEGIN
	SPREAD($((1<<const_noteTimesBits)-1), X9, Y9)

loop:
	VPMOVZXBD (DI)(CX*1), Y0
	VPMOVZXBD (DX)(CX*1), Y1
	VPSLLD    $const_rankShift, Y0, Y0
	VPAND     Y9, Y1, Y2
	VPOR      Y2, Y0, Y0
	VPCMPEQD  Y10, Y2, Y2
	VPAND     Y11, Y2, Y2
	VPOR      Y2, Y0, Y0
	VPSRLD    $const_noteTimesBits, Y1, Y2
	VPSLLD    $const_closenessShift, Y2, Y2
	VPXOR     Y12, Y2, Y2
	VPOR      Y2, Y0, Y0
	VPCMPEQD  Y13, Y1, Y1
	VPANDN    Y0, Y1, Y0                    // the other cell, or an empty one if it is escaped

	VMOVDQU   (SI)(CX*4), Y1
	VPMAXUD   Y0, Y1, Y2                    // high
	VPMINUD   Y0, Y1, Y3
	VPSRLD    $const_rankShift, Y3, Y3
	VPSRLD    $const_rankShift, Y2, Y4
	VPSUBD    Y3, Y4, Y3                    // gap
	VPAND     Y11, Y0, Y0
	VPAND     Y11, Y1, Y1
	VPADDD    Y0, Y1, Y0
	VPMINUD   Y11, Y0, Y0
	VPANDN    Y2, Y11, Y1
	VPOR      Y1, Y0, Y0                    // level
	VPOR      Y12, Y2, Y1
	VPSLLD    $const_closenessShift, Y3, Y4
	VPSUBD    Y4, Y1, Y1
	VPMAXUD   Y2, Y1, Y1                    // ahead
	VPCMPEQD  Y10, Y3, Y3
	VPBLENDVB Y3, Y0, Y1, Y0
	VMOVDQU   Y0, (SI)(CX*4)
	ADDQ      $8, CX
	CMPQ      CX, $const_registers
	JB        loop
	VZEROUPPER
	RET
