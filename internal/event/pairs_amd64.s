#include "go_asm.h"
#include "textflag.h"
#include "texts_amd64.h"

// Throughout:
//	R8   the run       R9   the source       R10  the last name       SI  the pair's place
//	R11  a small pair's tag and its name's, as they begin it
// For one pair:
//	BX   its name      DI   its value's place      R12  its end      R13  the value's length
//	R14  the stage     R15  the next place in that

// GUESS sets BX to a guess, and ZF if the text in Y0 and Y2 begins with its head.
#define GUESS(i, head) \
	MOVQ      (Name_next+8*i)(R10), BX;                  \
	TESTQ     BX, BX;                                    \
	JZ        done;                                      \
	VPCMPEQB  (head+pairHead_bytes)(BX), Y0, Y1;         \
	VPCMPEQB  (head+pairHead_bytes+32)(BX), Y2, Y3;      \
	VPMOVMSKB Y1, AX;                                    \
	VPMOVMSKB Y3, CX;                                    \
	SHLQ      $32, CX;                                   \
	ORQ       CX, AX;                                    \
	ANDNQ     (head+pairHead_bits)(BX), AX, AX

// LENGTH reads a length of one or two bytes after the tag at DI. It moves DI to the content, and sets AX to its end.
#define LENGTH \
	MOVWLZX 1(R9)(DI*1), AX; \
	MOVBLZX AX, CX;          \
	TESTB   AX, AX;          \
	CMOVLPL CX, AX;          \
	TESTW   AX, AX;          \
	JMI     done;            \
	SHRL    $7, CX;          \
	LEAQ    2(DI)(CX*1), DI; \
	MOVL    $0x7f7f, CX;     \
	PEXTL   CX, AX, AX;      \
	ADDQ    DI, AX

// LAST_FIELD is LENGTH for a field with that tag, which must end where the pair does.
#define LAST_FIELD(tag) \
	CMPB (R9)(DI*1), $(tag); \
	JNE  done;               \
	LENGTH;                  \
	CMPQ AX, R12;            \
	JNE  done

// func stagePairs(run *Pairs, source *byte, last *Name) *Name
TEXT ·stagePairs(SB), NOSPLIT, $0-32
	MOVQ    run+0(FP), R8
	MOVQ    source+8(FP), R9
	MOVQ    last+16(FP), R10
	MOVQ    Pairs_at(R8), SI
	MOVBLZX Pairs_Tag(R8), R11
	ORL     $((1<<3|2)<<16), R11

pair:
	CMPQ    SI, Pairs_end(R8)
	JGE     leaveMap
	CMPQ    SI, Pairs_stop(R8)
	JGE     done
	MOVQ    Pairs_taken(R8), AX
	CMPQ    AX, Pairs_most(R8)
	JGE     done
	MOVL    (R9)(SI*1), AX
	ANDL    $0x00ff80ff, AX
	CMPL    AX, R11
	JNE     enterMap
	MOVBLZX 1(R9)(SI*1), R12
	LEAQ    2(SI)(R12*1), R12
	CMPQ    R12, Pairs_end(R8)
	JGT     done
	VMOVDQU 3(R9)(SI*1), Y0
	VMOVDQU 35(R9)(SI*1), Y2
	GUESS(0, Name_head)
	JZ      guessed
	GUESS(1, Name_head)
	JNZ     done

guessed:
	MOVL    (Name_head+pairHead_length)(BX), DI
	TESTL   DI, DI
	JZ      done
	MOVQ    Name_parent(BX), AX
	CMPQ    AX, Pairs_Parent(R8)
	JNE     done
	MOVL    Name_record(BX), AX
	CMPL    AX, Pairs_record(R8)
	JEQ     done
	MOVL    Name_Mark(BX), AX
	CMPL    AX, Pairs_Barred(R8)
	JEQ     done
	CMPL    AX, (Pairs_Barred+4)(R8)
	JEQ     done
	LEAQ    4(SI)(DI*1), DI
	MOVBLZX -1(R9)(DI*1), R13
	LEAQ    (DI)(R13*1), AX
	CMPQ    AX, R12
	JNE     done
	MOVQ    Name_stage(BX), R14
	MOVL    Name_staged(BX), R15
	MOVBLZX Name_kind(BX), DX
	CMPB    Pairs_Typed(R8), $0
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
	ADDQ R13, Pairs_bytes(R8)
	INCQ Pairs_taken(R8)
	MOVL Pairs_record(R8), AX
	MOVL AX, Name_record(BX)
	MOVL Pairs_row(R8), AX
	MOVL AX, stage_rows(R14)(R15*4)
	INCL R15
	MOVL R15, Name_staged(BX)
	MOVQ BX, R10
	MOVQ R12, SI
	CMPL R15, $const_stageValues
	JNE  pair

done:
	VZEROUPPER
	MOVQ SI, Pairs_at(R8)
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
	CMPL AX, $(6<<3|2)
	JEQ  enterMap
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
	INCQ Pairs_scalars(R8)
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

	// Names stay reachable from Records, so these stores need no write barrier.
enterMap:
	CMPB    R11, (R9)(SI*1)
	JNE     done
	MOVQ    Pairs_Depth(R8), R13
	CMPQ    R13, Pairs_Levels(R8)
	JGE     done
	MOVQ    SI, DI
	LENGTH
	MOVQ    AX, R12
	CMPQ    R12, Pairs_end(R8)
	JGT     done
	CMPB    (R9)(DI*1), $(1<<3|2)
	JNE     done
	VMOVDQU 1(R9)(DI*1), Y0
	VMOVDQU 33(R9)(DI*1), Y2
	GUESS(0, Name_head)
	JZ      guessedMap
	GUESS(1, Name_head)
	JNZ     done

