package plan

import "github.com/lanternwatch/shardlog/internal/block"

// Jobs are planned from the log, which knows only a block's compressed size. Text can
// be hundreds of times larger once decoded, and field names count toward a limit of the
// format. So a job divides its inputs into runs once it has their headers.

// maxFieldTextBytes bounds one field's text in a merged block, which a query decodes whole.
const maxFieldTextBytes = 64 << 20

// mergeCopies is how many times a merge holds the text of the field that it is writing.
const mergeCopies = 4

// Run is consecutive inputs that fit in one merge.
type Run struct {
	From, To int
	// Full is set if the run ended because nothing more would fit. Its outputs
	// must not be merged again, or they would be rewritten for ever.
	Full bool
	// DecodedBytes is the memory that merging takes for decoded text.
	DecodedBytes int64
}

// Runs divides inputs into runs, each of at least one block.
func (p Policy) Runs(inputs []*block.Header) (runs []Run) {
	fieldLimit := int64(maxFieldTextBytes)
	if p.JobBytes > 0 {
		fieldLimit = min(fieldLimit, p.JobBytes/(2*mergeCopies))
	}
	if run, ok := whole(inputs, fieldLimit); ok {
		return []Run{run}
	}
	var run Run
	var total int64
	textOf := map[string]int64{} // has every field of the run
	for i, h := range inputs {
		newFields, largest := growth(textOf, h)
		fits := largest <= fieldLimit && total+h.TextBytes <= 5*fieldLimit/2 && len(textOf)+newFields <= block.MaxFields
		if !fits && i > 0 {
			run.Full = true
			runs = append(runs, run)
			run, total = Run{From: i}, 0
			clear(textOf)
		}
		for c := block.TimeColumn + 1; c < h.NumColumns(); c++ {
			info := h.Info(c)
			textOf[info.Name] += int64(info.TextBytes)
			run.DecodedBytes = max(run.DecodedBytes, mergeCopies*textOf[info.Name])
		}
		total += h.TextBytes
		run.To = i + 1
	}
	run.Full = run.DecodedBytes > mergeCopies*fieldLimit || total > 5*fieldLimit/2
	return append(runs, run)
}

// whole returns one run of all the inputs, if it is clear at a glance that they fit, as they mostly do.
func whole(inputs []*block.Header, fieldLimit int64) (Run, bool) {
	var largest, total int64
	for _, h := range inputs {
		largest, total = largest+h.LargestTextBytes, total+h.TextBytes
	}
	fits := largest <= fieldLimit && total <= 5*fieldLimit/2 && block.FieldsFit(inputs)
	return Run{To: len(inputs), DecodedBytes: mergeCopies * largest}, fits
}

// growth returns how many fields a block would add to a run, and the most text that one of its fields would then have.
func growth(textOf map[string]int64, h *block.Header) (newFields int, largest int64) {
	previous := ""
	for c := block.TimeColumn + 1; c < h.NumColumns(); c++ {
		info := h.Info(c)
		text, known := textOf[info.Name]
		if !known && (c == block.TimeColumn+1 || info.Name != previous) {
			newFields++
		}
		previous = info.Name
		largest = max(largest, text+int64(info.TextBytes))
	}
	return newFields, largest
}

// Part returns the job for one of its runs.
func (j Job) Part(r Run) Job {
	j.Inputs = j.Inputs[r.From:r.To]
	j.full = j.full || r.Full
	return j
}

// Changes reports whether rewriting the inputs would gain anything, hidden rows aside.
func (j *Job) Changes() bool {
	return len(j.Inputs) > 1 || j.Kind == Fresh || j.Kind == Regroup || j.full != Level(j.Inputs[0].Level).isFull()
}

// Effort is Fast for fresh blocks whose outputs will soon be merged again. Those with much text may never be.
func (j *Job) Effort(rows int, decodedBytes int64) block.Effort {
	if j.Kind == Fresh && rows < KeepRows && !j.full && decodedBytes < mergeCopies*maxFieldTextBytes/4 {
		return block.Fast
	}
	return block.Small
}
