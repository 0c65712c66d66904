#include "textflag.h"

// Each function does at least one turn of its loop.

// SPREAD sets each integer of y, whose lower half is x, to AX.
#define SPREAD(x, y) \
	VMOVD        AX, x; \
	VPBROADCASTD x, y

// REDUCE combines the integers of y, whose lower half is x, into AX. It overwrites X7.
#define REDUCE(op, x, y) \
	VEXTRACTI128 $1, y, X7;    \
	op           X7, x, x;     \
	VPSHUFD      $0x4e, x, X7; \
	op           X7, x, x;     \
	VPSHUFD      $0xb1, x, X7; \
	op           X7, x, x;     \
	VMOVD        x, AX

// LOAD_LANE is an eighth of a gather. The instruction for that is microcode on AMD's processors, and on many of Intel's.
#define LOAD_LANE(i) \
	MOVL         (4*i)(SI)(CX*1), AX; \
	VPBROADCASTD (BX)(AX*4), Y5;      \
	VPBLENDD     $(1<<i), Y5, Y4, Y4

// func pick32(dst, table, at *uint32, vectors int, last, stop uint32) (done int)
TEXT ·pick32(SB), NOSPLIT, $0-48
	MOVQ dst+0(FP), DI
	MOVQ table+8(FP), BX
	MOVQ at+16(FP), SI
	MOVQ vectors+24(FP), DX
	SHLQ $5, DX
	MOVL stop+36(FP), AX
	SPREAD(X1, Y1)
	MOVL last+32(FP), AX
	SPREAD(X0, Y0)
	XORQ CX, CX
	CMPL AX, $8
	JB   small

loop:
	VMOVDQU    (SI)(CX*1), Y2
	VPMINUD    Y0, Y2, Y3
	VPCMPEQD   Y3, Y2, Y3
	VPMOVMSKB  Y3, AX
	INCL       AX
	JNZ        end
	MOVL       (SI)(CX*1), AX
	VMOVD      (BX)(AX*4), X4
	LOAD_LANE(1)
	LOAD_LANE(2)
	LOAD_LANE(3)
	LOAD_LANE(4)
	LOAD_LANE(5)
	LOAD_LANE(6)
	LOAD_LANE(7)
	VPTEST     Y1, Y4
	JNZ        end
	VMOVDQU    Y4, (DI)(CX*1)
	ADDQ       $32, CX
	CMPQ       CX, DX
	JB         loop
	JMP        end

	// The table fits in one vector.
small:
	MOVQ       $0x0706050403020100, AX
	VMOVQ      AX, X2
	VPMOVZXBD  X2, Y2
	VPMINUD    Y0, Y2, Y3
	VPCMPEQD   Y3, Y2, Y3
	VPMASKMOVD (BX), Y3, Y5

smallLoop:
	VMOVDQU (SI)(CX*1), Y2
	VPMINUD Y0, Y2, Y3
	VPXOR   Y2, Y3, Y3
	VPERMD  Y5, Y2, Y4
	VPAND   Y1, Y4, Y2
	VPOR    Y2, Y3, Y3
	VPTEST  Y3, Y3
	JNZ     end
	VMOVDQU Y4, (DI)(CX*1)
	ADDQ    $32, CX
	CMPQ    CX, DX
	JB      smallLoop

end:
	SHRQ $5, CX
	MOVQ CX, done+40(FP)
	VZEROUPPER
	RET

// func add32(vals *uint32, vectors int, n uint32)
TEXT ·add32(SB), NOSPLIT, $0-20
	MOVQ vals+0(FP), DI
	MOVQ vectors+8(FP), DX
	MOVL n+16(FP), AX
	SPREAD(X0, Y0)

loop:
	VPADDD  (DI), Y0, Y1
	VMOVDQU Y1, (DI)
	ADDQ    $32, DI
	DECQ    DX
	JNZ     loop
	VZEROUPPER
	RET

