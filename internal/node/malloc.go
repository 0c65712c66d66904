package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

static void limitMalloc(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 4);
	mallopt(M_MMAP_THRESHOLD, 256 << 10);
	mallopt(M_TRIM_THRESHOLD, 1 << 20);
#endif
}
*/
import "C"

// limitMalloc has the SQL parser's C heap given back. By default glibc keeps an arena for
// each thread that ever parsed, each as large as its longest text needed, outside the budget.
func limitMalloc() { C.limitMalloc() }
