package inflate

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	fast "github.com/klauspost/compress/gzip"
)

const mostText = 1 << 20

var errTooLong = errors.New("too long")

// compare fails unless both forms of the loop agree with Go's library, and write nothing outside their buffers. It reports whether src is valid.
func compare(t *testing.T, src []byte) bool {
	var want []byte
	r, wantErr := gzip.NewReader(bytes.NewReader(src))
	if wantErr == nil {
		want, wantErr = io.ReadAll(io.LimitReader(r, mostText))
	}
	defer func(was bool) { hasFastLoop = was }(hasFastLoop)
	for _, hasFastLoop = range []bool{hasFastLoop, false} {
		const guardBytes = 512
		var guards [][]byte
		got, err := Gunzip([]byte("before"), src, func(dst []byte, n int) ([]byte, error) {
			if len(dst) >= mostText {
				return nil, errTooLong
			}
			size := len(dst) + n + len(dst)/2
			larger := make([]byte, size+guardBytes)
			guards = append(guards, larger[size:])
			return append(larger[:0:size], dst...), nil
		})
		if len(bytes.Trim(bytes.Join(guards, nil), "\x00")) > 0 {
			t.Fatalf("%x: wrote past a buffer's end", src)
		}
		longName := wantErr == gzip.ErrHeader && err == nil && len(src) > 512 // which only the library refuses
		if len(want) < mostText && !longName && ((err == nil) != (wantErr == nil) || err == nil && string(got) != "before"+string(want)) {
			t.Fatalf("%x: got %d bytes and %v, want %d and %v", src, len(got), err, len(want), wantErr)
		}
	}
	return wantErr == nil
}

// randomText has matches of all lengths and distances, and bytes so uneven that some get the longest codes.
func randomText(r *rand.Rand) (text []byte) {
	for size := r.IntN(1 << r.IntN(18)); len(text) < size; {
		if len(text) > 0 && r.IntN(8) == 0 {
			distance := 1 + r.IntN(min(len(text), 1<<r.IntN(16)))
			for range r.IntN(1 << r.IntN(10)) {
				text = append(text, text[len(text)-distance])
			}
		}
		text = append(text, byte(r.ExpFloat64()*8))
	}
	return text
}

func randomFile(r *rand.Rand) []byte {
	var out bytes.Buffer
	for range 1 + r.IntN(4)/3 {
		w, _ := fast.NewWriterLevel(&out, r.IntN(11)-2) // all of which are levels
		if r.IntN(4) == 0 {
			w.Name, w.Comment, w.Extra = "name", "comment", []byte("extra")
		}
		for range r.IntN(3) {
			w.Write(randomText(r))
			if r.IntN(2) == 0 {
				w.Flush()
			}
		}
		w.Close()
	}
	return out.Bytes()
}

func TestAgreesWithTheLibrary(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		src := randomFile(r)
		if !compare(t, src) {
			t.Fatal("a whole file was refused")
		}
		compare(t, src[:r.IntN(len(src))])
		for range 8 {
			damaged := bytes.Clone(src)
			damaged[r.IntN(min(len(src), 1<<r.IntN(16)))] ^= 1 << r.IntN(8)
			compare(t, damaged)
		}
	}
}

func TestTheBuffersRefusalEndsIt(t *testing.T) {
	var src bytes.Buffer
	w := gzip.NewWriter(&src)
	w.Write(make([]byte, mostText))
	w.Close()
	if _, err := Gunzip(make([]byte, 0, 4096), src.Bytes(), func([]byte, int) ([]byte, error) { return nil, errTooLong }); err != errTooLong {
		t.Errorf("got %v", err)
	}
	if whole, short := SizeHint(src.Bytes()), SizeHint([]byte("\xff\xff\xff\xff")); whole != mostText || short > 5000 {
		t.Errorf("the hints are %d and %d", whole, short)
	}
}

func FuzzGunzip(f *testing.F) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 30 {
		if src := randomFile(r); len(src) < 1500 {
			f.Add(src)
		}
	}
	f.Fuzz(func(t *testing.T, src []byte) { compare(t, src) })
}

func BenchmarkGunzip(b *testing.B) {
	for _, lines := range []int{10, 100, 5000} {
		var files [][]byte // enough that branch predictors cannot learn them
		for range 20_000 / lines {
			var src bytes.Buffer
			w := gzip.NewWriter(&src)
			for range lines {
				fmt.Fprintf(w, `{"time":"2027-01-04T08:11:%06.3fZ","service":"service-%02d","host":"host-%04d","region":"sa-east-1","endpoint":"/api/v1/resource-%03d",`+
					`"method":"GET","status":200,"level":"info","duration_ms":%.3f,"bytes":%d,"user_id":"user-%d","trace_id":"%016x"}`+"\n",
					rand.Float64(), rand.N(50), rand.N(2000), rand.N(500), rand.ExpFloat64()*30, rand.N(9999), rand.N(999999), rand.Uint64())
			}
			w.Close()
			files = append(files, src.Bytes())
		}
		dst, library, native := make([]byte, 4<<20), new(fast.Reader), hasFastLoop
		for _, way := range []string{"library", "portable", "assembly"} {
			b.Run(fmt.Sprint(lines, "/", way), func(b *testing.B) {
				hasFastLoop = native && way == "assembly"
				b.SetBytes(int64(SizeHint(files[0])))
				for i := 0; b.Loop(); i++ {
					if src := files[i%len(files)]; way == "library" {
						library.Reset(bytes.NewReader(src))
						io.ReadFull(library, dst)
					} else if _, err := Gunzip(dst[:0], src, nil); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
