package api

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// SJ3.
func TestAnErrorSaysIfItsBatchIsUnsaved(t *testing.T) {
	for _, unsaved := range []bool{false, true} {
		w := httptest.NewRecorder()
		WriteError(w, &apierr.Error{Code: apierr.KeyExpired, Unsaved: unsaved})
		if strings.Contains(w.Body.String(), `"unsaved":true`) != unsaved {
			t.Errorf("unsaved is %v in %s", unsaved, w.Body)
		}
	}
}
