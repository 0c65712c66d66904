package api

import (
	"net/http"

	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// sizes says which fields take a dataset's bytes. It is a call of its own since it reads blocks, which describe never does.
func (s *server) sizes(r *http.Request, t control.Grant) (any, error) {
	name := r.PathValue("dataset")
	if err := writer.CheckName(name); err != nil {
		return nil, err
	}
	return s.Reads.Sizes(r.Context(), reader(t), name)
}
