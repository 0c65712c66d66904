package shard

import (
	"github.com/lanternwatch/shardlog/internal/block"
)

var fieldTypes = [...]Types{
	block.Bool: Boolean, block.Int: Number, block.Float: Number, block.String: String,
}

// FieldsOf returns a block's fields other than time, by name.
func FieldsOf(h *block.Header) []Field {
	fields := make([]Field, 0, h.NumColumns()-1)
	for i := block.TimeColumn + 1; i < h.NumColumns(); i++ {
		info := h.Info(i)
		if len(fields) == 0 || fields[len(fields)-1].Name != info.Name {
			fields = append(fields, Field{Name: info.Name})
		}
		fields[len(fields)-1].Types |= fieldTypes[info.Kind]
	}
	return fields
}
