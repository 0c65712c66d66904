#include "go_asm.h"
#include "textflag.h"

// Throughout:
//	SI   the next byte to read       R8   the last place with 8 bytes to read
//	DI   the next byte to write      R9   the last place with Slack to write
//	BX   the bits                    R10  their count, in its lowest byte
//	R11  the codes                   R12  the start of the text
//	AX   the entry for the next symbol
//
// The lowest byte of an entry is the bits that it takes, so the entry itself serves to shift and to subtract.

// REFILL is stream.refill. It leaves all 64 bits true to the input, though it counts only 56 or more.
#define REFILL \
	SHLXQ R10, (SI), CX; \
	ORQ   CX, BX;        \
	MOVL  R10, CX;       \
	NOTL  CX;            \
	ANDL  $63, CX;       \
	SHRL  $3, CX;        \
	ADDQ  CX, SI;        \
	ORL   $56, R10

#define FIND_SYMBOL \
	MOVL BX, AX;                         \
	ANDL $((1<<const_symbolBits)-1), AX; \
	MOVL (codes_symbols+code_table)(R11)(AX*4), AX

#define PUT_LITERAL \
	SHRXQ AX, BX, BX; \
	SUBL  AX, R10;    \
	SHRL  $16, AX;    \
	MOVB  AX, (DI);   \
	INCQ  DI;         \
	FIND_SYMBOL

// VALUE is entry.value. It leaves the result in place of the entry.
#define VALUE(entry, bits) \
	BZHIQ entry, bits, bits; \
	RORXL $8, entry, CX;     \
	SHRXQ CX, bits, bits;    \
	SHRL  $16, entry;        \
	ADDL  bits, entry

// func usualSymbols(s *stream, c *codes)
TEXT ·usualSymbols(SB), NOSPLIT, $0-16
	MOVQ s+0(FP), AX
	MOVQ c+8(FP), R11
	MOVQ stream_in(AX), SI
	MOVQ (stream_in+8)(AX), R8
	LEAQ -8(SI)(R8*1), R8
	ADDQ stream_read(AX), SI
	MOVQ stream_out(AX), R12
	MOVQ (stream_out+8)(AX), DI
	MOVQ (stream_out+16)(AX), R9
	ADDQ R12, DI
	LEAQ -const_Slack(R12)(R9*1), R9
	ADDQ stream_start(AX), R12
	MOVQ stream_bits(AX), BX
	MOVQ stream_count(AX), R10
	CMPQ SI, R8
	JGT  done
	REFILL
	FIND_SYMBOL

	// A round uses at most 39 bits, so the next symbol can be looked up before the next refill.
	PCALIGN $32

next:
	CMPQ  SI, R8
	JGT   done
	CMPQ  DI, R9
	JGT   done
	REFILL
	TESTL $const_isLiteral, AX
	JZ    match
	PUT_LITERAL
	TESTL $const_isLiteral, AX
	JZ    next
	PUT_LITERAL
	TESTL $const_isLiteral, AX
	JZ    next
	PUT_LITERAL
	JMP   next

match:
	TESTL $const_unusual, AX
	JNZ   done
	SHRXQ AX, BX, R13
	MOVL  R13, DX
	ANDL  $((1<<const_distanceBits)-1), DX
	MOVL  (codes_distances+code_table)(R11)(DX*4), DX
	TESTL $const_unusual, DX
	JNZ   done
	SHRXQ DX, R13, R14
	LEAL  (AX)(DX*1), R15
	VALUE(DX, R13)
	MOVQ  DI, R13
	SUBQ  DX, R13
	CMPQ  R13, R12
	JLT   done

	// Only now is the match taken. DX is its distance and R13 its source. R14 will be its end.
	VALUE(AX, BX)
	MOVQ R14, BX
	SUBL R15, R10
	LEAQ (DI)(AX*1), R14
	FIND_SYMBOL
	CMPL DX, $16
	JLT  byteByByte

wide:
	MOVOU (R13), X0
	MOVOU X0, (DI)
	MOVOU 16(R13), X0
	MOVOU X0, 16(DI)
	MOVOU 32(R13), X0
	MOVOU X0, 32(DI)
	ADDQ  $48, R13
	ADDQ  $48, DI
	CMPQ  DI, R14
	JLT   wide
	MOVQ  R14, DI
	JMP   next

byteByByte:
	MOVBLZX (R13), CX
	MOVB    CX, (DI)
	INCQ    R13
	INCQ    DI
	CMPQ    DI, R14
	JLT     byteByByte
	JMP     next

done:
	MOVQ    s+0(FP), AX
	SUBQ    stream_in(AX), SI
	MOVQ    SI, stream_read(AX)
	SUBQ    stream_out(AX), DI
	MOVQ    DI, (stream_out+8)(AX)
	MOVQ    BX, stream_bits(AX)
	MOVBLZX R10, R10
	MOVQ    R10, stream_count(AX)
	RET
