package history

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

const (
	never = time.Duration(math.MaxInt64)
	// maxEach bounds the violations kept for each check, since one lost write can spoil many reads.
	maxEach = 10
)

// Violation is a broken promise.
type Violation struct {
	// Promise is the label in docs/reference/guarantees.md that fits best. One defect often breaks several.
	Promise string
	// Check is the name of the check that found it.
	Check  string
	Detail string
	// Ops are the evidence.
	Ops []*Op
}

func (v Violation) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s (%s): %s", v.Promise, v.Check, v.Detail)
	for _, op := range v.Ops {
		fmt.Fprintf(&b, "\n    %v", op)
	}
	return b.String()
}

// Report is what Check found.
type Report struct {
	Violations []Violation
	// Counts has the number of Ops by name and outcome, as in "put ok" or "put failed span_busy".
	Counts map[string]int
}

// Err returns nil if no promise was broken.
func (r Report) Err() error {
	errs := make([]error, len(r.Violations))
	for i, v := range r.Violations {
		errs[i] = errors.New(v.String())
	}
	return errors.Join(errs...)
}

type checker struct {
	*Record
	model  *model
	report Report
	found  map[string]int
}

// Check judges a record in which every write's outcome has been settled.
func Check(record *Record) Report {
	c := &checker{Record: record, found: map[string]int{}, report: Report{Counts: map[string]int{}}}
	for _, op := range c.Ops {
		c.count(op)
		c.checkOutcome(op)
		c.checkHistory(op)
		c.checkHold(op)
	}
	c.replay()
	for _, op := range c.Ops {
		c.checkReads(op)
		c.checkFeed(op)
		c.checkRefusal(op)
	}
	c.checkReadOrder()
	c.checkTimes()
	c.checkCoverage()
	c.checkLatest()
	c.checkIDs()
	c.checkLists()
	c.checkRegisters()
	c.checkHangs()
	return c.report
}

func (c *checker) violate(promise, check string, ops []*Op, format string, args ...any) {
	c.found[check]++
	if c.found[check] <= maxEach {
		c.report.Violations = append(c.report.Violations, Violation{promise, check, fmt.Sprintf(format, args...), ops})
	}
}

// evidence lists the Ops that are not nil.
func evidence(ops ...*Op) (known []*Op) {
	for _, op := range ops {
		if op != nil {
			known = append(known, op)
		}
	}
	return known
}

func (c *checker) count(op *Op) {
	name := op.Name + " " + string(op.Outcome)
	if op.Code != "" {
		name += " " + op.Code
	}
	if op.Late {
		name += " late"
	}
	c.report.Counts[name]++
}

// checkOutcome checks that a write has one outcome, however often it is sent or asked about.
func (c *checker) checkOutcome(op *Op) {
	if op.Outcome == Unknown && (len(op.Writes) > 0 || op.Kind == Restore || op.Clears != nil) {
		c.violate("P4", "settled", evidence(op), "the outcome of %q could not be learned", op.TxnID)
	}
	if op.changes() && op.Timestamp == 0 {
		c.violate("P4", "settled", evidence(op), "a commit has no timestamp")
	}
	for _, again := range op.Repeats {
		if again.Outcome != op.Outcome || again.Timestamp != op.Timestamp {
			c.violate("P4", "one-outcome", evidence(op), "%q has a second outcome: %+v", op.TxnID, again)
		}
	}
}

// goodClocks reports whether the clocks were within their bound all through an Op.
func (c *checker) goodClocks(op *Op) bool {
	for _, p := range c.BadClocks {
		if op.Call <= p.To && p.From <= op.Return {
			return false
		}
	}
	return true
}
