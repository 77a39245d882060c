package raftlog

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func segmentFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(dir)
	require.NoError(t, err)
	var paths []string
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) {
			paths = append(paths, fs.PathJoin(dir, name))
		}
	}
	slices.Sort(paths)
	return paths
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	require.NoError(t, err)
	defer f.Close()
	b, err := io.ReadAll(f)
	require.NoError(t, err)
	return b
}

func writeFile(t *testing.T, fs vfs.FS, path string, b []byte) {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer f.Close()
	_, err = f.WriteAt(b, 0)
	require.NoError(t, err)
}

func flip(t *testing.T, fs vfs.FS, path string, offset int) {
	b := readFile(t, fs, path)
	b[offset] ^= 0x10
	writeFile(t, fs, path, b)
}

func crash(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func requireDamaged(t *testing.T, fs vfs.FS, what string) {
	t.Helper()
	_, err := Open(tiny(fs))
	require.True(t, api.HasCode(err, api.Code_DAMAGED), "%s: %v", what, err)
}

// Whichever byte of a closed log changes, Open either says so or still has every entry.
func TestNoFlippedByteLosesDataSilently(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, tiny(fs))
	fill(l, one, 25)
	require.NoError(t, l.Close())
	refused := 0
	for _, path := range append(segmentFiles(t, fs), fs.PathJoin(dir, manifestName)) {
		for offset := 0; offset < len(readFile(t, fs, path)); offset += 5 {
			copied := crash(fs)
			flip(t, copied, path, offset)
			l, err := Open(tiny(copied))
			if err != nil {
				require.True(t, api.HasCode(err, api.Code_DAMAGED), "%v", err)
				refused++
				continue
			}
			require.Len(t, all(t, l.Group(one)), 25, "byte %d of %s", offset, path)
			require.NoError(t, l.Close())
		}
	}
	require.Greater(t, refused, 25*200/5)
}

func TestMissingOrShortFilesAreDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, tiny(fs))
	manifestPath := fs.PathJoin(dir, manifestName)
	early := readFile(t, fs, manifestPath)
	fill(l, one, 60)
	segments := segmentFiles(t, fs)
	for _, path := range append(segments, manifestPath) {
		copied := crash(fs)
		require.NoError(t, copied.Remove(path))
		requireDamaged(t, copied, "without "+path)
	}
	copied := crash(fs)
	writeFile(t, copied, segments[1], readFile(t, fs, segments[1])[:1000])
	requireDamaged(t, copied, "with a short segment")

	copied = crash(fs)
	writeFile(t, copied, manifestPath, early)
	requireDamaged(t, copied, "with an old manifest")
}

// The torn frame holds a value that looks like a later frame, as a stored copy of another log would.
func TestTornTailIsDroppedAndOverwritten(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, tiny(fs))
	fill(l, one, 1)
	lookalike := &frame{position: 3, data: make([]byte, headerBytes)}
	lookalike.fillHeader(l.disk.salt + 1)
	e := entry(2, 1, 1000)
	e.Data = append(e.Data, lookalike.data...)
	commit(l, Write{Group: l.Group(one), Entries: EntriesOf(e)})

	fs = crash(fs)
	flip(t, fs, segmentFiles(t, fs)[0], 600)
	l = open(t, tiny(fs))
	require.EqualValues(t, 1, l.Position())
	fill(l, one, 2)
	require.NoError(t, l.Close())
	require.Len(t, all(t, open(t, tiny(fs)).Group(one)), 3)
}

func TestDamageAfterOpenIsFoundOnRead(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, tiny(fs))
	fill(l, one, 50)
	f, err := fs.OpenReadWrite(segmentFiles(t, fs)[0], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte{0xee}, 100)
	require.NoError(t, err)
	_, err = l.Group(one).Entries(1, 3, 1000)
	require.True(t, api.HasCode(err, api.Code_DAMAGED), "%v", err)
}

func FuzzRecord(f *testing.F) {
	f.Add(appendRecord(nil, &record{flags: flagNote, name: []byte("n"), value: []byte("v")}, nil))
	f.Add(appendRecord(nil, &record{flags: flagDrop, group: one}, nil))
	f.Add(appendRecord(nil, &record{flags: flagKeep | flagState, group: two, base: Position{4, 1}, state: HardState{2, 1, 4}},
		EntriesOf(entry(5, 2, 3), entry(6, 2, 0))))
	f.Fuzz(func(t *testing.T, b []byte) {
		var r record
		n, err := r.decode(0, b)
		if err != nil {
			require.True(t, api.HasCode(err, api.Code_DAMAGED))
			return
		}
		require.Positive(t, n)
		for _, ref := range r.refs {
			require.Equal(t, ref.sum, checksum(b[:n:n][ref.address:][:ref.size]))
		}
	})
}

func FuzzManifest(f *testing.F) {
	f.Add(manifest{salt: 7, positions: []uint64{1, 300}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := decodeManifest(b); err == nil {
			again, err := decodeManifest(m.encode())
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
	})
}

func TestSoleLogLosesNoEntrySilentlyToABadBlock(t *testing.T) {
	const block = 4 << 10
	for notes := range 30 {
		fs := vfs.NewCrashableMem()
		options := tiny(fs)
		options.SegmentBytes = 16 * block
		l := open(t, options)
		l.SetSole(true)
		fill(l, one, 3)
		for range notes {
			synced := make(chan struct{})
			l.SetNote("n", make([]byte, 200), func() { close(synced) })
			<-synced
		}
		fs = crash(fs)
		path := segmentFiles(t, fs)[0]
		content := readFile(t, fs, path)
		clear(content[:min(block, len(content))])
		writeFile(t, fs, path, content)
		requireDamaged(t, fs, "with a block of zeros")
	}
}
