package plan

import "github.com/lanternwatch/shardlog/internal/base/logtypes"

// An Offer compares one shard's part of a dataset with that in the last checkpoint of the shard's lost records.
type Offer struct {
	// Broken is set if the part names a block that the checkpoint does without, and that can't be read.
	// Doomed is set if it names one whose deletion the lost records may have ordered.
	Broken, Doomed bool
	// Whole is set if all the blocks of the checkpoint's part can be read, and Generation is that of its settings.
	Whole      bool
	Generation uint64
}

// Salvages returns the shards that are to take their checkpoint's part of the dataset.
//
// A replacement's events are in the home, and the other shards give theirs up for it. So the home
// goes forward whenever another part has, and no part that can still be read goes further than the home can.
func (d *Dataset) Salvages(offers map[logtypes.Shard]Offer) map[logtypes.Shard]bool {
	home, takes := d.layout.Home(d.ID), map[logtypes.Shard]bool{}
	inHome := d.Home.Settings.Generation
	reachable, needed := inHome, inHome
	if o := offers[home]; o.Whole {
		reachable = max(reachable, o.Generation)
	}
	for _, part := range d.parts {
		needed = max(needed, part.Metadata.Settings.Generation)
	}
	for s, o := range offers {
		if o.Broken || o.Doomed && o.Whole && o.Generation <= reachable {
			takes[s], needed = true, max(needed, o.Generation)
		}
	}
	if needed > inHome && reachable > inHome {
		takes[home] = true
	}
	return takes
}

// AwaitsReplacement reports whether, after those salvages, some part has a later generation than the home.
func (d *Dataset) AwaitsReplacement(offers map[logtypes.Shard]Offer, takes map[logtypes.Shard]bool) bool {
	generation := func(s logtypes.Shard) uint64 {
		if takes[s] {
			return offers[s].Generation
		}
		return d.parts[s].Metadata.Settings.Generation
	}
	for s := range d.parts {
		if generation(s) > generation(d.layout.Home(d.ID)) {
			return true
		}
	}
	return false
}
