package grow

// Stack grows a new goroutine's stack to 16 KiB at once. Doubling it on the way down would copy and adjust every frame, several times.
func Stack() { touch(0) }

//go:noinline
func touch(i int) byte {
	var frame [8 << 10]byte
	return frame[i]
}
