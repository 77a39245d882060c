// Package share is one store's part in the plan of a recovery.
//
// 'recover apply' only leaves a [Share] in the store. Its node carries that out when it starts, and only once every survivor
// is known to have a share of the same plan (R21). Until then a wrong plan has changed nothing, and another can replace it.
// A running store gets its share by a call, and withholds the replicas concerned until then (R23).
package share

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

const fileVersion = 1

// Share says what one store is to do.
type Share struct {
	// Order names the plan, and is what is left to do once the nodes run.
	Order rewind.Order
	// Survivors are the stores that have a share, in order, and Lost the last known ones of the nodes that are given up.
	Survivors, Lost []wire.StoreID
	// Addresses are where any survivor last knew the members to be.
	Addresses []string
	// Refuted, unless empty, is where a node that is no survivor was seen running with its disk. The plan is then void.
	Refuted string
	// Applied is what this machine's clock showed once the lost nodes were found to be off.
	Applied hlc.Timestamp `json:",string"`
	// Cluster, unless zero, is the ID that the survivors take.
	Cluster uint64 `json:",string"`
	// Wait is how long lost nodes that are only cut off may serve on, once all survivors have stopped.
	Wait time.Duration
	// Version is the cluster version from now on.
	Version uint32
	// Loss is the plan's record of what it gives up.
	Loss json.RawMessage

	// Replay names the ranges whose whole logs are applied, each before those that split from it.
	Replay []uint64
	Spent  []Spent
	// Empty are the new ranges of keys that have no replica left.
	Empty []Piece
	// Generation is that of all changed ranges, and LastNode the highest number that a node is known to have had.
	Generation uint64 `json:",string"`
	LastNode   uint32
	// StandbyEnd is the last end of a standby that any survivor knows of.
	StandbyEnd Standby
	// Unloaded, if the cluster is a standby, is the state in which the ranges that have none of its rows wait for its job to load them.
	Unloaded *command.Standby `json:",omitempty"`

	// The rest is for a store that runs. Changed are the keys of all changes, and Withheld those in which this store has work.
	Changed, Withheld span.Set `json:",omitempty"`
	// Claimed says that another plan may replace this one, so the store must not be the first to begin it.
	Claimed bool `json:",omitempty"`
	// Indexes are those that serve lookups. Those of a changed range's rows must end before it shows any (N5).
	Indexes []*wire.Index `json:",omitempty"`
}

// Spent is a replica that does not go on as it is. Unless it is kept or cut, it is removed.
type Spent struct {
	Piece
	// Serial is the one under which the store has kept it, since its log may end with its own removal.
	Serial uint32
	// Kept makes it the only replica of its range.
	Kept bool
	// Cuts are the new ranges to make of its keys.
	Cuts []Piece
}

// Piece is a range's ID and keys.
type Piece struct {
	ID   uint64 `json:",string"`
	Span span.Span
}

// Concerns reports whether a cluster's ID is that of the survivors, before the recovery or after it. No share concerns none.
func (s *Share) Concerns(cluster uint64) bool {
	return s != nil && cluster != 0 && (cluster == s.Cluster || slices.Contains(s.Order.Formerly, cluster))
}

// Load returns nil unless the store has a share that is not carried out in full.
func Load(disk vfs.FS, store datadir.Paths) (*Share, error) {
	content, err := statefile.Read(disk, store.Share, fileVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	s := &Share{}
	return s, json.Unmarshal(content, s)
}

// Save durably replaces the store's share. From then on, a release that would pass over it refuses the store (U3).
func (s *Share) Save(disk vfs.FS, store datadir.Paths) error {
	if err := rewind.Beside(disk, store.Loss).ShutOutEarlierReleases(); err != nil {
		return err
	}
	content, _ := json.Marshal(s) // It always has a JSON form.
	return statefile.Write(disk, store.Share, fileVersion, content)
}

// LoadLoss returns the Loss of the last share that the store has begun to carry out, or nil.
func LoadLoss(disk vfs.FS, store datadir.Paths) (json.RawMessage, error) {
	content, err := statefile.Read(disk, store.Loss, fileVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// Remove durably removes the store's share, if it has one.
func Remove(disk vfs.FS, store datadir.Paths) error {
	if err := disk.Remove(store.Share); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return statefile.SyncDir(disk, store.Root)
}
