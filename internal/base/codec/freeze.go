package codec

// A deferredList is a list that has been left out of an encoding, at an offset.
type deferredList struct {
	at   int
	code func(*Codec)
}

// ImmutableList is list for one whose items never change.
func ImmutableList[T any](c *Codec, p *[]T, each func(*Codec, *T)) {
	if c.deferred == nil {
		List(c, p, each)
		return
	}
	items := *p
	c.Immutable(func(c *Codec) { List(c, &items, each) })
}

// Immutable encodes a part that never changes. Freeze leaves it for later.
func (c *Codec) Immutable(encode func(*Codec)) {
	if c.deferred == nil {
		encode(c)
		return
	}
	*c.deferred = append(*c.deferred, deferredList{len(c.out), encode})
}

// Freeze encodes all but the immutable lists now, and returns a function that appends the whole
// encoding. That may be called at any time, from any goroutine. listBytes estimates the lists' size.
func Freeze(code func(*Codec), listBytes int) func(dst []byte) []byte {
	var deferred []deferredList
	rest := Codec{deferred: &deferred}
	code(&rest)
	estimate := listBytes + len(rest.out)
	return func(dst []byte) []byte {
		c, from := Codec{out: append(make([]byte, 0, len(dst)+estimate), dst...)}, 0
		for _, l := range deferred {
			c.out, from = append(c.out, rest.out[from:l.at]...), l.at
			l.code(&c)
		}
		return append(c.out, rest.out[from:]...)
	}
}
