package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/short"
)

func TestEveryBugStillFitsTheSource(t *testing.T) {
	root, err := moduleRoot()
	require.NoError(t, err)
	for _, b := range allBugs() {
		if err := b.applies(root); err != nil {
			t.Errorf("%s: %v", b, err)
		}
	}
}

func TestBugThatNoLongerAppliesSaysWhy(t *testing.T) {
	root, err := moduleRoot()
	require.NoError(t, err)
	for want, spoil := range map[string]func(*bug){
		"0 times, not once": func(b *bug) { b.edits = []edit{{"go.mod", "no such text", ""}} },
		"no such file":      func(b *bug) { b.edits = []edit{{"gone.go", "package", ""}} },
		"no test":           func(b *bug) { b.test = "TestThatIsGone/case" },
		"has no test":       func(b *bug) { b.pkg = "./gone" },
	} {
		b := successorWritesBeneathRead
		spoil(&b)
		require.ErrorContains(t, b.applies(root), want)
	}
}

// The command tries all bugs. These few are worth their compile time in every run of the tests.
func TestFailuresThatBiteAtScaleAreCaught(t *testing.T) {
	short.Skip(t)
	trial, err := newTrial(t.TempDir(), []bug{successorWritesBeneathRead, restoreIgnoresStatuses, restoreIgnoresIntroductions, rowLostBesideTombstones})
	require.NoError(t, err)
	for id, b := range trial.bugs {
		t.Run(b.name, func(t *testing.T) {
			output, err := trial.try(id, 1)
			require.NoError(t, err, output)
		})
	}
}

// Otherwise one bug's test could fail for another, which shares its build.
func TestBugThatIsNotChosenHasNoEffect(t *testing.T) {
	short.Skip(t)
	harmless := rowLostBesideTombstones
	harmless.edits = slices.Clone(harmless.edits)
	for i, e := range harmless.edits {
		harmless.edits[i].new = "/**/" + e.old
	}
	trial, err := newTrial(t.TempDir(), []bug{rowLostBesideTombstones, harmless})
	require.NoError(t, err)
	require.Len(t, trial.shared, 2)
	output, err := trial.try(1, 1)
	require.EqualError(t, err, "the test passed", output)
}
