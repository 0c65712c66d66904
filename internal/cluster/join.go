package cluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

var notInNames = regexp.MustCompile(`[^a-z0-9_.-]`)

// Joiners returns a node of each role for a host that joins after the founding.
// They are named after the host, so hosts that join at once cannot pick one name.
// One that the file lists keeps its addresses, and the others get the first free ports.
func (f *File) Joiners(host, zone string, roles []Role, dir string, firstPort int) []Node {
	var nodes []Node
	taken, port := map[string]bool{}, firstPort
	for _, n := range f.Nodes {
		for _, addr := range n.Addresses() {
			taken[*addr] = true
		}
	}
	for _, role := range roles {
		name := fmt.Sprintf("%s-%s", role, notInNames.ReplaceAllString(strings.ToLower(host), "-"))
		n := Node{Member: Member{Name: name, Role: role, Host: host, Zone: zone}, Dir: filepath.Join(dir, name), Joins: true}
		listed, err := f.Node(name)
		n.RPC, n.HTTP, n.Postgres = listed.RPC, listed.HTTP, listed.Postgres
		for _, addr := range n.Addresses() {
			for ; err != nil && (*addr == "" || taken[*addr]); port++ {
				*addr = net.JoinHostPort(host, strconv.Itoa(port))
			}
		}
		nodes = append(nodes, n)
	}
	return nodes
}

// List adds the joining nodes that the file lacks, and retires those that are marked
// as retired. It never changes the founders' list, by which logs were first placed.
func (f *File) List(nodes []Node) (changed bool, err error) {
	for _, n := range nodes {
		i := slices.IndexFunc(f.Nodes, func(old Node) bool { return old.Name == n.Name })
		switch {
		case i < 0 && !n.Joins:
			return false, fmt.Errorf("%s is a founder that this file does not have: is it of another cluster?", n.Name)
		case i < 0:
			f.Nodes = append(f.Nodes, n)
			changed = true
		case f.Nodes[i].Role != n.Role || f.Nodes[i].Host != n.Host:
			return false, fmt.Errorf("%s is already the name of a node whose role is %s, on %s", n.Name, f.Nodes[i].Role, f.Nodes[i].Host)
		case n.Retired && !f.Nodes[i].Retired:
			f.Nodes[i].Retired = true
			changed = true
		case f.Nodes[i].Joins && n.Zone != "" && n.Zone != f.Nodes[i].Zone: // a join that was refused is tried again
			f.Nodes[i].Zone = n.Zone
			changed = true
		}
	}
	return changed, nil
}

// ListIn applies List to the file at path, durably, and returns the file as it then is.
// The nodes of a host share one file, so it holds a lock meanwhile.
func ListIn(path string, nodes []Node) (*File, error) {
	// The folder of `up` is locked for as long as that runs, so the lock is a file of its own.
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	err = errors.Join(ownLike(lock, path, 0o600), syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	if err != nil {
		return nil, err
	}
	file, err := Load(path)
	if err != nil {
		return nil, err
	}
	changed, err := file.List(nodes)
	if err != nil || !changed {
		return file, err
	}
	return file, file.Save(path)
}

// Changes returns the nodes that have joined or retired since the founding.
func (f *File) Changes() []Node {
	changes := []Node{}
	for _, n := range f.Nodes {
		if n.Joins || n.Retired {
			changes = append(changes, n)
		}
	}
	return changes
}
