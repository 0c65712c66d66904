package ipc

import (
	"errors"
	"io"
)

// fileEnd follows a file's footer and its length.
const fileEnd = "ARROW1"

// NewFileReader reads an Arrow file by its footer. What precedes that need not be a stream: Polars
// frames no schema there, and may put dictionaries after the batches that use them.
func NewFileReader(file *io.SectionReader, budget Budget) *Reader {
	return &Reader{file: file, budget: budget, dictionaries: map[int64]*dictionary{}}
}

// readFooter takes the schema, and lists the dictionaries and then the batches.
func (r *Reader) readFooter(file *io.SectionReader) error {
	const schemaSlot, dictionariesSlot, batchesSlot, blockBytes = 1, 2, 3, 24
	var tail [4 + len(fileEnd)]byte
	end := file.Size() - int64(len(tail))
	if _, err := file.ReadAt(tail[:], end); err != nil && err != io.EOF {
		return err
	}
	size := int64(le.Uint32(tail[:]))
	if string(tail[4:]) != fileEnd || size > end {
		return errors.New("the file is cut short")
	}
	data := make([]byte, size)
	if _, err := file.ReadAt(data, end-size); err != nil {
		return err
	}
	footer, unused := rootTable(data), end-size
	for _, slot := range []int{dictionariesSlot, batchesSlot} {
		for blocks, _ := footer.vector(slot, blockBytes); len(blocks) > 0; blocks = blocks[blockBytes:] {
			at, bytes := signed(blocks[:8]), int64(length(signed(blocks[8:12])))+int64(length(signed(blocks[16:24])))
			unused -= bytes
			if at < 0 || bytes == 0 || at > end-size-bytes || unused < 0 {
				panic(outOfRange)
			}
			r.blocks = append(r.blocks, io.NewSectionReader(file, at, bytes))
		}
	}
	return r.readSchema(footer.table(schemaSlot))
}

// nextMessage returns a stream's next message, or that of a file's next block.
func (r *Reader) nextMessage() (message table, body []byte, err error) {
	switch {
	case r.file == nil:
		return r.message()
	case r.schema == nil:
		if err := r.readFooter(r.file); err != nil {
			return table{}, nil, err
		}
	}
	if len(r.blocks) == 0 {
		return table{}, nil, io.EOF
	}
	r.stream, r.blocks = r.blocks[0], r.blocks[1:]
	message, body, err = r.message()
	if err == io.EOF {
		panic(outOfRange)
	}
	return message, body, err
}
