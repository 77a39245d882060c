package lsm

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
	"github.com/tallowmere/waybill/test/bubble"
)

const (
	diskBytes = 1 << 30
	// largeBytes is the size of a large value.
	largeBytes = 20 << 10
)

// sharedDisk holds a tree, and the files of others.
type sharedDisk struct {
	vfs.FS
	mu        sync.Mutex
	others    int64
	allocated map[string]int64
}

func (d *sharedDisk) free() int64 {
	free := diskBytes - d.others
	names, _ := d.List("tree") // it is not there at first
	for _, name := range names {
		if stat, err := d.Stat("tree/" + name); err == nil {
			free -= max(stat.Size(), d.allocated["tree/"+name])
		}
	}
	return free
}

// leave has others take all but so many bytes.
func (d *sharedDisk) leave(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.others += d.free() - bytes
}

func (d *sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	free := uint64(d.free())
	return vfs.DiskUsage{TotalBytes: diskBytes, UsedBytes: diskBytes - free, AvailBytes: free}, nil
}

func (d *sharedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return sharedFile{f, d, name}, err
}

func (d *sharedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return sharedFile{f, d, name}, err
}

func (d *sharedDisk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.allocated, name)
	return d.FS.Remove(name)
}

type sharedFile struct {
	vfs.File
	disk *sharedDisk
	name string
}

func (f sharedFile) Write(p []byte) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if int64(len(p)) > f.disk.free() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}

func (f sharedFile) Preallocate(offset, length int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	more := max(offset+length-f.disk.allocated[f.name], 0)
	if more > f.disk.free() {
		return syscall.ENOSPC
	}
	f.disk.allocated[f.name] += more
	return nil
}

// crowded is a tree on a shared disk, with the limits that a node has.
type crowded struct {
	*DB
	t    *testing.T
	disk *sharedDisk
}

// onSharedDisk starts with small rows, and so many large versions of every thousandth.
func onSharedDisk(t *testing.T, versions uint64, test func(*crowded)) {
	bubble.Test(t, func(t *testing.T) {
		c := &crowded{t: t, disk: &sharedDisk{FS: vfs.NewMem(), allocated: map[string]int64{}}}
		c.open()
		defer func() { require.NoError(t, c.Close()) }()
		fill(t, c.DB, smallRows, 1)
		noise, value := rand.NewChaCha8([32]byte{}), make([]byte, largeBytes)
		c.eachLarge(0, versions, func(b *Batch, key []byte, ts uint64) {
			_, _ = noise.Read(value)
			b.Set(key, ts, value)
		})
		require.NoError(t, c.Flush())
		time.Sleep(time.Minute)
		synctest.Wait() // The compactor looks at just this time.
		test(c)
	})
}

const smallRows, largeKeys = 10_000, 10