// func bounds32(vals *uint32, vectors int) (lo, hi uint32)
TEXT ·bounds32(SB), NOSPLIT, $0-24
	MOVQ    vals+0(FP), SI
	MOVQ    vectors+8(FP), DX
	VMOVDQU (SI), Y0
	VMOVDQU Y0, Y1

loop:
	VPMINUD (SI), Y0, Y0
	VPMAXUD (SI), Y1, Y1
	ADDQ    $32, SI
	DECQ    DX
	JNZ     loop
	REDUCE(VPMINUD, X0, Y0)
	MOVL    AX, lo+16(FP)
	REDUCE(VPMAXUD, X1, Y1)
	MOVL    AX, hi+20(FP)
	VZEROUPPER
	RET

// func differences32(dst, vals *uint32, vectors int) (done int, all uint32)
TEXT ·differences32(SB), NOSPLIT, $0-36
	MOVQ  dst+0(FP), DI
	MOVQ  vals+8(FP), SI
	MOVQ  vectors+16(FP), DX
	SHLQ  $5, DX
	XORQ  CX, CX
	VPXOR Y0, Y0, Y0

loop:
	VMOVDQU   (SI)(CX*1), Y1
	VMOVDQU   4(SI)(CX*1), Y2
	VPMAXUD   Y1, Y2, Y3
	VPCMPEQD  Y2, Y3, Y3
	VPMOVMSKB Y3, AX
	INCL      AX
	JNZ       end
	VPSUBD    Y1, Y2, Y2
	VPOR      Y2, Y0, Y0
	VMOVDQU   Y2, (DI)(CX*1)
	ADDQ      $32, CX
	CMPQ      CX, DX
	JB        loop

end:
	SHRQ $5, CX
	MOVQ CX, done+24(FP)
	REDUCE(VPOR, X0, Y0)
	MOVL AX, all+32(FP)
	VZEROUPPER
	RET

// func split32(marked *uint64, highs, vals *uint32, vectors int, base, mask, low uint32, how *[256][8]uint8) (n int, all uint32)
TEXT ·split32(SB), NOSPLIT, $0-68
	MOVQ  marked+0(FP), BX
	MOVQ  highs+8(FP), DI
	MOVQ  vals+16(FP), SI
	MOVQ  vectors+24(FP), DX
	MOVL  base+32(FP), AX
	SPREAD(X1, Y1)
	MOVL  mask+36(FP), AX
	SPREAD(X2, Y2)
	MOVL  low+40(FP), AX
	SPREAD(X3, Y3)
	MOVQ  how+48(FP), R8
	VPXOR Y0, Y0, Y0
	VPXOR Y4, Y4, Y4
	XORQ  CX, CX

loop:
	VMOVDQU   (SI), Y5
	VPSUBD    Y1, Y5, Y5
	VPAND     Y2, Y5, Y5
	VPSRLVD   Y3, Y5, Y5
	VPOR      Y5, Y0, Y0
	VPCMPEQD  Y4, Y5, Y6
	VMOVMSKPS Y6, AX
	XORL      $255, AX
	MOVB      AX, (BX)
	VPMOVZXBD (R8)(AX*8), Y6
	VPERMD    Y5, Y6, Y5
	VMOVDQU   Y5, (DI)(CX*4)
	POPCNTL   AX, AX
	ADDQ      AX, CX
	INCQ      BX
	ADDQ      $32, SI
	DECQ      DX
	JNZ       loop
	MOVQ      CX, n+56(FP)
	REDUCE(VPOR, X0, Y0)
	MOVL      AX, all+64(FP)
	VZEROUPPER
	RET

