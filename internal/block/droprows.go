package block

// DropRows takes out the rows for which drop is set, and leaves nothing of their values.
func (b *Builder) DropRows(drop []bool) {
	places, times := make([]uint32, len(b.times)), b.times[:0]
	for row, time := range b.times {
		if !drop[row] {
			places[row] = uint32(len(times))
			times = append(times, time)
		}
	}
	b.times = times
	for _, f := range b.fieldsAndMarks() {
		for _, n := range [...]*numbers{&f.numbers, &f.bools} {
			old := *n
			n.reset()
			for i, row := range old.rows {
				if !drop[row] {
					n.add(places[row], old.vals[i], old.scales[i])
				}
			}
		}
		old := f.fieldTexts
		f.fieldTexts = fieldTexts{}
		for i, row := range old.textRows {
			if !drop[row] {
				f.AddText(places[row], old.text(i))
			}
		}
	}
}
