package member

import (
	"errors"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

const fileVersion = 1

// Load returns the records that Save kept, with every member silent. A missing or damaged file
// gives none, since gossip brings them again.
func Load(disk vfs.FS, path string) (*wire.Gossip, error) {
	data, err := statefile.Read(disk, path, fileVersion)
	if errors.Is(err, fs.ErrNotExist) || api.HasCode(err, api.Code_DAMAGED) {
		return &wire.Gossip{}, nil
	} else if err != nil {
		return nil, err
	}
	saved := &wire.Gossip{}
	if err := saved.UnmarshalVT(data); err != nil {
		return nil, api.Errorf(api.Code_DAMAGED, "%s cannot be read: %v", path, err)
	}
	for _, m := range saved.Members {
		m.AgeMs = math.MaxUint32
	}
	return saved, nil
}

// Save keeps a whole table durably.
func Save(disk vfs.FS, path string, table *wire.Gossip) error {
	data, err := table.MarshalVT()
	if err != nil {
		return err
	}
	return statefile.Write(disk, path, fileVersion, data)
}
