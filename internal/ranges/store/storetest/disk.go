package storetest

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// CopyDisk copies what a store has synced, and returns a function that crashes the store and puts the copy back.
func (c *Cluster) CopyDisk(id wire.StoreID) (putBack func()) {
	n := c.node(id)
	disk := n.fs.CrashClone(vfs.CrashCloneCfg{})
	return func() {
		c.Crash(id)
		n.fs = disk
		n.old.Store(true)
	}
}

// StartCopy starts a copy of a store's disk while the original runs on. The copy exchanges messages only with one other
// store, and that no longer with the original. Calls are not affected.
func (c *Cluster) StartCopy(id, beside wire.StoreID) *store.Store { return c.PrepareCopy(id, beside)() }

// PrepareCopy is StartCopy with time between the copy and its start.
func (c *Cluster) PrepareCopy(id, beside wire.StoreID) (start func() *store.Store) {
	original, other := c.node(id), c.node(beside)
	n := &node{id: id, fs: original.fs.CrashClone(vfs.CrashCloneCfg{})}
	original.old.Store(true)
	n.old.Store(true)
	n.beside.Store(other)
	return func() *store.Store {
		other.beside.Store(n)
		c.copies = append(c.copies, n)
		c.start(n, false)
		return n.running.Load().store
	}
}

// CopyEngine is CopyDisk for the engine's files alone.
func (c *Cluster) CopyEngine(id wire.StoreID) (putBack func()) {
	n := c.node(id)
	require.NoError(c.T, c.Engine(id).Flush())
	disk := n.fs.CrashClone(vfs.CrashCloneCfg{})
	return func() {
		c.Crash(id)
		require.NoError(c.T, n.fs.RemoveAll("engine"))
		_, err := vfs.Clone(disk, n.fs, "engine", "engine", vfs.CloneSync)
		require.NoError(c.T, err)
		require.NoError(c.T, statefile.SyncDir(n.fs, n.fs.PathDir("engine")))
	}
}

// FlipInLog flips a bit of some text in the last segment of a crashed store's log.
func (c *Cluster) FlipInLog(id wire.StoreID, text string) {
	n := c.node(id)
	n.old.Store(true)
	names, err := n.fs.List("log")
	require.NoError(c.T, err)
	last := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".seg") }))
	file, err := n.fs.OpenReadWrite("log/"+last, vfs.WriteCategoryUnspecified)
	require.NoError(c.T, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(c.T, err)
	at := bytes.Index(content, []byte(text))
	require.Positive(c.T, at)
	_, err = file.WriteAt([]byte{content[at] ^ 1}, int64(at))
	require.NoError(c.T, err)
	require.NoError(c.T, file.Sync())
}

// FoundOld reports whether a store has learnt that its disk is old.
func (c *Cluster) FoundOld(id wire.StoreID) bool { return c.node(id).retired.Load() }

// CrashAndForget crashes a store, and takes away what it had stored of a peer's positions, of which a crash may cost the last.
func (c *Cluster) CrashAndForget(id, peer wire.StoreID) {
	const name = "liveness/promises"
	c.Crash(id)
	log, err := raftlog.Open(raftlog.Options{FS: c.node(id).fs, Dir: "log", SegmentBytes: 16 << 10})
	require.NoError(c.T, err)
	note := &wire.LivenessNote{}
	require.NoError(c.T, note.UnmarshalVT(log.Note(name)))
	note.Peers = slices.DeleteFunc(note.Peers, func(p *wire.PeerPosition) bool { return p.Store == peer })
	value, err := note.MarshalVT()
	require.NoError(c.T, err)
	log.SetNote(name, value, nil)
	require.NoError(c.T, log.Close())
}

// Log returns a running store's log.
func (c *Cluster) Log(id wire.StoreID) *raftlog.Log { return c.node(id).running.Load().log }
