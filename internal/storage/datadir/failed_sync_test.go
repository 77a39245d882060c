package datadir_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/storage/datadir"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
	"github.com/tallowmere/waybill/test/bubble"
)

// A part of a store is written until the disk fails, and read as by a process that starts.
type part struct {
	write func(vfs.FS)
	// read calls opened before it closes anything, since closing may sync.
	read func(t *testing.T, disk vfs.FS, opened func()) any
}

var group = raftlog.GroupID{Range: 1, Serial: 1}

func logOptions(disk vfs.FS, fatal func(error)) raftlog.Options {
	return raftlog.Options{FS: disk, Dir: "/log", SegmentBytes: 1 << 10, Fatal: fatal,
		SideFileBytes: func(data []byte) int { return int(data[0]) % 2 * 100 }}
}

func openEngine(disk vfs.FS) (*lsm.DB, error) {
	return lsm.Open(lsm.Options{FS: disk, Dir: "/a/engine", BufferBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
}

var parts = map[string]part{
	"log": {
		write: func(disk vfs.FS) {
			ended := make(chan error, 1)
			l, err := raftlog.Open(logOptions(disk, func(err error) { ended <- err }))
			if err != nil {
				return
			}
			defer l.Close()
			for i := uint64(1); i <= 10 && err == nil; i++ {
				e := &raftpb.Entry{Index: new(i), Term: new(uint64(1)), Data: bytes.Repeat([]byte{byte(i)}, 300)}
				l.Append([]raftlog.Write{{Group: l.Group(group), Entries: raftlog.EntriesOf(e)}}, func() { ended <- nil })
				err = <-ended
			}
		},
		read: func(t *testing.T, disk vfs.FS, opened func()) any {
			l, err := raftlog.Open(logOptions(disk, nil))
			require.NoError(t, err)
			defer l.Close()
			opened()
			return l.Group(group).LastIndex()
		},
	},
	"engine": {
		write: func(disk vfs.FS) {
			db, err := openEngine(disk)
			if err != nil {
				return
			}
			defer db.Close()
			var b lsm.Batch
			b.Set([]byte("key"), 1, []byte("value"))
			if db.Commit(&b) == nil {
				_ = db.Flush()
			}
		},
		read: func(t *testing.T, disk vfs.FS, opened func()) any {
			_, missing := disk.Stat("/a/engine/MANIFEST")
			db, err := openEngine(disk)
			require.NoError(t, err)
			defer db.Close()
			if _, lostPower := disk.(*crashfs.FS); lostPower {
				require.NoError(t, missing)
			}
			opened()
			return db.Metrics().TableBytes
		},
	},
	"state files": {
		write: func(disk vfs.FS) {
			d, err := datadir.Open(disk, "/node")
			if err != nil {
				return
			}
			defer d.Close()
			_, err = d.Replace(&wire.Identity{}, func(datadir.Paths) error { return nil })
			if err == nil {
				err = statefile.Write(disk, d.Store().Members, 1, []byte("members"))
			}
			if err == nil {
				_ = d.Retire(&wire.Identity{})
			}
		},
		read: func(t *testing.T, disk vfs.FS, opened func()) any {
			d, err := datadir.Open(disk, "/node")
			require.NoError(t, err)
			defer d.Close()
			id, err := d.Identity()
			require.NoError(t, err)
			opened()
			return []bool{id != nil, id.GetRetired(), d.Exists(d.Store().Members)}
		},
	},
}

func TestWhatARestartFindsAfterAFailedSyncSurvivesPowerLoss(t *testing.T) {
	for name, p := range parts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				for n := 1; ; n++ {
					disk := crashfs.NewLossy(n)
					p.write(disk)
					if !disk.Heal() {
						require.Greater(t, n, 5)
						return
					}
					var left vfs.FS
					found := p.read(t, disk, func() { left = disk.LosePower() })
					require.Equal(t, found, p.read(t, left, func() {}), fmt.Sprint("sync ", n))
				}
			})
		})
	}
}
