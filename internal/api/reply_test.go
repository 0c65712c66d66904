package api

import (
	"bytes"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
)

type largestWrite struct {
	*httptest.ResponseRecorder
	bytes int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.bytes = max(w.bytes, len(p))
	return w.ResponseRecorder.Write(p)
}

func TestALongAnswerIsNeverEncodedWhole(t *testing.T) {
	var answer query.Answer
	for i := range 100 {
		at, text := value.Time(int64(i/7)), value.String(strings.Repeat("\x01", 10_000))
		answer.Rows = append(answer.Rows, []value.Value{at, text, at})
	}
	w := &largestWrite{ResponseRecorder: httptest.NewRecorder()}
	writeAnswer(w, &answer)
	if !bytes.Equal(w.Body.Bytes(), append(answer.AppendJSON(nil), '\n')) || w.Header().Get("Content-Length") != "" {
		t.Error("the pieces are not the answer")
	}
	if w.bytes > 1<<20 {
		t.Errorf("%d bytes were encoded at once", w.bytes)
	}
}
