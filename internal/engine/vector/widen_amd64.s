#include "textflag.h"

// As in match_amd64.s.
#define AHEAD 4096

// Each turn of these loops does 16 codes. Y0 holds base in every lane.

#define WIDEN_SETUP \
	MOVQ out+0(FP), DI;    \
	MOVQ codes+8(FP), SI;  \
	MOVQ rounds+16(FP), CX; \
	VPBROADCASTQ base+24(FP), Y0

#define WIDEN_FOUR(extend, size, i) \
	extend  (4*size*i)(SI), Y1; \
	VPADDQ  Y0, Y1, Y1;         \
	VMOVDQU Y1, (32*i)(DI)

#define WIDEN_TURN(extend, size) \
	PREFETCHT1 AHEAD(SI);        \
	WIDEN_FOUR(extend, size, 0); \
	WIDEN_FOUR(extend, size, 1); \
	WIDEN_FOUR(extend, size, 2); \
	WIDEN_FOUR(extend, size, 3); \
	ADDQ $(16*size), SI;         \
	ADDQ $128, DI;               \
	DECQ CX

// func widen8(out *int64, codes *uint8, rounds int, base int64)
TEXT ·widen8(SB), NOSPLIT, $0-32
	WIDEN_SETUP

loop:
	WIDEN_TURN(VPMOVZXBQ, 1)
	JNZ loop
	VZEROUPPER
	RET

// func widen16(out *int64, codes *uint16, rounds int, base int64)
TEXT ·widen16(SB), NOSPLIT, $0-32
	WIDEN_SETUP

loop:
	WIDEN_TURN(VPMOVZXWQ, 2)
	JNZ loop
	VZEROUPPER
	RET

// func widen32(out *int64, codes *uint32, rounds int, base int64)
TEXT ·widen32(SB), NOSPLIT, $0-32
	WIDEN_SETUP

loop:
	WIDEN_TURN(VPMOVZXDQ, 4)
	JNZ loop
	VZEROUPPER
	RET
