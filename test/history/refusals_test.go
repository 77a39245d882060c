package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARefusalNeedsACause(t *testing.T) {
	for name, c := range map[string]struct {
		code     string
		right    Op
		wrong    func(*Op)
		violates string
	}{
		"a blind write conflicts": {Conflict, Op{Reads: saw(Key("e")), Writes: puts("a", "no")}, func(op *Op) { op.Reads = nil }, "P2"},
		"live keys are busy":      {SpanBusy, Op{Writes: puts("r/a", "no")}, func(op *Op) { op.Writes[0].Key = "i1" }, "P6"},
		"an unchanged key conflicts": {
			Conflict, Op{Kind: Import, UnchangedSince: 19, Writes: puts("a", "no")}, func(op *Op) { op.UnchangedSince = 20 }, "P6",
		},
		"a deleted key exists": {
			AlreadyExists, Op{Kind: Import, OnExisting: FailExisting, Writes: puts("a", "no")}, func(op *Op) { op.Writes[0].Key = "c" }, "P6",
		},
		"a key to skip exists": {
			AlreadyExists, Op{Kind: Import, OnExisting: FailExisting, Writes: puts("a", "no")}, func(op *Op) { op.OnExisting = SkipExisting }, "P6",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.right.Reply = Reply{Outcome: Failed, Code: c.code}
			s.add("refusal", c.right)
			require.Empty(t, findings(&s.Record))
			c.wrong(s.op("refusal"))
			require.Equal(t, []string{c.violates + " refusal"}, findings(&s.Record))
		})
	}
}

func TestOnlyAnExpiryTakesFilesFromAReader(t *testing.T) {
	s := newStory()
	s.add("expiry", Op{Kind: Expiry})
	s.add("read", Op{Kind: Archive, Reply: Reply{Outcome: Failed, Code: Damaged}})
	require.Equal(t, []string{"P8 refusal"}, findings(&s.Record))
	s.overlap("expiry", "read")
	require.Empty(t, findings(&s.Record))
}

func TestARestoreSharesItsTargetWithNobody(t *testing.T) {
	s := newStory()
	s.add("intruder", Op{Reply: at(91), Writes: puts("r/c", "mine")})
	require.Empty(t, findings(&s.Record))
	s.op("intruder").Timestamp = 89
	require.Contains(t, findings(&s.Record), "P7 target")
}

func TestReplacementThatHasCommittedMakesNoKeyBusy(t *testing.T) {
	s := newStory()
	s.add("replacement", Op{Kind: Import, Reply: at(200), Clears: &Span{"y/", "y0"}, Writes: puts("y/a", "new")})
	s.add("busy write", Op{Writes: puts("y/b", "no"), Reply: Reply{Outcome: Failed, Code: SpanBusy}})
	require.Equal(t, []string{"P6 refusal"}, findings(&s.Record))
	s.overlap("replacement", "busy write")
	require.Empty(t, findings(&s.Record))
}

func TestReplacementThatWasAbortedMakesNoKeyBusy(t *testing.T) {
	s := newStory()
	s.add("replacement", Op{Kind: Import, Reply: Reply{Outcome: Failed}, Clears: &Span{"y/", "y0"}})
	s.add("busy write", Op{Writes: puts("y/b", "no"), Reply: Reply{Outcome: Failed, Code: SpanBusy}})
	require.Empty(t, findings(&s.Record))
	s.op("replacement").Undone = true
	require.Equal(t, []string{"P6 refusal"}, findings(&s.Record))
}

func TestReplacementThatFailedForAConflictMakesNoKeyBusy(t *testing.T) {
	s := newStory()
	s.add("replacement", Op{Kind: Import, Reply: Reply{Outcome: Failed, Code: Conflict}, Clears: &Span{"y/", "y0"}})
	before := findings(&s.Record)
	s.add("busy write", Op{Writes: puts("y/b", "no"), Reply: Reply{Outcome: Failed, Code: SpanBusy}})
	require.Equal(t, append(before, "P6 refusal"), findings(&s.Record))
}

func TestOnlyARunningRestoreMakesAScanBusy(t *testing.T) {
	s := newStory()
	s.add("busy scan", Op{Asked: &Span{"r/", "r0"}, Reply: Reply{Outcome: Failed, Code: SpanBusy}})
	require.Equal(t, []string{"P6 refusal"}, findings(&s.Record))
	s.overlap("restore", "busy scan")
	require.Empty(t, findings(&s.Record))
	s.op("busy scan").Asked = &Span{"a", "r/"}
	require.Equal(t, []string{"P6 refusal"}, findings(&s.Record))
}
