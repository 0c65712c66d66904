#include "go_asm.h"
#include "textflag.h"

// Throughout:
//	R8   s                         R9   the sequences left, which also indexes s.offsets
//	SI   the next literal          DI   the next byte to write
//	R10, R11, R12  the states of the literals' length, the match's length, and the offset
//	R13  the address, in bits, of the lowest of the next 56 bits
// For one sequence:
//	BX   its bits                  R14  its literals     R15  its length     AX  its offset

#define LITERALS (sequences_tables+const_literalLength*table__size)
#define LENGTHS (sequences_tables+const_matchLength*table__size)
#define OFFSETS (sequences_tables+const_offset*table__size)
#define RECENT(i) (sequences_offsets+4*i)(R8)(R9*4)

#define FIRST_BIT 0(SP)
#define LITERALS_END 8(SP)
#define TEXT_START 16(SP)
#define ROOM_END 24(SP)

#define NEXT_STATE(table, state) \
	MOVBLZX (table+const_entryStateBits)(R8)(state*8), CX; \
	MOVWLZX (table+const_entryNext)(R8)(state*8), state;   \
	BZHIL   CX, BX, AX;                               \
	SHRXQ   CX, BX, BX;                               \
	ADDL    AX, state

#define LENGTH(value) \
	BZHIL value, BX, AX; \
	SHRXQ value, BX, BX; \
	SHRL  $8, value;     \
	ADDL  AX, value

// func usualSequences(s *sequences, run int) (undone int)
TEXT ·usualSequences(SB), NOSPLIT, $32-24
	MOVQ s+0(FP), R8
	MOVQ run+8(FP), R9
	MOVQ sequences_in(R8), AX
	MOVQ sequences_unread(R8), R13
	LEAQ -56(R13)(AX*8), R13
	MOVQ sequences_first(R8), CX
	LEAQ -56(CX)(AX*8), CX
	MOVQ CX, FIRST_BIT
	MOVQ sequences_literals(R8), SI
	MOVQ (sequences_literals+8)(R8), AX
	ADDQ SI, AX
	MOVQ AX, LITERALS_END
	MOVQ sequences_out(R8), DI
	MOVQ sequences_start(R8), AX
	ADDQ DI, AX
	MOVQ AX, TEXT_START
	MOVQ (sequences_out+16)(R8), AX
	LEAQ -const_Slack(DI)(AX*1), AX
	MOVQ AX, ROOM_END
	ADDQ (sequences_out+8)(R8), DI
	MOVL (sequences_states+4*const_literalLength)(R8), R10
	MOVL (sequences_states+4*const_matchLength)(R8), R11
	MOVL (sequences_states+4*const_offset)(R8), R12

	// All of a sequence's bits are taken at once, and the states' come lowest. So the next
	// entries, which everything waits for, are found before the values are.
	PCALIGN $64

next:
	MOVBLZX (LITERALS+const_entryAllBits)(R8)(R10*8), DX
	ADDB    (LENGTHS+const_entryAllBits)(R8)(R11*8), DX
	ADDB    (OFFSETS+const_entryAllBits)(R8)(R12*8), DX
	CMPQ    R13, FIRST_BIT
	JLT     done
	CMPL    DX, $56
	JHI     done
	MOVQ    R13, BX
	SHRQ    $3, BX
	MOVL    R13, CX
	ORL     $56, CX
	SUBL    DX, CX
	SUBQ    DX, R13
	SHRXQ   CX, (BX), BX

	MOVL  (LITERALS+const_entryValue)(R8)(R10*8), R14
	MOVL  (LENGTHS+const_entryValue)(R8)(R11*8), R15
	MOVL  (OFFSETS+const_entryValue)(R8)(R12*8), DX
	NEXT_STATE(OFFSETS, R12)
	NEXT_STATE(LENGTHS, R11)
	NEXT_STATE(LITERALS, R10)
	LENGTH(R14)
	LENGTH(R15)
	BZHIL DX, BX, AX
	BTSL  DX, AX
	DECQ  R9
	SUBL  $3, AX
	JLS   recent

	// BX is where the match goes, CX its end, and DX its source.
execute:
	MOVL    AX, RECENT(0)
	LEAQ    (SI)(R14*1), DX
	CMPQ    DX, LITERALS_END
	JHI     pending
	LEAQ    (DI)(R14*1), BX
	LEAQ    (BX)(R15*1), CX
	CMPQ    CX, ROOM_END
	JHI     pending
	MOVQ    BX, DX
	SUBQ    AX, DX
	CMPQ    DX, TEXT_START
	JLT     pending
	VMOVDQU (SI), Y0
	VMOVDQU Y0, (DI)
	CMPL    R14, $32
	JHI     manyLiterals

match:
	ADDQ R14, SI
	MOVQ CX, DI
	CMPL AX, $32
	JCS  near

wide:
	VMOVDQU (DX), Y0
	VMOVDQU Y0, (BX)
	VMOVDQU 32(DX), Y0
	VMOVDQU Y0, 32(BX)
	SUBL    $64, R15
	JHI     wider

executed:
	TESTQ R9, R9
	JNZ   next
	JMP   done

wider:
	ADDQ $64, DX
	ADDQ $64, BX
	JMP  wide

near:
	CMPL R15, AX
	JLS  wide

byteByByte:
	MOVBLZX (DX), AX
	MOVB    AX, (BX)
	INCQ    DX
	INCQ    BX
	CMPQ    BX, DI
	JCS     byteByByte
	JMP     executed

manyLiterals:
	VMOVDQU 32(SI), Y0
	VMOVDQU Y0, 32(DI)
	ADDQ    $32, SI
	ADDQ    $32, DI
	SUBL    $32, R14
	CMPL    R14, $32
	JHI     manyLiterals
	JMP     match

	// RECENT(1) to RECENT(3) are the last three. CX says which is meant, and 3 is the latest less one.
recent:
	CMPL    R14, $1
	ADCL    $2, AX
	MOVL    AX, CX
	MOVL    RECENT(1), BX
	MOVL    RECENT(2), DX
	LEAL    -1(BX), AX
	CMPL    CX, $2
	CMOVLEQ RECENT(3), AX
	CMPL    CX, $1
	CMOVLEQ DX, AX
	CMOVLCS BX, AX
	CMOVLCS DX, BX
	CMOVLLS RECENT(3), DX
	MOVL    BX, RECENT(1)
	MOVL    DX, RECENT(2)
	TESTL   AX, AX
	JNZ     execute
	MOVL    AX, RECENT(0)

pending:
	MOVL R14, (sequences_pending+sequence_literals)(R8)
	MOVL AX, (sequences_pending+sequence_offset)(R8)
	MOVL R15, (sequences_pending+sequence_length)(R8)

done:
	VZEROUPPER
	MOVL R10, (sequences_states+4*const_literalLength)(R8)
	MOVL R11, (sequences_states+4*const_matchLength)(R8)
	MOVL R12, (sequences_states+4*const_offset)(R8)
	SUBQ FIRST_BIT, R13
	ADDQ sequences_first(R8), R13
	MOVQ R13, sequences_unread(R8)
	SUBQ sequences_out(R8), DI
	MOVQ DI, (sequences_out+8)(R8)
	MOVQ SI, AX
	SUBQ sequences_literals(R8), AX
	MOVQ SI, sequences_literals(R8)
	SUBQ AX, (sequences_literals+8)(R8)
	SUBQ AX, (sequences_literals+16)(R8)
	MOVQ R9, undone+16(FP)
	RET
