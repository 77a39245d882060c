package diskhealth

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/placement/slowness"
)

type judgedDisk struct {
	Reads
	health *Health
}

// faulty lets some time pass, and returns for how much of it the disk had a fault.
func (d *judgedDisk) faulty(within time.Duration) (had time.Duration) {
	for range within / slowness.Look {
		d.health.Look(&d.Reads)
		if d.health.Hung() {
			had += slowness.Look
		}
	}
	return had
}

func (d *judgedDisk) hang(t *testing.T) {
	defer d.end(d.begin())
	require.Positive(t, d.faulty(HungRead+slowness.Look))
}

func TestDiskThatIsNeverIdleHasNoFault(t *testing.T) {
	d := &judgedDisk{health: NewHealth()}
	var reads []read
	for range 1000 {
		reads = append(reads, d.begin())
		if len(reads) > int(HungRead/slowness.Look) {
			d.end(reads[0])
			reads = reads[1:]
		}
		require.Zero(t, d.faulty(slowness.Look))
	}
}

func TestProbationAfterHungReadsGrowsAndIsForgotten(t *testing.T) {
	d := &judgedDisk{health: NewHealth()}
	for _, seconds := range []time.Duration{10, 20, 40, 80, 160, 300, 300} {
		d.hang(t)
		require.Equal(t, seconds*time.Second-slowness.Look, d.faulty(seconds*time.Second+time.Minute))
	}
	require.Zero(t, d.faulty(slowness.LongestProbation))
	d.hang(t)
	d.hang(t) // This is no relapse, since the fault has not ended.
	require.Equal(t, firstProbation-slowness.Look, d.faulty(time.Minute))

	d.begin()
	d.faulty(HungRead)
	require.Equal(t, time.Hour, d.faulty(time.Hour), "a read that never ends")
}

func TestEveryKindOfReadIsCounted(t *testing.T) {
	reads, counted := &Reads{}, map[errorfs.OpKind]int32{}
	reads.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		counted[op.Kind] += reads.underWay[0].Load()
		return nil
	}))
	written, err := reads.OpenReadWrite("f", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = written.Write([]byte{1})
	require.NoError(t, err)
	opened, err := reads.Open("f")
	require.NoError(t, err)
	for _, file := range []vfs.File{written, opened} {
		_, _ = file.Read([]byte{0})
		_, _ = file.ReadAt([]byte{0}, 0)
		require.NoError(t, file.Close())
	}
	_, err = reads.Open("missing")
	require.Error(t, err)
	for kind, want := range map[errorfs.OpKind]int{errorfs.OpOpen: 2, errorfs.OpFileRead: 2, errorfs.OpFileReadAt: 2, errorfs.OpFileWrite: 0} {
		require.EqualValues(t, want, counted[kind], kind)
	}
	require.Zero(t, reads.underWay[0].Load())
}
