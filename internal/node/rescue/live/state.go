package live

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

const lostFile, lostVersion = "lost-stores", 1

// lostStores is what a store has been told of the nodes that are lost. The member table is saved too late to be relied on.
type lostStores struct{ Expected, GivenUp []wire.StoreID }

func lostPath(store share.Store) string { return store.Disk.PathJoin(store.Root, lostFile) }

func loadLost(store share.Store) (lost lostStores, _ error) {
	content, err := statefile.Read(store.Disk, lostPath(store), lostVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return lost, nil
	} else if err != nil {
		return lost, err
	}
	err = json.Unmarshal(content, &lost)
	return lost, err
}

func (lost lostStores) save(store share.Store) error {
	content, _ := json.Marshal(lost) // It always has a JSON form.
	return statefile.Write(store.Disk, lostPath(store), lostVersion, content)
}
