// Package history records what clients sent to a cluster and got back, and checks the record against
// the promises in docs/reference/guarantees.md.
//
// It imports nothing of Waybill's, and knows only what a user can. Keys and values are strings, times
// are those of one monotonic clock, and every value that is put is unique within its record. A record
// must hold every write to the keys that it reads.
package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Record is all that some clients did.
type Record struct {
	Ops []*Op
	// BadClocks is when the nodes' wall clocks may have been further apart than the documented bound.
	BadClocks []Period
	// Calms is when no call may hang, and Waits has the calls that took long enough to matter.
	Calms []Calm
	Waits []Wait
	// Start is the timestamp that a true clock gave at the record's time zero.
	Start uint64
	// Leaps has, in order, each time that a true clock had moved against the record's time, which stands still while the
	// machine is suspended.
	Leaps []Leap
	// History is the cluster's setting, or zero if that is longer than the record.
	History time.Duration
	// Keep is for how long a schedule keeps the backups' past, or zero if it expires nothing.
	Keep time.Duration
}

// Leap says that a true clock was Ahead of the record's time by the moment At.
type Leap struct{ At, Ahead time.Duration }

// sinceStart returns how far a true clock was past Start at a time of the record.
func (r *Record) sinceStart(t time.Duration) time.Duration {
	var ahead time.Duration
	for _, leap := range r.Leaps {
		if leap.At <= t {
			ahead = leap.Ahead
		}
	}
	return t + ahead
}

// Period is a stretch of the record's time, both ends included.
type Period struct{ From, To time.Duration }

// Overlap returns how much time two periods share.
func (p Period) Overlap(other Period) time.Duration {
	return max(min(p.To, other.To)-max(p.From, other.From), 0)
}

// Kind says which rules apply to an Op.
type Kind string

// The kinds of Op.
const (
	Txn      Kind = "txn"      // any read or write of live data
	Import   Kind = "import"   // Writes, subject to OnExisting
	Restore  Kind = "restore"  // a copy of the state that Source names
	Archive  Kind = "archive"  // Reads or a Sum taken from a backup
	Backup   Kind = "backup"   // a link that covers the times after ReadAt, up to Timestamp
	Now      Kind = "now"      // a Timestamp at or above every acknowledged commit
	Versions Kind = "versions" // one Read, with all the versions of one key up to ReadAt, newest first
	Changes  Kind = "changes"  // one period of a change feed, in Feed
	Expiry   Kind = "expiry"   // leave for the backups to lose the times before ReadAt
	Cancel   Kind = "cancel"   // the end of the job TxnID, which then has no effect
)

// Outcome is what the client was told.
type Outcome string

// The outcomes of an Op.
const (
	OK      Outcome = "ok"
	Failed  Outcome = "failed" // nothing was applied
	Unknown Outcome = "unknown"
)

// The error codes that say something about the data.
const (
	ConditionFailed = "condition_failed"
	NotCovered      = "not_covered"
	Conflict        = "conflict"
	SpanBusy        = "span_busy"
	AlreadyExists   = "already_exists"
	Damaged         = "damaged"
)

// OnExisting is what an import does about a key that has a live row.
type OnExisting string

// The rules for keys that exist.
const (
	FailExisting    OnExisting = "fail"
	SkipExisting    OnExisting = "skip"
	ReplaceExisting OnExisting = "replace"
)

// Op is one call, or one run of a transaction, or one job.
type Op struct {
	ID   int
	Kind Kind
	// Name says which call it was, for people.
	Name string
	// It could take effect only after Call. Return is when its outcome became known.
	Call, Return time.Duration
	Reply

	// Reads are those that succeeded. They count whatever the outcome, and exclude its own writes.
	Reads []Read `json:",omitempty"`
	// Asked is the span of a scan that may meet a restore, whatever the outcome.
	Asked *Span `json:",omitempty"`
	// ReadAt is the timestamp at which they hold, or zero if the client was not told.
	ReadAt uint64 `json:",omitempty"`
	// Fresh says that they must see every commit acknowledged before Call.
	Fresh bool `json:",omitempty"`
	// Early says that its one read was a locking read in Update, which may see a write that is not yet
	// durable, and that its function's own error or panic did not come out of Update.
	Early bool `json:",omitempty"`
	// Replay says, with Early, that it was not its Update's first run. Then any one of its reads may have been early.
	Replay bool `json:",omitempty"`
	// NeedsClocks limits Fresh to the times outside BadClocks.
	NeedsClocks bool `json:",omitempty"`
	// Latest says that a backup was asked for its newest time, and that ReadAt was its answer.
	Latest bool `json:",omitempty"`
	// Expired is the time before which a backup's versions may be gone.
	Expired uint64 `json:",omitempty"`
	// Sum is a fingerprint as of ReadAt or, for a restore, that of the rows it wrote.
	Sum *Sum `json:",omitempty"`
	// Feed is what a change feed gave, whatever the outcome.
	Feed *Feed `json:",omitempty"`

	Conditions []Row   `json:",omitempty"`
	Writes     []Write `json:",omitempty"`
	// TxnID is the transaction's ID, or the job's.
	TxnID string `json:",omitempty"`
	// Late says that the first answer was Unknown, and that the outcome was asked for afterwards.
	Late bool `json:",omitempty"`
	// Repeats are the final answers to sending it again under its ID, or to asking for its outcome.
	Repeats []Reply `json:",omitempty"`

	OnExisting OnExisting `json:",omitempty"`
	// Clears is the span whose other rows an import deletes: those last written before Before or, if that is zero, all.
	// A restore in place has its span here.
	Clears *Span  `json:",omitempty"`
	Before uint64 `json:",omitempty"`
	// Undone says that an abort of it had succeeded by Return.
	Undone bool `json:",omitempty"`
	// RevertsTo, if not zero, makes the import a revert: it gives the keys of Clears the state that they had at this time.
	RevertsTo uint64 `json:",omitempty"`
	// UnchangedSince, if not zero, is the time after which none of an import's keys may have been written.
	UnchangedSince uint64 `json:",omitempty"`
	// Written is how many rows an import said that it wrote or deleted, if it said.
	Written *int    `json:",omitempty"`
	Source  *Source `json:",omitempty"`
}

