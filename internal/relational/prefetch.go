package relational

// A statement's scans would otherwise be made one at a time, as its operators ask for their
// rows. Those whose fragments depend on no other's result are made together at the start.

// maxPrefetched bounds the scans that are made before it is certain that they are needed.
const maxPrefetched = 32

// prefetch makes the independent scans, if there are several. An operator that
// needs one which has not been made, or was too large, makes it itself.
func (p *planner) prefetch() {
	if len(p.independent) < 2 {
		return
	}
	var scans []Scan
	var keys []string
	seen := map[string]bool{}
	for _, write := range p.independent[:min(len(p.independent), maxPrefetched)] {
		s := write()
		key := p.keyOfScan(s)
		if !seen[key] && p.results[key] == nil {
			scans, keys, seen[key] = append(scans, s), append(keys, key), true
		}
	}
	if len(scans) < 2 {
		return
	}
	for i, result := range must(p.Source.ScanTogether(scans)) {
		if result != nil {
			p.charge(int64(len(keys[i])))
			p.results[keys[i]], p.scanned[scans[i].Dataset] = &scanResult{Table: result}, true
		}
	}
}
