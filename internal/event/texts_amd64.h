#define SPLAT(word, x) \
	MOVL         $word, CX; \
	VMOVD        CX, x;     \
	VPBROADCASTD x, x

#define BEGIN_TEXTS \
	SPLAT(0x02020202, X5); \
	SPLAT(0x5c5c5c5c, X6); \
	SPLAT(0x21212121, X7)

// FIND_UNPLAIN sets DX to the index of the first byte in text that would end a plainRun, or else sets CF.
// Flipping one bit puts the quote just above the control characters, and bytes compare as signed.
#define FIND_UNPLAIN(text, a, b, twos, backslashes, limits) \
	VPXOR     twos, text, a;        \
	VPCMPEQB  backslashes, text, b; \
	VPCMPGTB  a, limits, a;         \
	VPOR      b, a, a;              \
	VPMOVMSKB a, DX;                \
	TZCNTL    DX, DX
