// Package rewind finishes a recovery at the survivors' first start (R20).
//
// A recovery can leave transactions in part. The operator either accepts that, or has all users' keys reverted to a time
// at which every transaction was whole. No stopped store can do the latter alone, since its replicas may lag. So each
// keeps an [Order], and its node's [Gate] refuses clients until the cluster has carried that out. After a recovery
// while the nodes run, there is no revert, and clients go on meanwhile.
package rewind

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

// A file of the first version is from a release that knows no shares.
const firstVersion, orderVersion = 1, 2

// Order is the operator's choice, as a store keeps it.
type Order struct {
	// Plan is the recovery's ID, and Serial is above that of each earlier one. Both are zero in an order from before protocol 6.
	Plan   uint64 `json:",string"`
	Serial uint32
	// GivenUp are the stores that this recovery and the earlier ones have given up.
	GivenUp []wire.StoreID `json:",omitempty"`
	// Formerly are the cluster's IDs before this recovery and the earlier ones.
	Formerly []uint64 `json:",omitempty"`
	// To is the time to revert to, or zero to keep all that has survived.
	To hlc.Timestamp `json:",string"`
	// Doubt, unless zero, is the time after which a transaction may lack writes.
	Doubt hlc.Timestamp `json:",string"`
	// Lost, unless zero, is the time after which a commit under an own ID may lack its outcome.
	Lost hlc.Timestamp `json:",string"`
	// Until, unless zero, says that the survivors were running. No later commit is in doubt.
	Until hlc.Timestamp `json:",string,omitempty"`
	// Stopped is at or above the last write that any survivor had of the cluster's own tables.
	Stopped hlc.Timestamp `json:",string"`
	// Done is when the cluster had carried the order out, or zero until this store's node knows that.
	Done hlc.Timestamp `json:",string"`
}

// Running reports whether the survivors served throughout.
func (o Order) Running() bool { return o.Until != 0 }

// File is where a store keeps its last order.
type File struct {
	disk vfs.FS
	path string
}

// Beside returns the file that goes with a store's record of what a recovery gave up.
func Beside(disk vfs.FS, loss string) File {
	return File{disk, disk.PathJoin(disk.PathDir(loss), "rewind")}
}

// Load returns nil if the store has never had an order.
func (f File) Load() (*Order, error) {
	content, _, err := statefile.ReadBetween(f.disk, f.path, firstVersion, orderVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var order *Order
	err = json.Unmarshal(content, &order)
	return order, err
}

// Save replaces the order durably.
func (f File) Save(order Order) error { return f.write(&order) }

// ShutOutEarlierReleases keeps the order, if there is one, in a file that stops them from starting the store.
func (f File) ShutOutEarlierReleases() error {
	order, err := f.Load()
	if err != nil {
		return err
	}
	return f.write(order)
}

func (f File) write(order *Order) error {
	content, _ := json.Marshal(order) // It always has a JSON form.
	return statefile.Write(f.disk, f.path, orderVersion, content)
}
