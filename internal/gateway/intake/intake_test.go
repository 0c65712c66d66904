package intake

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http/httptest"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

func TestOneRequestCannotTakeAllMemory(t *testing.T) {
	held := memory.NewBudget(limitsFor(128<<20, nil)).Reserve(1)
	if err := held.Grow(mostShares * (128 << 20)); err != nil || !apierr.Is(held.Grow(1), apierr.TooLarge) {
		t.Errorf("%d bytes are held: %v", held.Bytes(), err)
	}
}

// Resends must count once across an upgrade. This is the key that bc6673b gave.
func TestAnOTLPRequestKeepsItsKey(t *testing.T) {
	const want = "otlp-b3c76114036ebbd2c0c28a1eb09a22e75c43aebf9347be05cd1e8024f37623d8"
	if got := Key(OTLP, "logs true", httptest.NewRequest("POST", "/", nil), []byte("{}")); got != want {
		t.Errorf("got %s", got)
	}
}

// A dataset refuses keys for a while after a salvage. A shipper can't choose another, and must not drop its events.
func TestAShipperRetriesARefusedKey(t *testing.T) {
	if status, passing := Status(apierr.New(apierr.KeyExpired, "")); status != 503 || !passing {
		t.Errorf("the status is %d", status)
	}
}

func TestDecompress(t *testing.T) {
	text := bytes.Repeat([]byte("a"), 1<<20)
	var framed, deflated bytes.Buffer
	for _, w := range []io.WriteCloser{snappy.NewBufferedWriter(&framed), zlib.NewWriter(&deflated)} {
		w.Write(text)
		w.Close()
	}
	memory := &Reservation{Reservation: memory.NewBudget(limitsFor(64<<20, nil)).Reserve(1)}
	for encoding, sent := range map[string][]byte{
		"snappy": snappy.Encode(nil, text), "Snappy": framed.Bytes(), "x-snappy-framed": framed.Bytes(), "deflate": deflated.Bytes(),
	} {
		if got, err := memory.Decompress(sent, encoding); !bytes.Equal(got.Text, text) {
			t.Errorf("%s: got %d bytes, %v", encoding, len(got.Text), err)
		}
	}
	for size, want := range map[uint64]apierr.Code{1 << 30: apierr.TooLarge, 1 << 20: apierr.BadRequest} {
		if _, err := memory.Decompress(binary.AppendUvarint(nil, size), "snappy"); !apierr.Is(err, want) {
			t.Errorf("a block that claims %d bytes: %v", size, err)
		}
	}
}
