package sim

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	day = 24 * time.Hour
	// Each shift is a lasting jump of all wall clocks.
	shift, shiftsADay = 12 * time.Hour, 2
	// The backups that were made before a job is retired are still there afterwards.
	jobsKept = 2 * day
)

// moment is what the hot key and the imports held at the end of a shift.
type moment struct {
	at            waybill.Timestamp
	count, loaded int
	// job is the shift's import.
	job waybill.JobID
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

func addToHotKey() *waybill.Txn { return waybill.NewTxn().Add([]byte("d/hot"), 1) }

func shiftID(number int) string { return fmt.Sprint("shift ", number) }

// requireOutcome fails unless a shift's last write has its first outcome, or that is said to be gone. It reports which.
func (s stage) requireOutcome(number int, want moment) (kept bool) {
	outcome, err := s.db.TxnStatus(s.within(patience), shiftID(number))
	require.NoError(s.t, err)
	if outcome.State != waybill.TxnCommitted {
		require.GreaterOrEqual(s.t, outcome.KnownSince, want.at, "shift %d: %+v", number, outcome)
		return false
	}
	require.Equal(s.t, want.at, outcome.Timestamp)
	return true
}

// requireJob fails unless a shift's import has ended as it did, or has been retired and cannot be brought back. It reports which.
func (s stage) requireJob(number int, of moment) (kept bool) {
	found, err := s.db.Job(s.within(patience), of.job)
	if err == nil {
		require.NotZero(s.t, found.Finished, "shift %d: %+v", number, found)
		require.Equal(s.t, number%3 != 0, found.State == waybill.JobSucceeded, "shift %d: %+v", number, found)
		return true
	}
	require.ErrorIs(s.t, err, waybill.ErrNotFound)
	_, err = s.db.CommitImport(s.within(patience), of.job)
	require.Error(s.t, err, "the retired import of shift %d commits", number)
	return false
}

// requireChanges fails unless a feed has each write of the hot key between two moments, once and in order.
func (s stage) requireChanges(from, to moment) {
	count := from.count
	for event, err := range s.db.Changes(s.within(patience), waybill.Prefix("d/hot"), from.at, to.at) {
		require.NoError(s.t, err)
		if event.Resolved == 0 {
			count++
			require.Equal(s.t, strconv.Itoa(count), string(event.Value))
		}
	}
	require.Equal(s.t, to.count, count)
}

// work writes the hot key, the last time under an ID of its own, and commits or aborts an import beside it.
func (s stage) work(number int, last moment) moment {
	row := func(yield func(waybill.Row, error) bool) {
		yield(waybill.Row{Key: fmt.Append(nil, "d/load/", number)}, nil)
	}
	held, err := s.db.ImportRows(s.within(patience), row, waybill.ImportOptions{Hold: true})
	require.NoError(s.t, err)
	if last.job = held.Job; number%3 == 0 {
		err = s.db.AbortImport(s.within(patience), held.Job)
	} else {
		_, err = s.db.CommitImport(s.within(patience), held.Job)
		last.loaded++
	}
	require.NoError(s.t, err)
	for i := range 30 {
		txn := addToHotKey()
		if i == 29 {
			txn = txn.WithID(shiftID(number))
		}
		result, err := s.db.Exec(s.within(patience), txn)
		require.NoError(s.t, err)
		last.at, last.count = result.Timestamp, last.count+1
	}
	return last
}

// A hot key, imports and two schedules go on while nodes restart and single clocks are wrong. Collection, joins, expiries
// and the retirement of jobs must keep up, and take nothing that is too young.
func TestNineDaysKeepWhatIsYoungAndDropWhatIsOld(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.limits.SteadyTime, s.limits.OutcomeTime, s.limits.PageScanned = 10*time.Second, time.Minute, 20
		s.limits.Backup.MaxLinks, s.limits.Backup.PageScanned = 10, 20
		s.limits.Jobs = job.Limits{Keep: job.Retention{Newest: 1, Time: jobsKept}, RetireEvery: 10 * time.Second}
		s.powerCut()
		require.NoError(t, s.awaitHealth())
		schedules := []waybill.BackupSchedule{
			{URL: "s3://backups/days", Every: time.Hour, FullEvery: 2 * day, Keep: 3 * day},
			{URL: "s3://backups/continuous", Every: 5 * time.Second, FullEvery: 30 * day, Keep: 3 * day, Span: new(waybill.Prefix("d/"))},
		}
		for _, schedule := range schedules {
			_, err := s.db.SetBackupSchedule(s.within(patience), schedule)
			require.NoError(t, err)
		}
		var moments []moment
		var last moment
		joined := false
		for number := range 9 * shiftsADay {
			last = s.work(number, last)
			if moments = append(moments, last); number > 0 {
				s.requireChanges(moments[number-1], last)
			}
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
				require.True(t, s.requireOutcome(i, old) || len(moments)-i >= shiftsADay, "the outcome of shift %d is gone after shift %d", i, number)
				require.True(t, s.requireJob(i, old) || len(moments)-i >= int(jobsKept/shift), "the import of shift %d is retired after shift %d", i, number)
			}
			again, err := s.db.Exec(s.within(patience), addToHotKey().WithID(shiftID(number)))
			require.NoError(t, err)
			require.Equal(t, last.at, again.Timestamp)
			joined = joined || slices.ContainsFunc(s.links(schedules[1].URL), chain.Link.IsJoined)
		}
		// A collector rests for a minute between its cycles, which is about two shifts.
		time.Sleep(2 * time.Minute)
		require.False(t, s.requireMoment(s.db.AsOf(moments[7*shiftsADay].at), "d/", moments[7*shiftsADay]), "nothing collects")
		require.False(t, s.requireOutcome(7*shiftsADay, moments[7*shiftsADay]), "no outcome expires")
		// The client's clock stays behind, so only the first day's imports have IDs that tell their time. One was aborted.
		for i, old := range moments {
			require.Equal(t, i >= shiftsADay, s.requireJob(i, old), "whether the import of shift %d is kept", i)
		}

		for i, schedule := range schedules {
			s.requireBackedUp(schedule, fmt.Sprint("r", i), moments)
		}
		require.True(t, joined, "no links are joined")
	})
}

// requireBackedUp restores each moment that a schedule has kept. Only old ones may have gone, and some must.
func (s stage) requireBackedUp(schedule waybill.BackupSchedule, into string, moments []moment) {
	restored, kept := 0, int(schedule.Keep/shift)
	for i, old := range moments {
		prefix, span := fmt.Sprintf("%s/%02d/", into, i), waybill.Prefix("d/")
		_, err := s.db.Restore(s.within(patience), schedule.URL, waybill.RestoreOptions{AsOf: old.at, Span: &span, IntoPrefix: []byte(prefix)})
		if errors.Is(err, waybill.ErrNotCovered) && len(moments)-i >= kept {
			continue
		}
		require.NoError(s.t, err, "shift %d from %s", i, schedule.URL)
		now, err := s.db.Now(s.within(patience))
		require.NoError(s.t, err)
		require.True(s.t, s.requireMoment(s.db.AsOf(now), prefix+"d/", old))
		restored++
	}
	require.Less(s.t, restored, 7*shiftsADay, "nothing expires from %s", schedule.URL)
}

func (s stage) links(url string) []chain.Link {
	store, err := archive.Opener(s.blobs.Open, archive.KeyFile)(s.within(patience), url)
	require.NoError(s.t, err)
	catalog, err := archive.Load(s.within(patience), store)
	require.NoError(s.t, err)
	return catalog.Links()
}
