#include "go_asm.h"
#include "textflag.h"

#define LENGTH 8 // of a slice

// SI  the next string     DI   the end of ids     CX   minus the strings left
// R8  slots               R9   keys               R10  mask
// R11, R12  the string    R13, R14  the seeds     R15  the hash's multiplier

// func internShorts(t *Table, ids []uint32, strings []Short, room int) int
TEXT ·internShorts(SB), NOSPLIT, $0-72
	MOVQ ·seedA(SB), R13
	MOVQ ·seedB(SB), R14
	MOVQ t+0(FP), AX
	MOVQ Table_slots(AX), R8
	MOVQ Table_keys(AX), R9
	MOVQ Table_mask(AX), R10
	MOVQ strings_base+32(FP), SI
	MOVQ strings_len+40(FP), CX
	MOVQ ids_base+8(FP), DI
	LEAQ (DI)(CX*4), DI
	MOVQ $0x9e3779b97f4a7c15, R15
	NEGQ CX
	JZ   done

next:
	MOVQ  (SI), R11
	MOVQ  8(SI), R12
	MOVQ  R11, AX
	MOVQ  R12, DX
	XORQ  R13, AX
	XORQ  R14, DX
	MULQ  DX
	XORQ  DX, AX
	IMULQ R15, AX
	SHRQ  $32, AX

probe:
	ANDQ R10, AX
	MOVL (R8)(AX*4), BX
	SUBL $1, BX
	JCS  add
	LEAQ (BX)(BX*1), DX
	CMPQ R11, (R9)(DX*8)
	JNE  taken
	CMPQ R12, 8(R9)(DX*8)
	JNE  taken

found:
	MOVL BX, (DI)(CX*4)
	ADDQ $16, SI
	INCQ CX
	JNZ  next

done:
	ADDQ strings_len+40(FP), CX
	MOVQ CX, ret+64(FP)
	RET

taken:
	INCQ AX
	JMP  probe

add:
	DECQ  capacity+56(FP)
	JLT   done
	MOVOU (SI), X0
	MOVQ  t+0(FP), R11
	MOVQ  (Table_keys+LENGTH)(R11), BX
	LEAQ  1(BX), DX
	MOVL  DX, (R8)(AX*4)
	MOVQ  DX, (Table_keys+LENGTH)(R11)
	MOVQ  DX, (Table_List+List_Ends+LENGTH)(R11)
	LEAQ  (BX)(BX*1), DX
	MOVOU X0, (R9)(DX*8)
	MOVQ  (Table_List+List_Data)(R11), AX
	MOVQ  (Table_List+List_Data+LENGTH)(R11), DX
	MOVOU X0, (AX)(DX*1)
	SHRQ  $56, R12
	ADDQ  R12, DX
	MOVQ  DX, (Table_List+List_Data+LENGTH)(R11)
	MOVQ  (Table_List+List_Ends)(R11), AX
	MOVL  DX, (AX)(BX*4)
	JMP   found
