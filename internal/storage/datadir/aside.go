package datadir

import (
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

const asideName = "aside-%d"

// Aside is an earlier store.
type Aside struct {
	Path  string
	Bytes uint64
}

func (d *Dir) aside(number uint32) Paths { return d.paths(fmt.Sprintf(asideName, number)) }

func (d *Dir) asideNumbers() (numbers []uint32, err error) {
	names, err := d.fs.List(d.root)
	for _, name := range names {
		var n uint32
		if _, err := fmt.Sscanf(name, asideName, &n); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// NextAside returns the N of the aside-N to which Replace would move the current store.
func (d *Dir) NextAside() (uint32, error) {
	numbers, err := d.asideNumbers()
	return slices.Max(append(numbers, 0)) + 1, err
}

// Asides returns the earlier stores, oldest first, as far as they can be read.
func (d *Dir) Asides() (asides []Aside) {
	numbers, _ := d.asideNumbers()
	for _, number := range numbers {
		path := d.aside(number).Root
		asides = append(asides, Aside{path, d.size(path)})
	}
	return asides
}

func (d *Dir) size(path string) (bytes uint64) {
	info, err := d.fs.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := d.fs.List(path)
	for _, name := range names {
		bytes += d.size(d.fs.PathJoin(path, name))
	}
	return bytes
}

// Spare returns the path of the earlier store that the current one's identity calls spare, if that is still there. After a recovery
// there is none, since the replicas that made it spare may be those that were lost.
func (d *Dir) Spare(current *wire.Identity) (path string, ok bool) {
	if current.SpareAside == 0 || d.Exists(d.Store().Loss) {
		return "", false
	}
	spare := d.aside(current.SpareAside)
	id, _ := d.identity(spare) // One that does not say whose it is stays.
	last := wire.NewStoreID(wire.NodeOf(current.Store), wire.LifeOf(current.Store)-1)
	return spare.Root, id.GetCluster() == current.Cluster && id.GetStore() == last
}

// DeleteSpare deletes what Spare returns. If it is interrupted, that is whole, or else FinishDeleting deletes the rest.
func (d *Dir) DeleteSpare(current *wire.Identity) error {
	if path, ok := d.Spare(current); ok {
		if err := statefile.Rename(d.fs, path, d.spent()); err != nil {
			return err
		}
	}
	return d.FinishDeleting()
}

// FinishDeleting deletes whatever DeleteSpare has left.
func (d *Dir) FinishDeleting() error { return d.fs.RemoveAll(d.spent()) }

func (d *Dir) spent() string { return d.fs.PathJoin(d.root, "aside.spent") }
