package client

import (
	"context"
	"net/http"
)

// Sizes says which fields take the bytes of a dataset's live blocks, as one copy of them is stored.
type Sizes struct {
	Blocks int64 `json:"blocks"`
	Bytes  int64 `json:"bytes"`
	// BlocksRead is less than Blocks if the fields' bytes are estimated from a sample.
	BlocksRead int64 `json:"blocks_read"`
	// Fields come largest first.
	Fields []FieldSize `json:"fields"`
	// OtherBytes is the rest of Bytes, such as blocks' headers and indexes of words.
	OtherBytes int64 `json:"other_bytes"`
}

// FieldSize is what one field takes.
type FieldSize struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
}

// Sizes returns the bytes that each of a dataset's fields takes.
func (c *Client) Sizes(ctx context.Context, dataset string) (Sizes, error) {
	var s Sizes
	err := c.callJSON(ctx, call{method: http.MethodGet, path: datasetPath(dataset) + "/sizes"}, nil, &s)
	return s, err
}
