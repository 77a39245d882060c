package slips

import (
	"bytes"
	"regexp"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// These scenes follow the runbook's "Lost cluster", "Lost primary" and "Planned switch", which end in another cluster.

var printedTime = regexp.MustCompile(`\b\d{19}\b`)

// moveTo sends the load to a site that has the old one's writes up to a time, or all if that is zero.
func (r *run) moveTo(site *run, kept waybill.Timestamp) {
	r.end()
	r.beforePlan, r.whole, r.choice = len(r.acknowledged()), kept, whole
	r.Cluster, r.db = site.Cluster, site.db
	r.begin(r.t, r.db)
}

func restoreArgs(url string) []string { return []string{"restore", url, "--as-of", "latest"} }

// loseCluster returns the last link before the loss.
func (r *run) loseCluster() (url string, last waybill.Link) {
	r.backUp()
	r.awaitWrites()
	last = r.backUp()
	r.stop(r.Nodes...)
	return r.BackupURL(), last
}

func restoreRepeated(r *run) {
	url, last := r.loseCluster()
	site := r.secondSite()
	site.interrupt(restoreArgs(url)...)
	r.until("the restore is checked", func() bool {
		site.try(restoreArgs(url)...)
		site.awaitJobs()
		return bytes.Equal(site.must("fingerprint"), site.must("backup", "fingerprint", url))
	})
	r.moveTo(site, last.End)
	r.awaitWrites()
	r.fails(restoreArgs(url)...)
	r.fails("backup", "schedule", "set", url)
}

// The restore is refused if a write comes first. The clients' new writes stay either way.
func clientsComeBeforeTheRestore(r *run) {
	url, last := r.loseCluster()
	site := r.secondSite()
	restore := site.command(restoreArgs(url)...)
	require.NoError(r.t, restore.Start())
	r.pauseUpTo(100 * time.Millisecond)
	r.moveTo(site, last.End)
	if restore.Wait() != nil {
		require.Equal(r.t, 1, restore.ProcessState.ExitCode())
		r.whole = 1
	}
}

func restoreFromAnOutdatedCopy(r *run) {
	r.backUp()
	other := r.copyOfStorage()
	url, last := r.loseCluster()
	site, restore := r.secondSite(), append(restoreArgs(url), "--expect")
	r.swapStorage(other)
	site.fails(append(restore, last.Head)...)
	site.fails(append(restore, "")...)
	r.swapStorage(other)
	site.must(append(restore, last.Head)...)
	r.moveTo(site, last.End)
}

// standby returns one that follows a schedule.
func (r *run) standby() *run {
	site := r.secondSite()
	r.backUp()
	r.must("backup", "schedule", "set", r.BackupURL(), "--every", "1s")
	site.must("standby", "start", r.BackupURL())
	r.awaitWrites()
	return site
}

// promote returns the time that was printed.
func (r *run) promote(flags ...string) waybill.Timestamp {
	at, err := strconv.ParseUint(string(printedTime.Find(r.must(append([]string{"standby", "promote"}, flags...)...))), 10, 64)
	require.NoError(r.t, err)
	return waybill.Timestamp(at)
}

func promotionRepeated(r *run) {
	site := r.standby()
	url, last := r.loseCluster()
	site.interrupt("standby", "promote")
	at := site.promote()
	require.GreaterOrEqual(r.t, at, last.End)
	r.moveTo(site, at)
	r.awaitWrites()
	require.Equal(r.t, at, r.promote("--as-applied"))
	r.fails("standby", "start", url)
	r.fails("backup", "schedule", "set", url)
}

// The order for a lost primary is given first. The clients write all along.
func switchWhileClientsWrite(r *run) {
	site := r.standby()
	if r.dice.IntN(2) == 0 {
		r.must("backup", "schedule", "remove", r.BackupURL())
	}
	site.fails("standby", "promote", "--expect", r.backUp().Head)
	r.awaitWrites()
	site.promote("--switch")
	r.fails("put", "late", "v")
	require.Equal(r.t, r.must("fingerprint"), site.must("fingerprint"))
	r.moveTo(site, 0)
}

func switchRepeated(r *run) {
	site := r.standby()
	site.interrupt("standby", "promote", "--switch")
	at := site.promote("--switch")
	r.fails("put", "late", "v")
	r.moveTo(site, 0)
	r.awaitWrites()
	require.Equal(r.t, at, r.promote("--switch"))
}

// The shell goes on after the backup has failed, so HEAD is empty.
func switchAfterAFailedBackup(r *run) {
	site := r.standby()
	r.must("backup", "schedule", "remove", r.BackupURL())
	r.awaitWrites()
	site.fails("standby", "promote", "--switch", "--expect", "")
	r.awaitWrites()
	site.promote("--switch", "--expect", r.backUp().Head)
	r.moveTo(site, 0)
}

// The primary is lost after a drill, and the cluster of the drill is taken for a standby.
func promotionAfterADrill(r *run) {
	site := r.standby()
	site.promote("--drill")
	r.awaitWrites()
	site.fails("standby", "promote")
	site.fails("standby", "promote", "--switch")
	r.awaitWrites()
}

func sitesMixedUp(r *run) {
	site := r.standby()
	r.end()
	site.try("backup", "schedule", "remove", r.BackupURL())
	site.fails("backup", "create", r.BackupURL())
	head := r.backUp().Head
	r.fails("standby", "start", r.BackupURL())
	_, promoted := r.try("standby", "promote", "--switch", "--expect", head)
	require.False(r.t, promoted)
	site.must("standby", "unfence")
	site.fails("put", "early", "v")
	site.promote("--switch", "--expect", head)
	r.moveTo(site, 0)
}