// func pack32(out *byte, vals *uint32, vectors, width int, base uint32, how *packing)
TEXT ·pack32(SB), NOSPLIT, $0-48
	MOVQ    out+0(FP), DI
	MOVQ    vals+8(FP), SI
	MOVQ    vectors+16(FP), DX
	MOVQ    width+24(FP), CX
	MOVL    base+32(FP), AX
	SPREAD(X0, Y0)
	CMPQ    CX, $1
	JE      bits
	MOVL    $1, AX
	SHLL    CX, AX
	SPREAD(X2, Y2)
	DECL    AX
	SPREAD(X1, Y1)
	VPSRLQ  $32, Y1, Y1
	MOVQ    how+40(FP), AX
	VMOVDQU (AX), Y3
	VMOVDQU 32(AX), Y4
	MOVQ    72(AX), R8
	MOVQ    80(AX), R9
	MOVQ    88(AX), R10

loop:
	// Join each pair.
	VMOVDQU  (SI), Y5
	VPSUBD   Y0, Y5, Y5
	VPSRLQ   $32, Y5, Y6
	VPAND    Y1, Y5, Y5
	VPAND    Y1, Y6, Y6
	VPMULUDQ Y2, Y6, Y6
	VPOR     Y6, Y5, Y5

	// Have it start at a whole byte, with the last bits of the pair before.
	VPERMQ       $0x90, Y5, Y6
	VPSLLVQ      Y3, Y5, Y5
	VPSRLVQ      Y4, Y6, Y6
	VPOR         Y6, Y5, Y5
	VEXTRACTI128 $1, Y5, X6
	VMOVQ        X5, (DI)
	VMOVHPS      X5, (DI)(R8*1)
	VMOVQ        X6, (DI)(R9*1)
	VMOVHPS      X6, (DI)(R10*1)
	ADDQ         CX, DI
	ADDQ         $32, SI
	DECQ         DX
	JNZ          loop
	VZEROUPPER
	RET

bits:
	VMOVDQU   (SI), Y5
	VPSUBD    Y0, Y5, Y5
	VPSLLD    $31, Y5, Y5
	VMOVMSKPS Y5, AX
	MOVB      AX, (DI)
	INCQ      DI
	ADDQ      $32, SI
	DECQ      DX
	JNZ       bits
	VZEROUPPER
	RET

// func list32(dst *uint32, words *uint64, bytes, most int, how *[256][8]uint8) (n int)
TEXT ·list32(SB), NOSPLIT, $0-48
	MOVQ  dst+0(FP), DI
	MOVQ  words+8(FP), SI
	MOVQ  bytes+16(FP), DX
	MOVQ  most+24(FP), BX
	MOVQ  how+32(FP), R8
	MOVL  $8, AX
	SPREAD(X1, Y1)
	VPXOR Y0, Y0, Y0
	XORQ  CX, CX

loop:
	MOVBLZX   (SI), AX
	VPMOVZXBD (R8)(AX*8), Y2
	VPADDD    Y0, Y2, Y2
	VPADDD    Y1, Y0, Y0
	VMOVDQU   Y2, (DI)(CX*4)
	POPCNTL   AX, AX
	ADDQ      AX, CX
	CMPQ      CX, BX
	JA        end
	INCQ      SI
	DECQ      DX
	JNZ       loop

end:
	MOVQ CX, n+40(FP)
	VZEROUPPER
	RET

// func lower8(marked *uint64, text *byte, vectors int)
TEXT ·lower8(SB), NOSPLIT, $0-24
	MOVQ marked+0(FP), DI
	MOVQ text+8(FP), SI
	MOVQ vectors+16(FP), DX
	MOVL $0x20202020, AX
	SPREAD(X0, Y0)

	// Adding takes the first of a range to -128, so that one comparison tells what is in it.
	MOVL $0x1f1f1f1f, AX
	SPREAD(X1, Y1)
	MOVL $0x9a9a9a9a, AX
	SPREAD(X2, Y2)
	MOVL $0x50505050, AX
	SPREAD(X3, Y3)
	MOVL $0x8a8a8a8a, AX
	SPREAD(X4, Y4)

