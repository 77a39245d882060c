package sim

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

const (
	day     = 24 * time.Hour
	daysURL = "s3://backups/days"
	// Each shift is a lasting jump of all wall clocks.
	shift, shiftsADay = 12 * time.Hour, 2
)

// moment is what the hot key and the imports held at the end of a shift.
type moment struct {
	at            waybill.Timestamp
	count, loaded int
}

// requireMoment fails if a snapshot answers otherwise than it did. It reports whether the time is still covered.
func (s stage) requireMoment(snapshot waybill.Snapshot, prefix string, want moment) (covered bool) {
	value, err := snapshot.Get(s.within(patience), []byte(prefix+"hot"))
	loaded := 0
	for _, scanErr := range snapshot.Scan(s.within(patience), waybill.Prefix(prefix+"load/")) {
		err, loaded = errors.Join(err, scanErr), loaded+1
	}
	if errors.Is(err, waybill.ErrNotCovered) {
		return false
	}
	require.NoError(s.t, err)
	require.Equal(s.t, strconv.Itoa(want.count), string(value))
	require.Equal(s.t, want.loaded, loaded)
	return true
}

// work writes the hot key, and commits or aborts an import beside it.
func (s stage) work(number int, last moment) moment {
	row := func(yield func(waybill.Row, error) bool) {
		yield(waybill.Row{Key: fmt.Append(nil, "d/load/", number)}, nil)
	}
	held, err := s.db.ImportRows(s.within(patience), row, waybill.ImportOptions{Hold: true})
	require.NoError(s.t, err)
	if number%3 == 0 {
		err = s.db.AbortImport(s.within(patience), held.Job)
	} else {
		_, err = s.db.CommitImport(s.within(patience), held.Job)
		last.loaded++
	}
	require.NoError(s.t, err)
	for range 30 {
		result, err := s.db.Exec(s.within(patience), waybill.NewTxn().Add([]byte("d/hot"), 1))
		require.NoError(s.t, err)
		last.at, last.count = result.Timestamp, last.count+1
	}
	return last
}

// A hot key, imports and a schedule go on while nodes restart and single clocks are wrong. Collection and expiry must keep
// up, and take nothing that is too young.
func TestNineDaysKeepWhatIsYoungAndDropWhatIsOld(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.limits.SteadyTime, s.limits.PageScanned = 10*time.Second, 20
		s.powerCut()
		require.NoError(t, s.awaitHealth())
		_, err := s.db.SetBackupSchedule(s.within(patience), waybill.BackupSchedule{URL: daysURL, Every: time.Hour, FullEvery: 2 * day, Keep: 3 * day})
		require.NoError(t, err)
		var moments []moment
		var last moment
		for number := range 9 * shiftsADay {
			last = s.work(number, last)
			moments = append(moments, last)
			switch m := s.machines[number%3]; number % 4 {
			case 0:
				m.crash()
				m.start(0)
			case 1, 2:
				wrong := int64(year) * int64(3-2*(number%4))
				m.skew.Add(wrong)
				time.Sleep(15 * time.Second)
				m.skew.Add(-wrong)
			}
			for _, m := range s.machines {
				m.skew.Add(int64(shift))
			}
			time.Sleep(25 * time.Second)
			require.NoError(t, s.awaitHealth())
			for i, old := range moments {
				covered := s.requireMoment(s.db.AsOf(old.at), "d/", old)
				require.True(t, covered || len(moments)-i > shiftsADay, "shift %d is collected after shift %d", i, number)
			}
		}
		// A collector rests for a minute between its cycles, which is about two shifts.
		time.Sleep(2 * time.Minute)
		require.False(t, s.requireMoment(s.db.AsOf(moments[7*shiftsADay].at), "d/", moments[7*shiftsADay]), "nothing collects")

		restored := 0
		for i, old := range moments {
			prefix, span := fmt.Sprintf("r%02d/", i), waybill.Prefix("d/")
			_, err := s.db.Restore(s.within(patience), daysURL, waybill.RestoreOptions{AsOf: old.at, Span: &span, IntoPrefix: []byte(prefix)})
			if errors.Is(err, waybill.ErrNotCovered) && len(moments)-i >= 3*shiftsADay {
				continue
			}
			require.NoError(t, err, "shift %d", i)
			now, err := s.db.Now(s.within(patience))
			require.NoError(t, err)
			require.True(t, s.requireMoment(s.db.AsOf(now), prefix+"d/", old))
			restored++
		}
		require.Less(t, restored, 7*shiftsADay, "nothing expires")
	})
}
