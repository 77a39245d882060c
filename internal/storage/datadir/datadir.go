// Package datadir lays out a node's directory, and replaces its store as one step.
//
//	LOCK             held while a process uses the directory
//	data/identity    the cluster and store that the files belong to
//	data/members     the member table
//	data/loss        what the last recovery gave up, if there was one
//	data/rewind      what it left for the running nodes to do
//	data/share       the store's part in a recovery that is yet to be carried out
//	data/engine/     versioned data
//	data/log/        the Raft log
//	data.new/        a store being made, which has never run
//	aside-N/         an earlier data/
//	aside.spent/     one that is being deleted
//
// Nothing that a store has run on is deleted here, but by DeleteSpare.
package datadir

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

// Format is the version of all that a store holds, and is stated by its identity file, which every release reads
// before any other. The first release stated 1 there, though its engine and log are in format 2.
const Format = 3

const (
	firstFormat = 1
	dirMode     = 0o750
)

// Dir is a node's directory, locked.
type Dir struct {
	fs   vfs.FS
	root string
	lock io.Closer
}

// Paths names the parts of one store.
type Paths struct{ Root, Identity, Members, Loss, Share, Engine, Log string }

// Open creates the directory if need be and locks it against other processes.
func Open(disk vfs.FS, root string) (*Dir, error) {
	if err := statefile.MakeDir(disk, root, dirMode); err != nil {
		return nil, api.Errorf(api.Code_INVALID, "cannot use %s as the store directory: %v", root, err)
	}
	lock, err := disk.Lock(disk.PathJoin(root, "LOCK"))
	if err != nil {
		return nil, api.Errorf(api.Code_REFUSED, "cannot lock %s, so another node may be running on it: %v", root, err)
	}
	d := &Dir{fs: disk, root: root, lock: lock}
	if err := d.settle(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// settle finishes the renames of the last process, which may have ended before it had synced them.
func (d *Dir) settle() error {
	store := d.Store().Root
	if d.Exists(store) {
		return errors.Join(statefile.SyncDir(d.fs, store), statefile.SyncDir(d.fs, d.root))
	}
	// It may have ended between the two renames of Replace.
	if made := d.paths("data.new"); d.Exists(made.Identity) {
		if err := statefile.SyncDir(d.fs, made.Root); err != nil {
			return err
		}
		return statefile.Rename(d.fs, made.Root, store)
	}
	return statefile.SyncDir(d.fs, d.root)
}

// Close releases the lock.
func (d *Dir) Close() error { return d.lock.Close() }

// Store returns the paths of the current store.
func (d *Dir) Store() Paths { return d.paths("data") }

func (d *Dir) paths(name string) Paths {
	root := d.fs.PathJoin(d.root, name)
	in := func(name string) string { return d.fs.PathJoin(root, name) }
	return Paths{Root: root, Identity: in("identity"), Members: in("members"), Loss: in("loss"), Share: in("share"), Engine: in("engine"), Log: in("log")}
}

// Exists reports false only if the path is surely absent.
func (d *Dir) Exists(path string) bool {
	_, err := d.fs.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// Identity says whose the current store is. It gives nil if there is no store, and DAMAGED if there
// is one that does not say. A store of an older format has MigratingFrom set, and needs Migrate.
func (d *Dir) Identity() (*wire.Identity, error) { return d.identity(d.Store()) }

func (d *Dir) identity(store Paths) (*wire.Identity, error) {
	if !d.Exists(store.Root) {
		return nil, nil
	}
	data, format, err := statefile.ReadBetween(d.fs, store.Identity, firstFormat, Format)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, api.Errorf(api.Code_DAMAGED, "%s is missing", store.Identity)
	} else if err != nil {
		return nil, err
	}
	id := &wire.Identity{}
	if err := id.UnmarshalVT(data); err != nil {
		return nil, api.Errorf(api.Code_DAMAGED, "%s cannot be read: %v", store.Identity, err)
	}
	if format < Format && id.MigratingFrom == 0 {
		id.MigratingFrom = uint32(format)
	}
	return id, nil
}

// Peek returns the identity and paths of the store in a directory that may be in use. The identity is nil if none can be read.
func Peek(disk vfs.FS, root string) (*wire.Identity, Paths) {
	d := &Dir{fs: disk, root: root}
	id, _ := d.Identity()
	return id, d.Store()
}

// Migrate brings the current store to Format, by calling step for each later format in turn. From before the
// first step, older releases refuse the store. A step must be durable when it returns, and runs again after a crash.
func (d *Dir) Migrate(id *wire.Identity, step func(format uint32) error) error {
	if id.MigratingFrom == 0 {
		return nil
	}
	for id = id.CloneVT(); id.MigratingFrom < Format; id.MigratingFrom++ {
		if err := d.writeIdentity(d.Store(), id); err != nil {
			return err
		}
		if err := step(id.MigratingFrom + 1); err != nil {
			return err
		}
	}
	id.MigratingFrom = 0
	return d.writeIdentity(d.Store(), id)
}

func (d *Dir) writeIdentity(store Paths, id *wire.Identity) error {
	data, err := id.MarshalVT()
	if err != nil {
		return err
	}
	return statefile.Write(d.fs, store.Identity, Format, data)
}

// Amend durably replaces the current store's identity with another of the same store.
func (d *Dir) Amend(id *wire.Identity) error { return d.writeIdentity(d.Store(), id) }

// Retire durably marks the current store as one that must never run again.
func (d *Dir) Retire(id *wire.Identity) error {
	return d.writeIdentity(d.Store(), &wire.Identity{Cluster: id.Cluster, Store: id.Store, Retired: true})
}

// Displace is Retire for a store of which another copy runs as its node.
func (d *Dir) Displace(id *wire.Identity) error {
	return d.writeIdentity(d.Store(), &wire.Identity{Cluster: id.Cluster, Store: id.Store, Retired: true, Displaced: true})
}

// Supersede is Displace for a store that a recovery has left behind, in making another cluster of its survivors.
func (d *Dir) Supersede(id *wire.Identity, successor uint64) error {
	return d.writeIdentity(d.Store(), &wire.Identity{Cluster: id.Cluster, Store: id.Store, Retired: true, Displaced: true, Successor: successor})
}

// Replace makes a new store, which fill must write durably and close, and puts it in place of the
// current one. It returns where that one went, if there was one. A crash leaves one or the other.
func (d *Dir) Replace(id *wire.Identity, fill func(Paths) error) (aside string, err error) {
	made, current := d.paths("data.new"), d.Store().Root
	if err := d.fs.RemoveAll(made.Root); err != nil {
		return "", err
	}
	if err := statefile.MakeDir(d.fs, made.Root, dirMode); err != nil {
		return "", err
	}
	if err := fill(made); err != nil {
		return "", err
	}
	if err := d.writeIdentity(made, id); err != nil {
		return "", err
	}
	if d.Exists(current) {
		number, err := d.NextAside()
		if err != nil {
			return "", err
		}
		aside = d.aside(number).Root
		if err := statefile.Rename(d.fs, current, aside); err != nil {
			return "", err
		}
	}
	return aside, statefile.Rename(d.fs, made.Root, current)
}
