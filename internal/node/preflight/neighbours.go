package preflight

import (
	"errors"
	"io/fs"
	"maps"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

const noteVersion = 1

// NoteStore leaves word of where the store is, outside of it. That is only a hint, so the node runs on without it.
func (n Node) NoteStore() {
	disk, notes := n.FS, n.LocalStores
	if notes == "" || !onLoopback(n.Advertise) {
		return
	}
	dir, err := filepath.Abs(n.Dir)
	if err == nil {
		err = statefile.MakeDir(disk, notes, 0o700)
	}
	if err == nil {
		err = statefile.Write(disk, disk.PathJoin(notes, url.QueryEscape(n.Advertise)), noteVersion, []byte(dir))
	}
	if err != nil {
		n.Logger.Debug("cannot note where the store is", "error", err)
	}
	for note, dir := range n.notedStores() {
		if _, err := disk.Stat(dir); errors.Is(err, fs.ErrNotExist) {
			_ = disk.Remove(note) // Another node may have done so.
		}
	}
}

// notedStores returns the directory in each note, by the note's path.
func (n Node) notedStores() map[string]string {
	disk, dirs := n.FS, map[string]string{}
	if n.LocalStores == "" {
		return nil
	}
	names, _ := disk.List(n.LocalStores)
	for _, name := range names {
		note := disk.PathJoin(n.LocalStores, name)
		if dir, err := statefile.Read(disk, note, noteVersion); err == nil {
			dirs[note] = string(dir)
		}
	}
	return dirs
}

// checkNeighbours stands in for a join list (U5). A node on this machine that is off still says on its disk who its peers are. Its
// directory is noted, or lies beside this one's. The check changes nothing there, and passes over what it cannot read.
func (n Node) checkNeighbours() error {
	disk, dirs := n.FS, slices.Sorted(maps.Values(n.notedStores()))
	parent := disk.PathJoin(n.Dir, "..")
	names, _ := disk.List(parent)
	for _, name := range names {
		dirs = append(dirs, disk.PathJoin(parent, name))
	}
	for _, dir := range dirs {
		identity, paths := datadir.Peek(disk, dir)
		if identity == nil {
			continue
		}
		saved, _ := member.Load(disk, paths.Members)
		for _, m := range saved.GetMembers() {
			node := wire.NodeOf(m.Store)
			if m.Address == n.Advertise && node != wire.NodeOf(identity.Store) && saved.Policy.OrderFor(node).GetKind() != wire.Order_REMOVED {
				return api.Errorf(api.Code_REFUSED, "the store in %s knows %s as node %d of cluster %s: start that cluster's other nodes, and this "+
					"one with a --join that names them, or pass --assume-new to found another", dir, m.Address, node, clusterid.Name(identity.Cluster))
			}
		}
	}
	return nil
}