func (c *crowded) open() {
	disk := diskspace.New(c.disk, "tree", 1)
	db, err := Open(Options{
		FS:  disk.Reserving(map[vfs.DiskWriteCategory]diskspace.Limit{CompactionWrites: diskspace.Compacted, ReclaimWrites: diskspace.Reclaimed}),
		Dir: "tree", Disk: disk, CacheBytes: 1 << 20, BufferBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(c.t, err)
	c.DB = db
}

// eachLarge commits a change to each large key's versions in [from, to).
func (c *crowded) eachLarge(from, to uint64, change func(b *Batch, key []byte, ts uint64)) {
	for version := from; version < to; version++ {
		var b Batch
		for i := range largeKeys {
			change(&b, numbered(i*smallRows/largeKeys), 2+version)
		}
		require.NoError(c.t, c.Commit(&b))
	}
}

func (c *crowded) erase(from, to uint64) { c.eachLarge(from, to, (*Batch).Erase) }

// requireLeft waits, and checks that the tree has so many versions of each large key and takes little more room than they need.
func (c *crowded) requireLeft(versions int) {
	c.t.Helper()
	time.Sleep(time.Minute)
	require.Equal(c.t, smallRows+versions*largeKeys, countKeys(c.t, c.DB))
	require.Less(c.t, onDisk(c.t, c.disk), int64(smallRows*120+(versions+3)*largeKeys*largeBytes))
}

func TestSpaceOfAFewLargeEntriesComesBack(t *testing.T) {
	for name, before := range map[string]func(*crowded){
		"while the erasures are in the buffer": func(*crowded) {},
		"after a flush":                        func(c *crowded) { require.NoError(c.t, c.Flush()) },
		"after a restart": func(c *crowded) {
			require.NoError(c.t, c.Close())
			c.open()
		},
		"where other compactions have no room": func(c *crowded) { c.disk.leave(20 << 20) },
		"on a disk without a free byte":        func(c *crowded) { c.disk.leave(0) },
	} {
		t.Run(name, func(t *testing.T) {
			onSharedDisk(t, 100, func(c *crowded) {
				c.erase(0, 99)
				before(c)
				c.requireLeft(1)
			})
		})
	}
}

// A survey finds enough to free in the runs, and the rest of the erasures are still in the buffer.
func TestSpaceComesBackThoughOnlySomeErasuresWereFlushed(t *testing.T) {
	onSharedDisk(t, 100, func(c *crowded) {
		c.erase(0, 1)
		time.Sleep(idleTime + time.Second) // No survey begins so soon after this one.
		c.erase(30, 99)
		require.NoError(t, c.Flush())
		c.erase(1, 30)
		c.disk.leave(100 << 20)
		c.requireLeft(1)
	})
}

// A survey's step may take long, and the flush takes the erasures out of the buffer that it looks at.
func TestSurveyMissesNothingThatIsFlushedBesideIt(t *testing.T) {
	onSharedDisk(t, 100, func(c *crowded) {
		c.erase(0, 99)
		require.True(t, c.beginSurvey())
		_, err := c.compact(func(before *tree) (compaction, error) {
			require.NoError(t, c.Flush())
			return c.planReclaim(before)
		})
		require.NoError(t, err)
		c.requireLeft(1)
	})
}

func TestFewErasedEntriesAreWorthARewriteOnlyOnAFullDisk(t *testing.T) {
	onSharedDisk(t, 100, func(c *crowded) {
		before := c.Metrics()
		for version := uint64(0); version < 100; version += 10 {
			c.erase(version, version+1)
			time.Sleep(time.Minute)
		}
		require.Equal(c.t, before.CompactedBytes, c.Metrics().CompactedBytes)
		require.Equal(c.t, before.Flushes, c.Metrics().Flushes)
		c.disk.leave(100 << 20)
		c.requireLeft(90)
	})
}

func TestSmallRemovedSpanIsWorthARewriteOnlyOnAFullDisk(t *testing.T) {
	onSharedDisk(t, 50, func(c *crowded) {
		require.NoError(c.t, c.Compact())
		var spans []span.Span
		for i := 0; i < 4000; i += 1000 {
			spans = append(spans, span.Span{Start: numbered(i + 1), End: numbered(i + 900)})
		}
		require.NoError(c.t, c.Replace(spans, c.NewBuilder(), &Batch{}))
		before := onDisk(c.t, c.disk)
		time.Sleep(time.Minute)
		require.Equal(c.t, before, onDisk(c.t, c.disk))
		c.disk.leave(100 << 20)
		time.Sleep(time.Minute)
		require.Less(c.t, onDisk(c.t, c.disk), before-1000*100)
	})
}

// Whatever fills the disk takes all that each removal frees.
func TestSpansAreRemovedOnADiskWithoutAFreeByte(t *testing.T) {
	onSharedDisk(t, 10, func(c *crowded) {
		for i := 0; i < smallRows; i += 1000 {
			c.disk.leave(0)
			var b Batch
			b.Set([]byte("applied"), 0, numbered(i))
			require.NoError(c.t, c.Replace([]span.Span{{Start: numbered(i), End: numbered(i + 1000)}}, c.NewBuilder(), &b))
			time.Sleep(time.Second)
		}
		require.Equal(c.t, 1, countKeys(c.t, c.DB))
		require.Less(c.t, onDisk(c.t, c.disk), int64(100<<10))
	})
}

// Each write is collected a little later, so most of the tree is always about to be garbage.
func TestSteadyCollectionAddsLittleWork(t *testing.T) {
	const bufferBytes, valueBytes, writes, kept = 256 << 10, 3000, 5000, 300
	inBubble(t, bufferBytes, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		noise, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		key := func(i int) []byte { return numbered(i * 7919 % 10_007) }
		for i := range writes {
			var b Batch
			_, _ = noise.Read(value)
			if b.Set(key(i), 1, value); i >= kept {
				b.Erase(key(i-kept), 1)
			}
			require.NoError(t, db.Commit(&b))
			time.Sleep(time.Second / 3)
		}
		m := db.Metrics()
		require.Less(t, m.Flushes, int64(writes*valueBytes/bufferBytes*5/4))
		require.Less(t, m.CompactedBytes, int64(writes*valueBytes*5/4))
	})
}

func TestSpaceComesBackWhileWritesGoOn(t *testing.T) {
	onSharedDisk(t, 100, func(c *crowded) {
		c.erase(0, 99)
		for range 15 * 60 {
			var b Batch
			b.Set(numbered(1), 1, make([]byte, 8<<10))
			require.NoError(c.t, c.Commit(&b))
			time.Sleep(time.Second)
		}
		require.Less(c.t, onDisk(c.t, c.disk), int64(3<<20))
	})
}
