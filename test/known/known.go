// Package known marks the tests that show an open bug or the need for an assumption, and so are expected to fail.
package known

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/waybill/test/short"
)

// showing names, in a process's environment, the test that the process runs in earnest.
const showing = "WAYBILL_KNOWN_ISSUE"

// Issue runs the calling test again in a process of its own, where Issue returns false and the test goes on.
// Here it returns true, having failed the test unless that process did, so that the mark goes with the bug.
// The title is that of an entry in docs/reference/known-issues.md. The output must match the regular expression failure,
// so that a broken set-up does not pass for the bug.
//
//	if known.Issue(t, "Title", "the message of the check that fails") {
//		return
//	}
func Issue(t *testing.T, title, failure string) bool {
	t.Helper()
	short.Skip(t)
	if os.Getenv(showing) == t.Name() {
		return false
	}
	switch shown, output, err := runApart(t, regexp.MustCompile(failure)); {
	case shown:
		t.Logf("known issue %q:\n%s", title, output)
	case err != nil:
		t.Errorf("the test of known issue %q did not fail with %q: %v\n%s", title, failure, err, output)
	default:
		t.Errorf("known issue %q no longer shows: remove this mark, and its entry in the manual", title)
	}
	return true
}

// Assumption is Issue for a test that breaks an assumption of the guarantees, and so shows what is lost without it.
// The title is that of an entry in docs/reference/guarantees.md.
func Assumption(t *testing.T, title, failure string) bool {
	t.Helper()
	return Issue(t, title, failure)
}

// runApart reports whether the test began and then failed, crashed or hung in the expected way.
func runApart(t *testing.T, failure *regexp.Regexp) (shown bool, output []byte, err error) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+pattern)
	if deadline, ok := t.Deadline(); ok {
		child.Args = append(child.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)/2))
	}
	child.Env = append(os.Environ(), showing+"="+t.Name())
	output, err = child.CombinedOutput()
	began, passed := "=== RUN   "+t.Name()+"\n", "--- PASS: "+t.Name()+" "
	return err != nil && strings.Contains(string(output), began) && !strings.Contains(string(output), passed) && failure.Match(output), output, err
}
