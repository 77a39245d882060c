// Package slips follows the runbook on real processes under load, with one slip of the operator's in each run.
// Each slip must be refused or harmless: every acknowledged write is kept, or was named as given up.
package slips

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/short"
)

// atOnce clusters run side by side, each in a hundred ports of its own.
const atOnce = 8

var (
	firstSeed = flag.Int("first", 0, "the first seed")
	seeds     = flag.Int("seeds", 4, "how many seeds to run")
	firstPort = flag.Int("port", 0, "the first of 800 ports to use, or 0 for any")
)

func TestMain(m *testing.M) {
	if !short.SkipsPackage() {
		m.Run()
	}
}

// scenes are taken in turn. The seed also decides the cluster's size, the nodes concerned, how they stop, and the operator's choice.
var scenes = []struct {
	name string
	play func(*run)
}{
	{"apply forgotten", applyForgotten},
	{"survey outdated", surveyOutdated},
	{"recovery repeated", recoveryRepeated},
	{"wrong node abandoned", wrongNodeAbandoned},
	{"choices differ", choicesDiffer},
	{"lost lists differ", lostListsDiffer},
	{"apply interrupted", applyInterrupted},
	{"start interrupted", startInterrupted},
	{"apply on a lost store", applyOnALostStore},
	{"lost node still runs", lostNodeStillRuns},
	{"lost node returns early", lostNodeReturnsEarly},
	{"lost nodes return alone", lostNodesReturnAlone},
	{"wrong volume unmounted", wrongVolumeUnmounted},
	{"old disk mounted", oldDiskMounted},
	{"wrong node decommissioned", wrongNodeDecommissioned},
	{"zone removed before it returns", zoneRemovedBeforeItReturns},
	{"zone mistaken", zoneMistaken},
	{"restore interrupted and repeated", restoreRepeated},
	{"clients come before the restore", clientsComeBeforeTheRestore},
	{"restore from an outdated copy", restoreFromAnOutdatedCopy},
	{"promotion interrupted and repeated", promotionRepeated},
	{"switch while clients write", switchWhileClientsWrite},
	{"switch interrupted and repeated", switchRepeated},
	{"promotion after a drill", promotionAfterADrill},
	{"switch after a failed backup", switchAfterAFailedBackup},
	{"sites mixed up", sitesMixedUp},
	{"history cut before the backup", historyCutBeforeTheBackup},
	{"wrong backup released", wrongBackupReleased},
	{"storage returns outdated", storageReturnsOutdated},
	{"revert interrupted and repeated", revertRepeated},
	{"rows imported twice", rowsImportedTwice},
	{"word forgotten", wordForgotten},
	{whileRunning + ", with the wrong nodes", runningWithTheWrongNodes},
	{whileRunning + ", interrupted and repeated", runningInterruptedAndRepeated},
	{whileRunning + ", and survivors restart", runningWhileSurvivorsRestart},
	{whileRunning + ", and a lost node returns", runningWhileALostNodeReturns},
	{whileRunning + ", and then stopped", runningThenStopped},
}

func TestSlips(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "waybill")
	output, err := exec.Command("go", "build", "-o", binary, "../../cmd/waybill").CombinedOutput()
	require.NoError(t, err, "%s", output)
	ports := make(chan int, atOnce)
	for i := range atOnce {
		ports <- *firstPort + 100*i*min(*firstPort, 1)
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		scene := scenes[seed%len(scenes)]
		t.Run(fmt.Sprint(seed, " ", scene.name), func(t *testing.T) {
			t.Parallel()
			port := <-ports
			t.Cleanup(func() { ports <- port })
			zones, spare := 0, 0
			if strings.HasPrefix(scene.name, "zone") {
				zones = 3
			} else if strings.HasPrefix(scene.name, whileRunning) {
				spare = 2
			}
			r := startRun(t, binary, port, seed, zones, spare)
			scene.play(r)
			r.check()
		})
	}
}
