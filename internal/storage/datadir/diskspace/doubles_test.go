package diskspace

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// compactedDisk is full from 200 of its 300 bytes on.
type compactedDisk struct {
	vfs.FS
	used uint64
	// midway is called just before and just after each change.
	midway func()
}

func (c *compactedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{UsedBytes: c.used, AvailBytes: 300 - c.used}, nil
}

func (c *compactedDisk) become(used uint64) {
	if c.midway != nil {
		c.midway()
		defer c.midway()
	}
	c.used = used
}

type growingFile struct {
	vfs.File
	on *compactedDisk
}

func (f growingFile) Write(p []byte) (int, error) {
	f.on.become(f.on.used + uint64(len(p)))
	return len(p), nil
}

func (c *compactedDisk) double(t *testing.T, d *Disk, bytes int) {
	_, err := (&DoublingFile{File: growingFile{on: c}, Disk: d}).Write(make([]byte, bytes))
	require.NoError(t, err)
}

func TestCompactionChangesTheUseOfADiskAtNoMoment(t *testing.T) {
	for _, before := range []uint64{199, 200} {
		fs := &compactedDisk{used: before}
		d := New(fs, "", 1)
		check := func() {
			used, _ := d.Used()
			require.Equal(t, before, used)
			require.Equal(t, before == 200, d.Full())
		}
		check()
		fs.midway = check
		fs.double(t, d, 20)
		d.Obsolete(20)
		d.Remove(15, func() { fs.become(fs.used - 15) })
		d.EndCompaction(0) // A reader still has the other file.
		d.Remove(5, func() { fs.become(fs.used - 5) })
		check()
	}
}

func TestWhatACompactionDoesNotFreeCountsOnceItEnds(t *testing.T) {
	fs := &compactedDisk{used: 190}
	d := New(fs, "", 1)
	fs.double(t, d, 20)
	d.Obsolete(5)
	require.False(t, d.Full())
	d.EndCompaction(0)
	used, _ := d.Used()
	require.EqualValues(t, 205, used)
}

func TestLargeCompactionStopsNewDataWellShortOfTheDisksEnd(t *testing.T) {
	fs := &compactedDisk{used: 100}
	d := New(fs, "", 1)
	fs.double(t, d, 132)
	require.False(t, d.Full())
	fs.double(t, d, 1)
	require.True(t, d.Full())
	require.False(t, d.FitsWithin(Compacted.Of(300)-fs.used, Compacted), "other limits count every byte")
}
