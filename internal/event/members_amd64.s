#include "go_asm.h"
#include "textflag.h"

// Throughout:
//	SI   the separator before the member     DI   the place that is being read
//	R8   the last separator with a window    R9   keys
//	R10  the guess for this member           R11  row + 1
//	R12  the separator that must be there    R13  the run
//	AX   the member's key                    BX   its address
//	R14  its stage                           R15  the next place in that
//	X5, X6, X7: quotes, backslashes, spaces

// COMPARE_KEY sets AX and BX to a guess's key, and ZF if the text in X0 and X1 begins with its spelling.
#define COMPARE_KEY(offset) \
	MOVL     offset(R10), AX;                         \
	IMUL3Q   $key__size, AX, BX;                      \
	ADDQ     R9, BX;                                  \
	MOVOU    (key_literal+literal_head)(BX), X2;      \
	MOVOU    (key_literal+literal_head+16)(BX), X3;   \
	PCMPEQB  X0, X2;                                  \
	PCMPEQB  X1, X3;                                  \
	PMOVMSKB X2, CX;                                  \
	PMOVMSKB X3, DX;                                  \
	SHLL     $16, DX;                                 \
	ORL      DX, CX;                                  \
	NOTL     CX;                                      \
	TESTL    CX, (key_literal+literal_headBits)(BX)

// FIND_UNPLAIN sets CX to the index in X0 of the first quote, backslash, control character
// or byte that is not ASCII, or else sets ZF. Bytes compare as signed, so the last two are below a space.
#define FIND_UNPLAIN \
	MOVO     X0, X1;  \
	MOVO     X0, X2;  \
	MOVO     X7, X3;  \
	PCMPEQB  X5, X1;  \
	PCMPEQB  X6, X2;  \
	PCMPGTB  X0, X3;  \
	POR      X2, X1;  \
	POR      X3, X1;  \
	PMOVMSKB X1, CX;  \
	BSFL     CX, CX

// READ_DIGITS is leadingDigits for one to seven digits at DI. It leaves their value in DX
// and their count in CX, and moves DI past them. It overwrites R12.
// For none or eight it gives the member back.
#define READ_DIGITS \
	MOVQ  (DI), DX;                 \
	XORQ  digitWords<>+0(SB), DX;   \
	MOVQ  digitWords<>+8(SB), CX;   \
	ADDQ  DX, CX;                   \
	ORQ   DX, CX;                   \
	ANDQ  digitWords<>+16(SB), CX;  \
	BSFQ  CX, CX;                   \
	JZ    giveBack;                 \
	SHRL  $3, CX;                   \
	JZ    giveBack;                 \
	ADDQ  CX, DI;                   \
	MOVQ  CX, R12;                  \
	SHLL  $3, CX;                   \
	NEGL  CX;                       \
	SHLQ  CX, DX;                   \
	IMUL3Q $2561, DX, DX;           \
	SHRQ  $8, DX;                   \
	ANDQ  digitWords<>+24(SB), DX;  \
	IMUL3Q $6553601, DX, DX;        \
	SHRQ  $16, DX;                  \
	ANDQ  digitWords<>+32(SB), DX;  \
	IMULQ digitWords<>+40(SB), DX;  \
	SHRQ  $32, DX;                  \
	MOVQ  R12, CX

DATA digitWords<>+0(SB)/8, $0x3030303030303030
DATA digitWords<>+8(SB)/8, $0x7676767676767676
DATA digitWords<>+16(SB)/8, $0x8080808080808080
DATA digitWords<>+24(SB)/8, $0x00ff00ff00ff00ff
DATA digitWords<>+32(SB)/8, $0x0000ffff0000ffff
DATA digitWords<>+40(SB)/8, $42949672960001
GLOBL digitWords<>(SB), RODATA|NOPTR, $48

DATA stringBytes<>+0(SB)/8, $0x2222222222222222
DATA stringBytes<>+8(SB)/8, $0x2222222222222222
DATA stringBytes<>+16(SB)/8, $0x5c5c5c5c5c5c5c5c
DATA stringBytes<>+24(SB)/8, $0x5c5c5c5c5c5c5c5c
DATA stringBytes<>+32(SB)/8, $0x2020202020202020
DATA stringBytes<>+40(SB)/8, $0x2020202020202020
GLOBL stringBytes<>(SB), RODATA|NOPTR, $48

// func stageMembers(r *run, data []byte, keys []key, row uint32)
TEXT ·stageMembers(SB), NOSPLIT, $0-60
	MOVQ   r+0(FP), R13
	MOVQ   data_base+8(FP), SI
	MOVQ   data_len+16(FP), R8
	LEAQ   -const_windowBytes(SI)(R8*1), R8
	ADDQ   run_at(R13), SI
	MOVQ   keys_base+32(FP), R9
	MOVL   row+56(FP), R11
	INCL   R11
	MOVOU  stringBytes<>+0(SB), X5
	MOVOU  stringBytes<>+16(SB), X6
	MOVOU  stringBytes<>+32(SB), X7
	MOVL   run_last(R13), AX
	IMUL3Q $key__size, AX, BX
	ADDQ   R9, BX
	CMPB   run_first(R13), $0
	JEQ    afterMember
	LEAQ   key_first(BX), R10
	MOVL   $'{', R12
	JMP    member