guessedMap:
	MOVL   (Name_head+pairHead_length)(BX), AX
	TESTL  AX, AX
	JZ     done
	ADDQ   AX, DI
	MOVQ   Pairs_Parent(R8), R14
	CMPQ   R14, Name_parent(BX)
	JNE    done
	CMPB   Name_HasMaps(BX), $0
	JEQ    done
	LAST_FIELD(2<<3|2)
	LAST_FIELD(6<<3|2)
	IMUL3Q $pairLevel__size, R13, R13
	MOVQ   Pairs_end(R8), AX
	MOVQ   R14, (Pairs_outer+pairLevel_parent)(R8)(R13*1)
	MOVQ   AX, (Pairs_outer+pairLevel_end)(R8)(R13*1)
	MOVB   R11, (Pairs_outer+pairLevel_tag)(R8)(R13*1)
	MOVQ   (Name_text+8)(BX), AX
	ADDQ   AX, Pairs_mapBytes(R8)
	INCQ   Pairs_Maps(R8)
	INCQ   Pairs_Depth(R8)
	MOVQ   BX, R10
	MOVQ   DI, SI
	MOVL   $(1<<3|2), R11

	// BX is the level's parent, R12 its end and R11 its tag.
level:
	MOVQ BX, Pairs_Parent(R8)
	MOVQ R12, Pairs_end(R8)
	MOVB R11, Pairs_Tag(R8)
	ORL  $((1<<3|2)<<16), R11
	JMP  pair

leaveMap:
	MOVQ    Pairs_Depth(R8), R13
	SUBQ    $1, R13
	JCS     done
	MOVQ    R13, Pairs_Depth(R8)
	IMUL3Q  $pairLevel__size, R13, R13
	MOVQ    (Pairs_outer+pairLevel_parent)(R8)(R13*1), BX
	MOVQ    (Pairs_outer+pairLevel_end)(R8)(R13*1), R12
	MOVBLZX (Pairs_outer+pairLevel_tag)(R8)(R13*1), R11
	JMP     level

// Here SI is the place before the member, R11 the proposed ids, and R12 the end of the text so far.

// func proposeMembers(run *memberRun, source *byte, last *Name, proposed *uint32) *Name
TEXT ·proposeMembers(SB), NOSPLIT, $0-40
	MOVQ run+0(FP), R8
	MOVQ source+8(FP), R9
	MOVQ last+16(FP), R10
	MOVQ proposed+24(FP), R11
	MOVQ memberRun_at(R8), SI
	BEGIN_TEXTS
	VPBROADCASTD X5, Y5
	VPBROADCASTD X6, Y6
	VPBROADCASTD X7, Y7

member:
	CMPQ    SI, memberRun_stop(R8)
	JGE     done
	VMOVDQU 1(R9)(SI*1), Y0
	VMOVDQU 33(R9)(SI*1), Y2
	GUESS(0, Name_member)
	JZ      guessed
	GUESS(1, Name_member)
	JNZ     done

guessed:
	MOVL  (Name_member+pairHead_length)(BX), DI
	TESTL DI, DI
	JZ    done
	MOVL  Name_Mark(BX), AX
	CMPL  AX, memberRun_barred(R8)
	JEQ   done
	CMPL  AX, (memberRun_barred+4)(R8)
	JEQ   done
	CMPL  AX, (memberRun_barred+8)(R8)
	JEQ   done
	LEAQ  1(SI)(DI*1), DI
	XORL  R13, R13

text:
	CMPL    R13, $const_maxStagedTextBytes
	JEQ     done
	LEAQ    (DI)(R13*1), R12
	VMOVDQU (R9)(R12*1), Y0
	FIND_UNPLAIN(Y0, Y1, Y2, Y5, Y6, Y7)
	LEAQ    (R13)(DX*1), R13
	JCS     text
	ADDQ    DX, R12
	CMPB    (R9)(R12*1), $'"'
	JNE     done

	MOVQ    Name_stage(BX), R14
	MOVL    Name_staged(BX), R15
	CMPB    Name_kind(BX), $const_shortTexts
	JNE     anyText
	CMPL    R13, $15
	JHI     done
	SHLL    $5, DX
	LEAQ    ·shortForms(SB), CX
	VPAND   (CX)(DX*1), X0, X0
	VPOR    16(CX)(DX*1), X0, X0
	ADDL    R15, R15
	VMOVDQU X0, stage_shorts(R14)(R15*8)

staged:
	ADDQ (Name_text+8)(BX), R13
	ADDQ R13, memberRun_bytes(R8)
	MOVL memberRun_barred(R8), AX
	MOVL AX, Name_Mark(BX)
	MOVQ memberRun_count(R8), CX
	MOVL Name_id(BX), AX
	MOVL AX, (R11)(CX*4)
	INCQ memberRun_count(R8)
	MOVQ BX, R10
	LEAQ 1(R12), SI
	CMPB (R9)(SI*1), $','
	JEQ  member

done:
	VZEROUPPER
	MOVQ SI, memberRun_at(R8)
	MOVQ R10, ret+32(FP)
	RET

anyText:
	CMPB Name_kind(BX), $const_anyTexts
	JNE  done
	MOVQ R12, AX
	SHLQ $32, AX
	ORQ  DI, AX
	MOVQ AX, stage_numbers(R14)(R15*8)
	JMP  staged
