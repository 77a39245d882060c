package restore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

func TestStatusNamesTheDamageThatCostsTimes(t *testing.T) {
	c := seeded(t, 1)
	full := func() {
		c.write(state{"k/000": "later"})
		_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
		require.NoError(t, err)
	}
	c.threeLinks()
	full()
	full()
	c.remove(c.catalog()[1].Links[0].Root[0].Object, c.catalog()[0].Links[1].Root[0].Object)
	require.ErrorIs(t, c.verify(), waybill.ErrDamaged)
	c.eventually("both chains to be named", func() bool {
		problems, notes := c.health()
		return containsAll(problems+notes, "link 0 of chain 2 is damaged", "link 1 of chain 1 is damaged", "which times are left")
	})
}

func TestScheduleShowsDamageThatVerifyFound(t *testing.T) {
	c := seeded(t, 1)
	c.schedule(waybill.BackupSchedule{Every: time.Hour, FullEvery: 24 * time.Hour})
	listed := func() waybill.BackupSchedule {
		schedules, err := c.db.BackupSchedules(t.Context())
		require.NoError(t, err)
		return schedules[0]
	}
	c.eventually("a first backup", func() bool { return listed().Covered != 0 })
	c.remove(c.catalog()[0].Links[0].Root[0].Object)
	require.ErrorIs(t, c.verify(), waybill.ErrDamaged)
	c.eventually("the damage", func() bool { return containsAll(listed().Damage, "link 0 of chain 1 is damaged") })
}

func TestDamageToAMergedLinkIsNotedUntilItIsMended(t *testing.T) {
	c := seeded(t, 1)
	c.extend(10)
	_, err := c.db.CompactBackup(t.Context(), chainURL)
	require.NoError(t, err)
	putBack := c.lose(c.catalog()[0].Merged[0].Root[0].Object)
	require.ErrorIs(t, c.verify(), waybill.ErrDamaged)
	require.NotEmpty(t, c.catalog()[0].MergedDamage)
	require.NoError(t, c.catalog()[0].KnownDamage(), "it costs no time")
	putBack()
	require.NoError(t, c.verify())
	require.Empty(t, c.catalog()[0].MergedDamage)
}

func TestReplacingRestoreNamesItsSpanAndItsDeletions(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.write(state{"k/new1": "v", "k/new2": "v"})
	restored, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: new(waybill.Prefix("k/")), ReplaceSpan: true})
	require.NoError(t, err)
	require.EqualValues(t, 2, restored.Deleted)
	job, err := c.db.Job(t.Context(), restored.Job)
	require.NoError(t, err)
	require.Contains(t, job.Description, `replacing the keys from "k/" to "k0"`)
}

func containsAll(text string, parts ...string) bool {
	return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
}
