package block

import (
	"bytes"
	"unsafe"
)

// Search returns the rows in which String column i is text, given exactly the range
// that Info names. It decodes a page at a time into scratch space, and stops
// reading the dictionary where it finds the string.
func (h *Header) Search(i int, data []byte, text string) (rows []uint32, err error) {
	e := h.entry(i)
	if len(data) != e.length {
		return nil, damaged("column %q is cut short", e.name)
	}
	a := borrowArena()
	defer a.release()
	read := func(page int) (*Column, error) {
		a.reset()
		return h.decode(&e, page, page+1, data[e.pageStart(page):e.pageStart(page+1)], a)
	}
	rowPages, code := e.rowPages(h.Rows), -1
	for page := rowPages; page < e.pages() && code < 0; page++ {
		c, err := read(page)
		if err != nil {
			return nil, err
		}
		code = c.Dict.Index(text, 0)
		if code >= 0 {
			code += (page - rowPages) << e.dictShift
		} else if page == e.pages()-1 {
			return nil, nil
		}
	}
	for page := range rowPages {
		c, err := read(page)
		if err != nil {
			return nil, err
		}
		found := len(rows)
		if code >= 0 {
			rows = c.appendRowsOfCode(rows, code)
		} else {
			rows = c.Search(rows, text)
		}
		for n := found; n < len(rows); n++ {
			rows[n] += uint32(page) << e.shift
		}
	}
	return rows, nil
}

// Search appends the rows in which a String column is text.
func (c *Column) Search(dst []uint32, text string) []uint32 {
	start, at := len(dst), c.Dict.Index(text, 0)
	if at >= 0 && !c.Direct {
		return c.appendRowsOfCode(dst, at)
	}
	for ; at >= 0; at = c.Dict.Index(text, at+1) {
		dst = append(dst, uint32(at))
	}
	c.Present.RowsOf(dst[start:])
	return dst
}

func (c *Column) appendRowsOfCode(dst []uint32, code int) []uint32 {
	start := len(dst)
	dst = appendPlaces(dst, c.Codes.U8, uint8(code))
	dst = appendPlaces(dst, c.Codes.U16, uint16(code))
	dst = appendPlaces(dst, c.Codes.U32, uint32(code))
	c.Present.RowsOf(dst[start:])
	return dst
}

// appendPlaces appends the places of the codes that are want.
func appendPlaces[T Uint](dst []uint32, codes []T, want T) []uint32 {
	// The processor looks for one byte many at a time, and few codes share their lowest. That
	// is no help if the byte is one that most codes have among their higher bytes.
	const commonBytes = 4
	size := int(unsafe.Sizeof(want))
	if size > 1 && byte(want) < commonBytes {
		for at, code := range codes {
			if code == want {
				dst = append(dst, uint32(at))
			}
		}
		return dst
	}
	all := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(codes))), size*len(codes))
	for at := 0; ; at++ {
		skip := bytes.IndexByte(all[size*at:], byte(want))
		if skip < 0 {
			return dst
		}
		at += skip / size
		if codes[at] == want {
			dst = append(dst, uint32(at))
		}
	}
}
