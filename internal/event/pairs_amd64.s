#include "go_asm.h"
#include "textflag.h"

// Throughout:
//	R8   the run       R9   the source       R10  the last name       SI  the pair's place
//	R11  a small pair's tag and its name's, as they begin it
// For one pair:
//	BX   its name      DI   its value's place      R12  its end      R13  the value's length
//	R14  the stage     R15  the next place in that

// GUESS sets BX to a guess, and ZF if the text in Y0 and Y2 begins with its head.
#define GUESS(i) \
	MOVQ      (Name_next+8*i)(R10), BX;                  \
	TESTQ     BX, BX;                                    \
	JZ        done;                                      \
	VPCMPEQB  (Name_head+pairHead_bytes)(BX), Y0, Y1;    \
	VPCMPEQB  (Name_head+pairHead_bytes+32)(BX), Y2, Y3; \
	VPMOVMSKB Y1, AX;                                    \
	VPMOVMSKB Y3, CX;                                    \
	SHLQ      $32, CX;                                   \
	ORQ       CX, AX;                                    \
	ANDNQ     (Name_head+pairHead_bits)(BX), AX, AX

// func stagePairs(run *pairRun, source *byte, last *Name) *Name
TEXT ·stagePairs(SB), NOSPLIT, $0-32
	MOVQ    run+0(FP), R8
	MOVQ    source+8(FP), R9
	MOVQ    last+16(FP), R10
	MOVQ    pairRun_at(R8), SI
	MOVBLZX (pairRun_Pairs+Pairs_Tag)(R8), R11
	ORL     $((1<<3|2)<<16), R11

pair:
	CMPQ    SI, pairRun_stop(R8)
	JGE     done
	MOVQ    pairRun_taken(R8), AX
	CMPQ    AX, pairRun_most(R8)
	JGE     done
	MOVL    (R9)(SI*1), AX
	ANDL    $0x00ff80ff, AX
	CMPL    AX, R11
	JNE     done
	MOVBLZX 1(R9)(SI*1), R12
	LEAQ    2(SI)(R12*1), R12
	CMPQ    R12, pairRun_end(R8)
	JGT     done
	VMOVDQU 3(R9)(SI*1), Y0
	VMOVDQU 35(R9)(SI*1), Y2
	GUESS(0)
	JZ      guessed
	GUESS(1)
	JNZ     done

guessed:
	MOVL    (Name_head+pairHead_length)(BX), DI
	TESTL   DI, DI
	JZ      done
	MOVQ    Name_parent(BX), AX
	CMPQ    AX, (pairRun_Pairs+Pairs_Parent)(R8)
	JNE     done
	MOVL    Name_record(BX), AX
	CMPL    AX, pairRun_record(R8)
	JEQ     done
	MOVL    Name_Mark(BX), AX
	CMPL    AX, (pairRun_Pairs+Pairs_Barred)(R8)
	JEQ     done
	CMPL    AX, (pairRun_Pairs+Pairs_Barred+4)(R8)
	JEQ     done
	LEAQ    4(SI)(DI*1), DI
	MOVBLZX -1(R9)(DI*1), R13
	LEAQ    (DI)(R13*1), AX
	CMPQ    AX, R12
	JNE     done
	MOVQ    Name_stage(BX), R14
	MOVL    Name_staged(BX), R15
	MOVBLZX Name_kind(BX), DX
	CMPB    (pairRun_Pairs+Pairs_Typed)(R8), $0
	JEQ     text

	// An AnyValue has one field, whose tag goes to AX.
	MOVBLZX (R9)(DI*1), AX
	CMPL    AX, $(1<<3|2)
	JNE     scalar
	ADDQ    $2, DI
	SUBQ    $2, R13
	MOVBLZX -1(R9)(DI*1), AX
	CMPQ    AX, R13
	JNE     done

text:
	CMPL      DX, $const_shortTexts
	JNE       anyText
	CMPL      R13, $15
	JHI       done
	MOVL      R13, CX
	SHLL      $5, CX
	LEAQ      ·shortForms(SB), DX
	VMOVDQU   (R9)(DI*1), X0
	VPAND     (DX)(CX*1), X0, X0
	VPMOVMSKB X0, AX
	TESTL     AX, AX
	JNZ       done
	VPOR      16(DX)(CX*1), X0, X0
	LEAL      (R15)(R15*1), CX
	VMOVDQU   X0, stage_shorts(R14)(CX*8)

staged:
	ADDQ (Name_text+8)(BX), R13
	ADDQ R13, pairRun_bytes(R8)
	INCQ pairRun_taken(R8)
	MOVL pairRun_record(R8), AX
	MOVL AX, Name_record(BX)
	MOVL pairRun_row(R8), AX
	MOVL AX, stage_rows(R14)(R15*4)
	INCL R15
	MOVL R15, Name_staged(BX)
	MOVQ BX, R10
	MOVQ R12, SI
	CMPL R15, $const_stageValues
	JNE  pair

done:
	VZEROUPPER
	MOVQ SI, pairRun_at(R8)
	MOVQ R10, ret+24(FP)
	RET

anyText:
	CMPL DX, $const_anyTexts
	JNE  done
	MOVQ R12, AX
	SHLQ $32, AX
	ORQ  DI, AX
	MOVQ AX, stage_numbers(R14)(R15*8)
	MOVL R13, CX

ascii:
	VMOVDQU   (R9)(DI*1), Y0
	VMOVDQU   32(R9)(DI*1), Y1
	VPMOVMSKB Y0, AX
	VPMOVMSKB Y1, DX
	SHLQ      $32, DX
	ORQ       DX, AX
	BZHIQ     CX, AX, AX
	JNZ       done
	ADDQ      $64, DI
	SUBL      $64, CX
	JHI       ascii
	JMP       staged

	// CX is the 8 bytes after the tag.
scalar:
	MOVQ 1(R9)(DI*1), CX
	CMPL DX, $const_decimals
	JNE  notInteger
	CMPL AX, $(3<<3)
	JNE  done

	// The varint must end where the value does, within those.
	MOVQ   $0x8080808080808080, DX
	ANDNQ  DX, CX, AX
	TZCNTQ AX, AX
	LEAQ   -9(R13*8), DI
	CMPQ   AX, DI
	JNE    done
	BZHIQ  AX, CX, CX
	NOTQ   DX
	PEXTQ  DX, CX, CX
	MOVB   $0, stage_places(R14)(R15*1)

stagedScalar:
	MOVQ CX, stage_numbers(R14)(R15*8)
	INCQ pairRun_scalars(R8)
	XORL R13, R13
	JMP  staged

notInteger:
	CMPL DX, $const_floats
	JNE  notFloat
	CMPL AX, $(4<<3|1)
	JNE  done
	CMPL R13, $9
	JNE  done

	// The highest exponent is that of NaN and the infinities.
	RORXQ $52, CX, AX
	NOTL  AX
	TESTL $0x7ff, AX
	JNZ   stagedScalar
	JMP   done

notFloat:
	CMPL    DX, $const_booleans
	JNE     done
	CMPL    AX, $(2<<3)
	JNE     done
	CMPL    R13, $2
	JNE     done
	MOVBLZX CX, CX
	CMPL    CX, $1
	JLS     stagedScalar
	JMP     done