// Reply is an answer about an Op's outcome.
type Reply struct {
	Outcome Outcome
	// Timestamp is that of the commit.
	Timestamp uint64 `json:",omitempty"`
	// Code names the error, and Message is its text.
	Code    string `json:",omitempty"`
	Message string `json:",omitempty"`
}

// Span is the keys from From up to, but not including, To.
type Span struct{ From, To string }

// Key returns the span that holds only key.
func Key(key string) Span { return Span{key, key + "\x00"} }

// Contains reports whether key lies in s.
func (s Span) Contains(key string) bool { return s.From <= key && key < s.To }

func (s Span) single() bool { return s == Key(s.From) }

// Read says that Rows, in the order received, were all the live rows in Span.
type Read struct {
	Span
	Reverse bool  `json:",omitempty"`
	Rows    []Row `json:",omitempty"`
}

// Row is a key's state.
type Row struct {
	Key   string
	Value string `json:",omitempty"`
	// Timestamp is the version's, or zero if the client was not told.
	Timestamp uint64 `json:",omitempty"`
	// Absent is used only in conditions and lists of versions.
	Absent bool `json:",omitempty"`
	// Job is, in a list of versions, the import or restore that wrote it.
	Job string `json:",omitempty"`
}

// Verb is a way to change a key.
type Verb string

// The ways to change a key.
const (
	Put    Verb = "put"
	Delete Verb = "delete"
	// Append puts Value, which is the list that the Op read with one unique element more.
	Append Verb = "append"
	// Add adds Delta to a counter. Value is the result, or empty if the client was not told.
	Add Verb = "add"
)

// Separator ends each element of a list.
const Separator = ","

// Write is one change of a key.
type Write struct {
	Verb  Verb
	Key   string
	Value string `json:",omitempty"`
	Delta int64  `json:",omitempty"`
	// Commutes marks an add of an interactive transaction, which returns no sum.
	Commutes bool `json:",omitempty"`
}

// Source is what a restore copies, and the prefix that it puts before each key.
type Source struct {
	Span
	AsOf uint64
	Into string
}

// Target returns the keys that a restore fills.
func (s *Source) Target() Span { return Span{s.Into + s.From, s.Into + s.To} }

// Sum is a span's fingerprint.
type Sum struct {
	Span
	Rows uint64
	Hex  string
}

// changes reports whether the Op took effect on any key.
func (o *Op) changes() bool {
	return o.Outcome == OK && (len(o.Writes) > 0 || o.Kind == Restore || o.Clears != nil)
}

// fills reports whether the Op is a restore into empty keys, as against one in place.
func (o *Op) fills() bool { return o.Kind == Restore && o.Clears == nil }

// clears reports whether the Op may change a key that it does not name.
func (o *Op) clears(key string) bool {
	return o.Clears != nil && o.Clears.Contains(key) && !slices.ContainsFunc(o.Writes, func(w Write) bool { return w.Key == key })
}

func (o *Op) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "op %d (%s, %v to %v, %s", o.ID, o.Name, o.Call, o.Return, o.Outcome)
	if o.Code != "" {
		fmt.Fprintf(&b, " %s", o.Code)
	}
	if o.Late {
		b.WriteString(" when asked later")
	}
	if o.Timestamp != 0 {
		fmt.Fprintf(&b, ", at %d", o.Timestamp)
	}
	if o.ReadAt != 0 {
		fmt.Fprintf(&b, ", read at %d", o.ReadAt)
	}
	return b.String() + ")"
}
