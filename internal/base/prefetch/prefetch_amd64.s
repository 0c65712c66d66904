#include "textflag.h"

// func each(table unsafe.Pointer, size uintptr, indexes *uint32, n int)
TEXT ·each(SB), NOSPLIT, $0-32
	MOVQ table+0(FP), DX
	MOVQ size+8(FP), BX
	MOVQ indexes+16(FP), SI
	MOVQ n+24(FP), CX

loop:
	MOVL       (SI), AX
	IMULQ      BX, AX
	PREFETCHT1 (DX)(AX*1)
	ADDQ       $4, SI
	DECQ       CX
	JNZ        loop
	RET