loop:
	VPOR      (SI), Y0, Y5
	VPADDB    Y1, Y5, Y6
	VPCMPGTB  Y6, Y2, Y6
	VPADDB    (SI), Y3, Y7
	VPCMPGTB  Y7, Y4, Y7
	VPOR      Y7, Y6, Y6
	VMOVDQU   Y5, (SI)
	VPMOVMSKB Y6, AX
	MOVL      AX, (DI)
	ADDQ      $32, SI
	ADDQ      $4, DI
	DECQ      DX
	JNZ       loop
	VZEROUPPER
	RET

// func collect8(bitmap, flags *byte, vectors int)
TEXT ·collect8(SB), NOSPLIT, $0-24
	MOVQ  bitmap+0(FP), DI
	MOVQ  flags+8(FP), SI
	MOVQ  vectors+16(FP), DX
	VPXOR Y0, Y0, Y0

loop:
	VMOVDQU   (SI), Y1
	VMOVDQU   Y0, (SI)
	VPMOVMSKB Y1, AX
	MOVL      AX, (DI)
	ADDQ      $32, SI
	ADDQ      $4, DI
	DECQ      DX
	JNZ       loop
	VZEROUPPER
	RET

// func hex8(dst, digits *byte, vectors int) (done int)
TEXT ·hex8(SB), NOSPLIT, $0-32
	MOVQ        dst+0(FP), DI
	MOVQ        digits+8(FP), SI
	MOVQ        vectors+16(FP), DX
	MOVL        $0x0f0f0f0f, AX
	SPREAD(X0, Y0)
	MOVL        $0x39393939, AX
	SPREAD(X1, Y1)
	MOVL        $0x01100110, AX
	SPREAD(X2, Y2)
	MOVQ        $0x3736353433323130, AX
	VMOVQ       AX, X3
	MOVQ        $0x6665646362613938, AX
	VPINSRQ     $1, AX, X3, X3
	VINSERTI128 $1, X3, Y3, Y3
	XORQ        CX, CX

loop:
	// A letter is worth nine more than its low bits. As in packHex, the digits are checked by spelling them out again.
	VMOVDQU      (SI), Y4
	VPCMPGTB     Y1, Y4, Y5
	VPAND        Y1, Y5, Y5
	VPADDB       Y4, Y5, Y5
	VPAND        Y0, Y5, Y5
	VPSHUFB      Y5, Y3, Y6
	VPCMPEQB     Y4, Y6, Y6
	VPMOVMSKB    Y6, AX
	INCL         AX
	JNZ          end
	VPMADDUBSW   Y2, Y5, Y5
	VEXTRACTI128 $1, Y5, X6
	VPACKUSWB    X6, X5, X5
	VMOVDQU      X5, (DI)
	ADDQ         $32, SI
	ADDQ         $16, DI
	INCQ         CX
	CMPQ         CX, DX
	JB           loop

end:
	MOVQ CX, done+24(FP)
	VZEROUPPER
	RET

// func undelimit32(dst, src *byte, size int, ends *uint32, n int, start uint32) (ok bool)
TEXT ·undelimit32(SB), NOSPLIT, $0-49
	MOVQ     dst+0(FP), DI
	MOVQ     src+8(FP), SI
	MOVQ     size+16(FP), R8
	MOVQ     ends+24(FP), BX
	MOVQ     n+32(FP), CX
	MOVL     start+40(FP), DX
	ADDQ     SI, R8
	SUBQ     DX, DI
	VPCMPEQB Y1, Y1, Y1

move:
	VMOVDQU   (SI), Y0
	VMOVDQU   Y0, (DI)(DX*1)
	VPCMPEQB  Y0, Y1, Y0
	VPMOVMSKB Y0, AX
	TESTL     AX, AX
	JNZ       found
	ADDQ      $32, SI
	ADDQ      $32, DX
	JMP       move

found:
	BSFL AX, AX
	LEAQ 1(SI)(AX*1), SI
	ADDQ AX, DX
	MOVL DX, (BX)
	ADDQ $4, BX
	DECQ CX
	JZ   done
	CMPQ SI, R8
	JB   move

done:
	SUBQ  SI, R8
	ORQ   R8, CX
	SETEQ ok+48(FP)
	VZEROUPPER
	RET
