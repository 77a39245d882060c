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
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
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
	mu            sync.Mutex
	total, others int64
	// greedy has others take all that a removal frees.
	greedy    bool
	allocated map[string]int64
}

func (d *sharedDisk) free() int64 {
	free := d.total - d.others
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
	return vfs.DiskUsage{TotalBytes: uint64(d.total), UsedBytes: uint64(d.total) - free, AvailBytes: free}, nil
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
	err := d.FS.Remove(name)
	if d.greedy {
		d.others += d.free()
	}
	return err
}

// reserve returns the room in the tree's reserve.
func (d *sharedDisk) reserve() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.allocated["tree/"+spareName]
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
	onDiskOf(t, diskBytes, versions, test)
}

func onDiskOf(t *testing.T, total int64, versions uint64, test func(*crowded)) {
	bubble.Test(t, func(t *testing.T) {
		c := &crowded{t: t, disk: &sharedDisk{FS: vfs.NewMem(), total: total, allocated: map[string]int64{}}}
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

// rowsBytes is about what flushRows writes.
const rowsBytes = 3 << 20

// flushRows flushes large rows, each with a key of its own, and returns the change that erases every nth of them.
func (c *crowded) flushRows() (eraseEvery func(n int)) {
	each := func(n int, change func(b *Batch, key []byte)) {
		for i := 0; i < rowsBytes/largeBytes; i += n {
			var b Batch
			change(&b, numbered(smallRows+i))
			require.NoError(c.t, c.Commit(&b))
		}
		require.NoError(c.t, c.Flush())
	}
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, largeBytes)
	each(1, func(b *Batch, key []byte) {
		_, _ = noise.Read(value)
		b.Set(key, 1, value)
	})
	return func(n int) { each(n, func(b *Batch, key []byte) { b.Erase(key, 1) }) }
}

// The reserve of this disk is far less than a buffer.
func TestSpaceComesBackOnASmallDiskWithoutAFreeByte(t *testing.T) {
	onDiskOf(t, 96<<20, 0, func(c *crowded) {
		eraseEvery := c.flushRows()
		before := onDisk(c.t, c.disk)
		c.disk.leave(0)
		eraseEvery(4)
		time.Sleep(time.Minute)
		require.Less(c.t, onDisk(c.t, c.disk), before-rowsBytes/5)
	})
}

// wearReserve flushes on a disk without a free byte, which uses up most of the reserve.
func (c *crowded) wearReserve() (eraseEvery func(n int)) {
	whole := c.disk.reserve()
	c.disk.leave(0)
	eraseEvery = c.flushRows()
	require.Less(c.t, c.disk.reserve(), whole-rowsBytes*9/10)
	return eraseEvery
}

func TestReserveGrowsBackFromWhatTheTreeFrees(t *testing.T) {
	onSharedDisk(t, 100, func(c *crowded) {
		whole := c.disk.reserve()
		c.wearReserve()
		require.NoError(c.t, c.Replace([]span.Span{Everything}, c.NewBuilder(), &Batch{}))
		time.Sleep(time.Second)
		require.Equal(c.t, whole, c.disk.reserve())
	})
}

func TestReserveIsNotRiskedInVain(t *testing.T) {
	onSharedDisk(t, 0, func(c *crowded) {
		c.wearReserve()(4)
		left := c.disk.reserve()
		require.Positive(c.t, left)
		c.disk.mu.Lock()
		c.disk.greedy = true
		c.disk.mu.Unlock()
		c.wakeFlusher.send() // as a growing buffer does, with nothing to flush yet
		time.Sleep(time.Minute)
		require.Equal(c.t, left, c.disk.reserve())
	})
}

// Tables grow with their run, to more than a buffer.
func TestReserveHasRoomToRewriteTheLargestTable(t *testing.T) {
	onSharedDisk(t, 0, func(c *crowded) {
		const rows = 400
		tables := &Builder{db: c.DB, tableBytes: 2 * c.opts.BufferBytes}
		noise, value := rand.NewChaCha8([32]byte{}), make([]byte, largeBytes)
		var erasures Batch
		for i := range rows {
			_, _ = noise.Read(value)
			require.NoError(c.t, tables.Add(entry.Append(nil, numbered(i), 1, nil, value)))
			if i%8 == 0 {
				erasures.Erase(numbered(i), 1)
			}
		}
		require.NoError(c.t, c.Replace([]span.Span{Everything}, tables, &Batch{}))
		time.Sleep(time.Minute)
		c.disk.leave(0)
		require.NoError(c.t, c.Commit(&erasures))
		time.Sleep(time.Minute)
		require.Less(c.t, onDisk(c.t, c.disk), int64(rows*largeBytes*9/10))
	})
}

// A reader keeps the old table until after the rewrite has given back what was left.
func TestReserveIsRepaidForARewriteOnceItsTableGoes(t *testing.T) {
	onSharedDisk(t, 0, func(c *crowded) {
		c.flushRows()(4)
		time.Sleep(time.Minute)
		reader := c.Pin()
		c.disk.leave(0)
		time.Sleep(time.Minute)
		require.Less(c.t, c.disk.reserve(), c.opts.BufferBytes*3/4)
		reader.Close()
		time.Sleep(time.Second)
		require.GreaterOrEqual(c.t, c.disk.reserve(), c.opts.BufferBytes)
	})
}

// Only a part of the table has anything to free, and a rewrite of that alone would leave the table where it is.
func TestSpaceComesBackFromATableOfSeveralSlices(t *testing.T) {
	onSharedDisk(t, 0, func(c *crowded) {
		c.flushRows()
		cut := numbered(smallRows + 8)
		require.NoError(c.t, c.Replace([]span.Span{span.Key(cut)}, c.NewBuilder(), &Batch{}))
		time.Sleep(time.Minute)
		whole, before := c.disk.reserve(), onDisk(c.t, c.disk)
		c.disk.leave(0)
		var b Batch
		for i := range 8 {
			b.Erase(numbered(smallRows+i), 1)
		}
		require.NoError(c.t, c.Commit(&b))
		time.Sleep(time.Minute)
		require.Less(c.t, onDisk(c.t, c.disk), before-7*largeBytes)
		require.Equal(c.t, whole, c.disk.reserve())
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
			b.Set(key(i), 1, value)
			if i >= kept {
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
