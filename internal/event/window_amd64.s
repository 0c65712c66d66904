#include "go_asm.h"
#include "textflag.h"
#include "texts_amd64.h"

// In the kernels:
//	SI   data        R8   cursors      R9   their number    BX  how many are done
//	DI   ended       R10  v.rows       R11  the array for the values, both from v.count on
//	AX   a cursor    CX   its index

#define BEGIN(array, shift) \
	MOVQ v+0(FP), AX;                \
	MOVQ data+8(FP), SI;             \
	MOVQ cursors_base+16(FP), R8;    \
	MOVQ cursors_len+24(FP), R9;     \
	MOVQ ended+40(FP), DI;           \
	MOVQ windowValues_count(AX), R11; \
	MOVQ windowValues_rows(AX), R10; \
	LEAQ (R10)(R11*4), R10;          \
	SHLQ $shift, R11;                \
	ADDQ array(AX), R11;             \
	XORL BX, BX

// NEXT takes AX at the end of a value.
#define NEXT \
	MOVQ AX, (DI)(BX*8);  \
	SHRQ $32, AX;         \
	MOVL AX, (R10)(BX*4); \
	INCQ BX;              \
	CMPQ BX, R9;          \
	JNE  next

// func readShorts(v *windowValues, data *byte, cursors []cursor, ended *cursor) int
TEXT ·readShorts(SB), NOSPLIT, $0-56
	BEGIN(windowValues_shorts, 4)
	BEGIN_TEXTS
	LEAQ ·shortForms(SB), R12
	MOVL $'"', R13

next:
	MOVQ    (R8)(BX*8), AX
	MOVL    AX, CX
	ADDQ    SI, CX
	CMPB    R13, (CX)
	JNE     done
	VMOVDQU 1(CX), X0
	FIND_UNPLAIN(X0, X1, X2, X5, X6, X7)
	JCS     done
	CMPB    R13, 1(CX)(DX*1)
	JNE     done
	LEAQ    2(AX)(DX*1), AX
	SHLL    $5, DX
	ADDQ    R12, DX
	VPAND   (DX), X0, X0
	VPOR    16(DX), X0, X0
	VMOVDQU X0, (R11)
	ADDQ    $16, R11
	NEXT

done:
	MOVQ BX, ret+48(FP)
	RET

// func readTexts(v *windowValues, data *byte, cursors []cursor, ended *cursor) int
TEXT ·readTexts(SB), NOSPLIT, $0-56
	BEGIN(windowValues_numbers, 3)
	BEGIN_TEXTS
	VPBROADCASTD X5, Y5
	VPBROADCASTD X6, Y6
	VPBROADCASTD X7, Y7

next:
	MOVQ (R8)(BX*8), AX
	MOVL AX, CX
	CMPB (SI)(CX*1), $'"'
	JNE  done
	INCL CX
	MOVL CX, R12

more:
	// The line's newline ends this loop at the latest.
	VMOVDQU   (SI)(R12*1), Y0
	ADDL      $32, R12
	FIND_UNPLAIN(Y0, Y1, Y2, Y5, Y6, Y7)
	JCS       more
	LEAQ      -32(R12)(DX*1), R12
	CMPB      (SI)(R12*1), $'"'
	JNE       done
	SUBQ      CX, AX
	LEAQ      2(AX)(R12*1), AX
	SHLQ      $32, R12
	ORQ       CX, R12
	MOVQ      R12, (R11)(BX*8)
	NEXT

done:
	VZEROUPPER
	MOVQ BX, ret+48(FP)
	RET

// func readDecimals(v *windowValues, data *byte, cursors []cursor, ended *cursor) int
TEXT ·readDecimals(SB), NOSPLIT, $0-56
	BEGIN(windowValues_numbers, 3)
	MOVQ windowValues_places(AX), R14
	ADDQ windowValues_count(AX), R14
	SPLAT(0x30303030, X2)
	SPLAT(0x76767676, X3)
	SPLAT(0x010a010a, X4)
	SPLAT(0x00010064, X5)
	SPLAT(0x00012710, X6)

