package block

// These loops run for every value that Gather copies, so each reads and writes its integers in one pass.

// A recoding gives a value's new code: table[code] if there is a table, or else offset + factor*code.
type recoding struct {
	table          []uint32
	offset, factor uint64
}

// of is for a recoding without a table.
func (r recoding) of(code uint64) uint64 { return r.offset + r.factor*code }

// moveCodes puts a part's values in their places in dst. Those that have no places go in their order.
func moveCodes(dst *Uints, p *columnPart, by recoding) {
	switch {
	case dst.U8 != nil:
		moveCodesTo(dst.U8, p, by)
	case dst.U16 != nil:
		moveCodesTo(dst.U16, p, by)
	case dst.U32 != nil:
		moveCodesTo(dst.U32, p, by)
	default:
		moveCodesTo(dst.U64, p, by)
	}
}

func moveCodesTo[D Uint](dst []D, p *columnPart, by recoding) {
	switch src := &p.Codes; {
	case p.Direct: // A string's number is its code.
		for i, from := range p.from {
			if p.to != nil {
				i = int(p.to[i])
			}
			dst[i] = D(by.table[from])
		}
	case src.U8 != nil:
		recode(dst, src.U8, p.from, p.to, by)
	case src.U16 != nil:
		recode(dst, src.U16, p.from, p.to, by)
	case src.U32 != nil:
		recode(dst, src.U32, p.from, p.to, by)
	default:
		recode(dst, src.U64, p.from, p.to, by)
	}
}

//go:noinline
func recode[D, S Uint](dst []D, src []S, from, to []uint32, by recoding) {
	switch table, offset, factor := by.table, by.offset, by.factor; {
	case to == nil && table != nil:
		dst = dst[:len(from)]
		for i, at := range from {
			dst[i] = D(table[src[at]])
		}
	case to == nil:
		dst = dst[:len(from)]
		for i, at := range from {
			dst[i] = D(offset + factor*uint64(src[at]))
		}
	case table != nil:
		to = to[:len(from)]
		for i, at := range from {
			dst[to[i]] = D(table[src[at]])
		}
	default:
		to = to[:len(from)]
		for i, at := range from {
			dst[to[i]] = D(offset + factor*uint64(src[at]))
		}
	}
}

// boundsAt returns the least and the greatest of the codes at some places, of which there must be one.
func boundsAt(codes *Uints, at []uint32) (least, greatest uint64) {
	switch {
	case codes.U8 != nil:
		return boundsAtOf(codes.U8, at)
	case codes.U16 != nil:
		return boundsAtOf(codes.U16, at)
	case codes.U32 != nil:
		return boundsAtOf(codes.U32, at)
	}
	return boundsAtOf(codes.U64, at)
}

//go:noinline
func boundsAtOf[S Uint](codes []S, at []uint32) (least, greatest uint64) {
	least = uint64(codes[at[0]])
	greatest = least
	for _, i := range at {
		code := uint64(codes[i])
		least, greatest = min(least, code), max(greatest, code)
	}
	return least, greatest
}

// markUsed sets p.codes to 1 for each string that one of the part's values is.
func markUsed(p *columnPart) {
	switch src := &p.Codes; {
	case p.Direct:
		for _, from := range p.from {
			p.codes[from] = 1
		}
	case src.U8 != nil:
		markCodes(p.codes, src.U8, p.from)
	case src.U16 != nil:
		markCodes(p.codes, src.U16, p.from)
	case src.U32 != nil:
		markCodes(p.codes, src.U32, p.from)
	default:
		markCodes(p.codes, src.U64, p.from)
	}
}

//go:noinline
func markCodes[S Uint](used []uint32, src []S, from []uint32) {
	for _, at := range from {
		used[src[at]] = 1
	}
}
