#include "textflag.h"

// Each function does at least one turn of its loop.

// func unpack32(out *uint32, in *byte, vectors, width int, how *unpacking)
TEXT ·unpack32(SB), NOSPLIT, $0-40
	MOVQ         out+0(FP), DI
	MOVQ         in+8(FP), SI
	MOVQ         vectors+16(FP), DX
	MOVQ         width+24(FP), CX
	MOVQ         how+32(FP), AX
	VMOVDQU      (AX), Y0
	VMOVDQU      32(AX), Y1
	MOVL         $1, AX
	SHLL         CX, AX
	DECL         AX
	VMOVD        AX, X2
	VPBROADCASTD X2, Y2
	MOVQ         CX, BX
	SHRQ         $1, BX

loop:
	VMOVDQU     (SI), X3
	VINSERTI128 $1, (SI)(BX*1), Y3, Y3
	VPSHUFB     Y0, Y3, Y3
	VPSRLVD     Y1, Y3, Y3
	VPAND       Y2, Y3, Y3
	VMOVDQU     Y3, (DI)
	ADDQ        CX, SI
	ADDQ        $32, DI
	DECQ        DX
	JNZ         loop
	VZEROUPPER
	RET

// func greatest32(vals *uint32, pairs int) uint32
TEXT ·greatest32(SB), NOSPLIT, $0-20
	MOVQ  vals+0(FP), SI
	MOVQ  pairs+8(FP), DX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

loop:
	VPMAXUD (SI), Y0, Y0
	VPMAXUD 32(SI), Y1, Y1
	ADDQ    $64, SI
	DECQ    DX
	JNZ     loop

	VPMAXUD      Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPMAXUD      X1, X0, X0
	VPSHUFD      $0x4e, X0, X1
	VPMAXUD      X1, X0, X0
	VPSHUFD      $0xb1, X0, X1
	VPMAXUD      X1, X0, X0
	VMOVD        X0, AX
	MOVL         AX, ret+16(FP)
	VZEROUPPER
	RET

// Packing works within each half of a vector, so its result must be put back in order.

// func narrow8(out *uint8, in *uint32, vectors int)
TEXT ·narrow8(SB), NOSPLIT, $0-24
	MOVQ      out+0(FP), DI
	MOVQ      in+8(FP), SI
	MOVQ      vectors+16(FP), DX
	MOVQ      $0x0703060205010400, AX
	VMOVQ     AX, X0
	VPMOVZXBD X0, Y0

loop:
	VMOVDQU   (SI), Y1
	VMOVDQU   64(SI), Y2
	VPACKUSDW 32(SI), Y1, Y1
	VPACKUSDW 96(SI), Y2, Y2
	VPACKUSWB Y2, Y1, Y1
	VPERMD    Y1, Y0, Y1
	VMOVDQU   Y1, (DI)
	ADDQ      $128, SI
	ADDQ      $32, DI
	DECQ      DX
	JNZ       loop
	VZEROUPPER
	RET

// func narrow16(out *uint16, in *uint32, vectors int)
TEXT ·narrow16(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ in+8(FP), SI
	MOVQ vectors+16(FP), DX

loop:
	VMOVDQU   (SI), Y1
	VPACKUSDW 32(SI), Y1, Y1
	VPERMQ    $0xd8, Y1, Y1
	VMOVDQU   Y1, (DI)
	ADDQ      $64, SI
	ADDQ      $32, DI
	DECQ      DX
	JNZ       loop
	VZEROUPPER
	RET

// func patch32(out, highs *uint32, bitmap *byte, vectors, low int, how *[256][8]int8) (used int)
TEXT ·patch32(SB), NOSPLIT, $0-56
	MOVQ         out+0(FP), DI
	MOVQ         highs+8(FP), SI
	MOVQ         bitmap+16(FP), BX
	MOVQ         vectors+24(FP), DX
	MOVQ         low+32(FP), AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0
	MOVQ         how+40(FP), R8
	XORQ         CX, CX

loop:
	MOVBLZX   (BX), AX
	VPMOVSXBD (R8)(AX*8), Y1
	VPERMD    (SI)(CX*4), Y1, Y2

	// An integer that takes no high has -1 in Y1, which shifts everything out.
	VPSRAD  $31, Y1, Y1
	VPOR    Y0, Y1, Y1
	VPSLLVD Y1, Y2, Y2
	VPOR    (DI), Y2, Y2
	VMOVDQU Y2, (DI)
	POPCNTL AX, AX
	ADDQ    AX, CX
	INCQ    BX
	ADDQ    $32, DI
	DECQ    DX
	JNZ     loop
	MOVQ    CX, used+48(FP)
	VZEROUPPER
	RET
