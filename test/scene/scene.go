// Package scene tells a test's set-up from its assertions. A scene that did not come about still fails the test, but
// says nothing about the promise that the test is for, and so does not count as the catch of a planted bug.
package scene

import (
	"testing"
	"time"
)

// NotReached begins the message of such a failure.
const NotReached = "scene not reached"

// patience bounds each wait, generously enough for a slow machine.
const patience = time.Minute

// Step ends the test if a step of its set-up has failed.
func Step(t testing.TB, what string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %s: %v", NotReached, what, err)
	}
}

// Await repeats a step of the set-up until it succeeds.
func Await(t testing.TB, what string, step func() error) {
	t.Helper()
	err := step()
	for began := time.Now(); err != nil && time.Since(began) < patience; err = step() {
		time.Sleep(time.Millisecond)
	}
	Step(t, what, err)
}