next:
	// R15 is 1 after a minus sign. R12 counts the digits before any point, and DX all the characters.
	MOVQ      (R8)(BX*8), AX
	MOVL      AX, CX
	ADDQ      SI, CX
	XORL      R15, R15
	CMPB      (CX), $'-'
	SETEQ     R15
	ADDQ      R15, CX
	VMOVDQU   (CX), X0
	VPSUBB    X2, X0, X0
	VPADDUSB  X3, X0, X1
	VPMOVMSKB X1, DX            // of all but digits
	TZCNTL    DX, R12
	JLS       done              // for none, or 16
	BLSRL     DX, R13
	CMPB      (CX)(R12*1), $'.'
	CMOVLEQ   R13, DX
	TZCNTL    DX, DX
	JCS       done
	CMPB      -1(CX)(DX*1), $'.'
	JEQ       done
	MOVBLZX   (CX)(DX*1), R13
	ORL       $0x20, R13
	CMPL      R13, $'e'
	JEQ       done
	MOVWLZX   (CX), R13         // a zero, and then a digit
	ROLW      $8, R13
	SUBL      $0x3030, R13
	CMPL      R13, $10
	JCS       done

	ADDQ    DX, AX
	ADDQ    R15, AX
	MOVL    DX, R13
	SUBL    R12, R13
	SUBL    $1, R13
	ADCL    $0, R13
	MOVB    R13, (R14)(BX*1)
	SHLL    $4, R12
	ADDL    R12, DX
	SHLL    $4, DX
	LEAQ    ·digitOrders(SB), R12
	VPSHUFB (R12)(DX*1), X0, X0

	// Pairs of digits, then fours, eights and all 16.
	VPMADDUBSW X4, X0, X0
	VPMADDWD   X5, X0, X0
	VPACKUSDW  X0, X0, X0
	VPMADDWD   X6, X0, X0
	VMOVQ      X0, DX
	MOVL       DX, R12
	SHRQ       $32, DX
	IMUL3Q     $100000000, R12, R12
	ADDQ       R12, DX
	SUBQ       R15, DX
	NEGQ       R15
	XORQ       R15, DX
	MOVQ       DX, (R11)(BX*8)
	NEXT

done:
	MOVQ BX, ret+48(FP)
	RET

// func readBools(v *windowValues, data *byte, cursors []cursor, ended *cursor) int
TEXT ·readBools(SB), NOSPLIT, $0-56
	BEGIN(windowValues_numbers, 3)

next:
	// DX is 1 if it begins with an f, which is then left out of the comparison.
	MOVQ   (R8)(BX*8), AX
	MOVL   AX, CX
	ADDQ   SI, CX
	XORL   DX, DX
	CMPB   (CX), $'f'
	SETEQ  DX
	IMUL3L $(0x65736c61-0x65757274), DX, R12
	ADDL   $0x65757274, R12 // "true", or else "alse"
	CMPL   R12, (CX)(DX*1)
	JNE    done
	LEAQ   4(AX)(DX*1), AX
	XORL   $1, DX
	MOVQ   DX, (R11)(BX*8)
	NEXT

done:
	MOVQ BX, ret+48(FP)
	RET

// func partitionByHead(l *link, data *byte, cursors []cursor, taken *cursor) int
TEXT ·partitionByHead(SB), NOSPLIT, $0-56
	MOVQ    l+0(FP), AX
	VMOVDQU link_head(AX), Y1
	MOVL    link_headBits(AX), R10
	MOVL    link_length(AX), R11
	MOVQ    data+8(FP), SI
	MOVQ    cursors_base+16(FP), R8
	MOVQ    cursors_len+24(FP), R9
	MOVQ    taken+40(FP), DI
	LEAQ    (R8)(R9*8), R13
	NEGQ    R9
	MOVQ    cursors_len+24(FP), BX
	LEAQ    (DI)(BX*8), DX

allSoFar:
	MOVQ      (R13)(R9*8), AX
	MOVL      AX, CX
	VPCMPEQB  (SI)(CX*1), Y1, Y0
	VPMOVMSKB Y0, CX
	ANDNL     R10, CX, CX
	JNZ       some
	ADDQ      R11, AX
	MOVQ      AX, (DX)(R9*8)
	INCQ      R9
	JNZ       allSoFar
	JMP       done

some:
	ADDQ R9, BX   // taken
	XORL R12, R12 // left

next:
	// The cursor is written to both lists, and the carry says which keeps it.
	MOVQ      (R13)(R9*8), AX
	MOVL      AX, CX
	VPCMPEQB  (SI)(CX*1), Y1, Y0
	VPMOVMSKB Y0, CX
	ANDNL     R10, CX, CX
	MOVQ      AX, (R8)(R12*8)
	ADDQ      R11, AX
	MOVQ      AX, (DI)(BX*8)
	CMPL      CX, $1
	ADCL      $0, BX
	NEGL      CX
	ADCL      $0, R12
	INCQ      R9
	JNZ       next

done:
	VZEROUPPER
	MOVQ BX, ret+48(FP)
	RET
