#include "textflag.h"

// END_TURN goes back to loop, unless it can leave the first place that lanes has set in AX, or -1 after the last turn.
#define END_TURN(lanes) \
	VPMOVMSKB lanes, AX; \
	TESTL     AX, AX;    \
	JNZ       found;     \
	MOVQ      $-1, AX;   \
	CMPQ      DX, CX;    \
	JEQ       done;      \
	ADDQ      $32, DX;   \
	CMPQ      DX, CX;    \
	JLE       loop;      \
	MOVQ      CX, DX;    \
	JMP       loop;      \
found:                   \
	BSFL      AX, AX;    \
	ADDQ      DX, AX;    \
done:                    \
	VZEROUPPER

// func candidateByVectors(s *byte, places int, sub *byte, last int) int
TEXT ·candidateByVectors(SB), NOSPLIT, $0-40
	MOVQ s+0(FP), SI
	MOVQ places+8(FP), CX
	MOVQ sub+16(FP), DI
	MOVQ last+24(FP), R9
	MOVQ R9, R8
	SHRQ $1, R8

	// Y0 has the case bit in every lane, and Y1 to Y3 the three bytes with that bit set.
	MOVL         $0x20, AX
	VMOVD        AX, X0
	VPBROADCASTB X0, Y0
	VPBROADCASTB (DI), Y1
	VPBROADCASTB (DI)(R8*1), Y2
	VPBROADCASTB (DI)(R9*1), Y3
	VPOR         Y0, Y1, Y1
	VPOR         Y0, Y2, Y2
	VPOR         Y0, Y3, Y3
	ADDQ         SI, R8
	ADDQ         SI, R9

	// DX is the first of the 32 places in hand. CX is that of the last turn, which overlaps the one before.
	SUBQ $32, CX
	XORQ DX, DX

loop:
	VPOR      (SI)(DX*1), Y0, Y4
	VPOR      (R8)(DX*1), Y0, Y5
	VPOR      (R9)(DX*1), Y0, Y6
	VPCMPEQB  Y1, Y4, Y4
	VPCMPEQB  Y2, Y5, Y5
	VPCMPEQB  Y3, Y6, Y6
	VPAND     Y4, Y5, Y4
	VPAND     Y4, Y6, Y4
	END_TURN(Y4)
	MOVQ      AX, ret+32(FP)
	RET

#define EVERY_LANE(value, x, y) \
	MOVL         $value, AX; \
	VMOVD        AX, x;      \
	VPBROADCASTB x, y

// func foldingByVectors(s *byte, places int) int
TEXT ·foldingByVectors(SB), NOSPLIT, $0-24
	MOVQ s+0(FP), SI
	MOVQ places+8(FP), CX
	EVERY_LANE(0xc4, X0, Y0)
	EVERY_LANE(0xc5, X1, Y1)
	EVERY_LANE(0xbf, X2, Y2)
	EVERY_LANE(0x84, X3, Y3)
	EVERY_LANE(0xaa, X4, Y4)
	SUBQ $32, CX
	XORQ DX, DX

loop:
	VMOVDQU   (SI)(DX*1), Y5
	VMOVDQU   1(SI)(DX*1), Y6
	VPCMPEQB  Y0, Y5, Y7
	VPCMPEQB  Y1, Y5, Y8
	VPCMPEQB  Y2, Y6, Y9
	VPCMPEQB  Y3, Y5, Y5
	VPCMPEQB  Y4, Y6, Y6
	VPAND     Y8, Y9, Y8
	VPAND     Y5, Y6, Y5
	VPOR      Y7, Y8, Y7
	VPOR      Y7, Y5, Y7
	END_TURN(Y7)
	MOVQ      AX, ret+16(FP)
	RET
