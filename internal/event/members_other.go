//go:build !amd64

package event

func stageMembers(r *run, data []byte, keys []key, row uint32) {
	stageMembersPortably(r, data, keys, row)
}