staged:
	// DI is the end of the value, which is in the stage.
	LEAL -1(R11), CX
	MOVL CX, stage_rows(R14)(R15*4)
	INCL R15
	MOVB R15, key_staged(BX)
	MOVL R11, key_seen(BX)
	MOVL AX, run_last(R13)
	MOVB $0, run_first(R13)
	INCQ run_taken(R13)
	MOVQ DI, SI

afterMember:
	LEAQ key_next(BX), R10
	MOVL $',', R12

member:
	CMPQ SI, R8
	JGT  noKey
	CMPB R12, (SI)
	JNE  noKey
	LEAQ 1(SI), DI
	CMPB (DI), $' '
	JNE  key
	INCQ DI

key:
	MOVOU (DI), X0
	MOVOU 16(DI), X1
	COMPARE_KEY(0)
	JZ    guessed
	COMPARE_KEY(4)
	JZ    guessed
	COMPARE_KEY(8)
	JZ    guessed
	COMPARE_KEY(12)
	JNZ   noKey

guessed:
	// A length of zero, which is no key's, wraps around and so is too long as well.
	CMPL R11, key_seen(BX)
	JEQ  noKey
	MOVL (key_literal+literal_length)(BX), CX
	LEAL -1(CX), DX
	CMPL DX, $const_maxStagedKeyBytes
	JCC  noKey
	ADDQ CX, DI
	CMPB (DI), $' '
	JNE  value
	INCQ DI

value:
	MOVQ    DI, R10 // The guess has been used, so this now keeps where the value begins.
	MOVQ    key_stage(BX), R14
	MOVBLZX key_staged(BX), R15
	CMPL    R15, $const_stageValues
	JEQ     giveBack
	MOVBLZX key_kind(BX), CX
	CMPL    CX, $const_shortTexts
	JNE     notShortText
	CMPB    (DI), $'"'
	JNE     giveBack
	MOVOU   1(DI), X0
	FIND_UNPLAIN
	JZ      giveBack
	LEAQ    2(DI)(CX*1), DI
	CMPB    -1(DI), $'"'
	JNE     giveBack
	SHLL    $5, CX
	LEAQ    ·shortForms(SB), DX
	MOVOU   (DX)(CX*1), X1
	MOVOU   16(DX)(CX*1), X2
	PAND    X1, X0
	POR     X2, X0
	LEAL    (R15)(R15*1), CX
	MOVOU   X0, stage_shorts(R14)(CX*8)
	JMP     staged

notShortText:
	CMPL CX, $const_decimals
	JNE  notDecimal
	READ_DIGITS
	MOVB $0, stage_places(R14)(R15*1)
	CMPB (R10), $'0'
	JEQ  leadingZero

wholePart:
	MOVQ DX, stage_numbers(R14)(R15*8)
	CMPB (DI), $'.'
	JNE  exponent
	INCQ DI
	READ_DIGITS
	MOVB  CX, stage_places(R14)(R15*1)
	LEAQ  ·tens(SB), R12
	MOVQ  (R12)(CX*8), CX
	IMULQ stage_numbers(R14)(R15*8), CX
	ADDQ  DX, CX
	MOVQ  CX, stage_numbers(R14)(R15*8)

exponent:
	MOVBLZX (DI), CX
	ORL     $0x20, CX
	CMPL    CX, $'e'
	JNE     staged
	JMP     giveBack

leadingZero:
	CMPL CX, $1
	JEQ  wholePart
	JMP  giveBack

notDecimal:
	CMPL CX, $const_anyTexts
	JNE  notText
	CMPB (DI), $'"'
	JNE  giveBack
	INCQ DI
	LEAQ (const_windowBytes-16)(R8), R12 // the last place with 16 bytes to read

moreText:
	CMPQ  DI, R12
	JGT   giveBack
	MOVOU (DI), X0
	ADDQ  $16, DI
	FIND_UNPLAIN
	JZ    moreText
	LEAQ  -16(DI)(CX*1), DI
	CMPB  (DI), $'"'
	JNE   giveBack
	LEAQ  1(R10), CX
	MOVQ  DI, DX
	SUBQ  data_base+8(FP), CX
	SUBQ  data_base+8(FP), DX
	SHLQ  $32, DX
	ORQ   CX, DX
	MOVQ  DX, stage_numbers(R14)(R15*8)
	INCQ  DI
	JMP   staged

notText:
	// Which of the two it is can't be predicted, so DX becomes 1 for true without a branch.
	CMPL    CX, $const_booleans
	JNE     giveBack
	XORL    DX, DX
	CMPL    (DI), $0x65757274 // "true"
	SETEQ   DX
	MOVQ    DX, stage_numbers(R14)(R15*8)
	MOVQ    $0x65736c6166, CX // "false"
	XORQ    (DI), CX
	SHLQ    $24, CX
	SETEQ   CX
	ORB     DX, CX
	JZ      giveBack
	ADDQ    $5, DI
	SUBQ    DX, DI
	JMP     staged

noKey:
	XORL AX, AX

giveBack:
	MOVL AX, run_next(R13)
	SUBQ data_base+8(FP), R10
	MOVQ R10, run_valueAt(R13)
	SUBQ data_base+8(FP), SI
	MOVQ SI, run_at(R13)
	RET
