package event

import "github.com/lanternwatch/shardlog/internal/base/intern"

// stageMembers is stageMembersPortably in a quarter of the instructions. It needs only SSE2, which every amd64 has.
//
//go:noescape
func stageMembers(r *run, data []byte, keys []key, row uint32)

// shortForms turns 16 bytes into a Short of each length: AND them with full, and OR with empty.
//
//lint:ignore U1000 the assembly reads it
var shortForms = func() (forms [intern.MaxShort + 1]struct{ full, empty intern.Short }) {
	for n := range forms {
		forms[n].full, forms[n].empty = intern.ShortOf(^uint64(0), ^uint64(0), n), intern.ShortOf(0, 0, n)
	}
	return forms
}()
