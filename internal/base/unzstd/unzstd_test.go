package unzstd

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

const mostText = 2 << 20

var errTooLong = errors.New("too long")

var library, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(1<<41), zstd.WithDecoderMaxMemory(1<<41))

var libraryRoom = make([]byte, 0, 2*mostText)

// isAboutLimits is true of the refusals that only spare a streaming decoder's memory.
func isAboutLimits(err error) bool {
	for _, limit := range []error{zstd.ErrWindowSizeExceeded, zstd.ErrWindowSizeTooSmall, zstd.ErrDecoderSizeExceeded, zstd.ErrCompressedSizeTooBig} {
		if errors.Is(err, limit) {
			return true
		}
	}
	return strings.Contains(err.Error(), "bigger than") || strings.Contains(err.Error(), "too large")
}

// compare fails unless both forms of the loop agree with the library, and write nothing outside their buffers. It reports whether src is valid.
func compare(t *testing.T, src []byte) bool {
	want, wantErr := library.DecodeAll(src, libraryRoom)
	defer func() { portably = false }()
	var first []byte
	for _, portably = range []bool{false, true} {
		const guardBytes = 512
		var guards [][]byte
		got, err := Decode([]byte("before"), src, func(dst []byte, n int) ([]byte, error) {
			if len(dst)+n >= mostText {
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
		if err != nil {
			got = nil
		}
		if !portably {
			first = got
		} else if !bytes.Equal(got, first) {
			t.Fatalf("%x: the two loops differ", src)
		}
		if err == errTooLong || wantErr != nil && isAboutLimits(wantErr) {
			continue
		}
		if (err == nil) != (wantErr == nil) || err == nil && string(got) != "before"+string(want) {
			t.Fatalf("%.400x: got %d bytes and %v, want %d and %v", src, len(got), err, len(want), wantErr)
		}
	}
	return wantErr == nil
}

// randomText has matches of all lengths and distances, distances that recur, runs, and stretches that do not shrink.
func randomText(r *rand.Rand) (text []byte) {
	distances, spread := [3]int{1, 1, 1}, float64(int(1)<<r.IntN(9))
	for size := r.IntN(1 << r.IntN(20)); len(text) < size; {
		for range 1 + r.IntN(1<<r.IntN(4))*r.IntN(1<<(r.IntN(100)/99*12)+1) {
			text = append(text, byte(r.ExpFloat64()*spread))
		}
		for range r.IntN(3) {
			distance := &distances[r.IntN(3)]
			if r.IntN(2) == 0 {
				*distance = 1 + r.IntN(min(len(text), 1<<r.IntN(20)))
			}
			for range r.IntN(1 << r.IntN(8+r.IntN(300)/299*11)) {
				text = append(text, text[len(text)-*distance])
			}
		}
	}
	return text
}

var writers = func() (all []*zstd.Encoder) {
	for i := range 8 {
		w, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithEncoderLevel(zstd.EncoderLevel(1+i%4)),
			zstd.WithEncoderCRC(i == 0), zstd.WithNoEntropyCompression(i == 5), zstd.WithEncoderPadding(1+i/7*64))
		all = append(all, w)
	}
	return all
}()

func randomFile(r *rand.Rand) []byte {
	var out bytes.Buffer
	for range 1 + r.IntN(4)/3 {
		w := writers[r.IntN(len(writers))]
		if r.IntN(2) == 0 {
			out.Write(w.EncodeAll(append(randomText(r), 'x'), nil))
			continue
		}
		w.Reset(&out)
		for range 1 + r.IntN(4) {
			w.Write(append(randomText(r), 'x'))
			w.Flush()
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
			damaged[r.IntN(min(len(src), 1<<r.IntN(18)))] ^= 1 << r.IntN(8)
			compare(t, damaged)
		}
	}
}

func TestTheBuffersRefusalEndsIt(t *testing.T) {
	for _, text := range [][]byte{make([]byte, mostText), bytes.Repeat([]byte("ab"), mostText)} {
		_, err := Decode(make([]byte, 0, 4096), writers[0].EncodeAll(text, nil), func([]byte, int) ([]byte, error) { return nil, errTooLong })
		if err != errTooLong {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 60 {
		if src := randomFile(r); len(src) < 1500 {
			f.Add(src)
		}
	}
	f.Fuzz(func(t *testing.T, src []byte) { compare(t, src) })
}

func BenchmarkDecode(b *testing.B) {
	for _, lines := range []int{10, 100, 5000} {
		var files [][]byte // enough that branch predictors cannot learn them
		var text []byte
		for range 20_000 / lines {
			text = text[:0]
			for range lines {
				text = fmt.Appendf(text, `{"time":"2027-01-04T08:11:%06.3fZ","service":"service-%02d","host":"host-%04d","region":"sa-east-1","endpoint":"/api/v1/resource-%03d",`+
					`"method":"GET","status":200,"level":"info","duration_ms":%.3f,"bytes":%d,"user_id":"user-%d","trace_id":"%016x"}`+"\n",
					rand.Float64(), rand.N(50), rand.N(2000), rand.N(500), rand.ExpFloat64()*30, rand.N(9999), rand.N(999999), rand.Uint64())
			}
			files = append(files, writers[1].EncodeAll(text, nil))
		}
		for _, way := range []string{"library", "portable", "assembly"} {
			b.Run(fmt.Sprint(lines, "/", way), func(b *testing.B) {
				portably = way == "portable"
				b.SetBytes(int64(len(text)))
				for i := 0; b.Loop(); i++ {
					if src := files[i%len(files)]; way == "library" {
						library.DecodeAll(src, libraryRoom)
					} else if _, err := Decode(libraryRoom, src, nil); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
