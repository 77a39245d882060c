package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExpiryExcusesOnlyTheTimesBeforeItsOwn(t *testing.T) {
	check := func(before uint64, names ...string) []string {
		s := newStory()
		ops := map[string]Op{
			"expiry": {Kind: Expiry, ReadAt: before},
			"read":   {Kind: Archive, ReadAt: 19, Reply: Reply{Outcome: Failed, Code: NotCovered}},
		}
		for _, name := range names {
			s.add(name, ops[name])
		}
		return findings(&s.Record)
	}
	require.Empty(t, check(20, "expiry", "read"))
	require.Equal(t, []string{"P7 coverage"}, check(19, "expiry", "read"))
	require.Equal(t, []string{"P7 coverage"}, check(20, "read", "expiry"))
}

func TestAScheduleExcusesOnlyTheTimesThatItNeedNotKeep(t *testing.T) {
	s := newStory()
	s.add("read", Op{Kind: Archive, ReadAt: 19, Reply: Reply{Outcome: Failed, Code: NotCovered}})
	s.Keep = s.op("read").Return + ClockBound - 20
	require.Empty(t, findings(&s.Record))
	s.Keep++
	require.Equal(t, []string{"P7 coverage"}, findings(&s.Record))
}

func TestAnExpiredVersionMayBeGone(t *testing.T) {
	s := newStory()
	s.op("versions").Reads[0].Rows = []Row{row("a", "a2", 20)}
	s.op("versions").Expired = 20
	require.Empty(t, findings(&s.Record))
	s.op("versions").Expired = 19
	require.Equal(t, []string{"P1 versions"}, findings(&s.Record))
}

func TestLatestNeverFallsBack(t *testing.T) {
	s := newStory()
	s.add("latest", Op{Kind: Archive, Latest: true, ReadAt: 80})
	require.Empty(t, findings(&s.Record))
	s.op("latest").ReadAt = 79
	require.Equal(t, []string{"P7 latest"}, findings(&s.Record))
}

func TestAnIDCommitsOneTransaction(t *testing.T) {
	s := newStory()
	s.op("put").TxnID, s.op("refused").TxnID = "mine", "mine"
	require.Empty(t, findings(&s.Record))
	s.op("overwrite").TxnID = "mine"
	require.Equal(t, []string{"P4 one-id"}, findings(&s.Record))
}

func TestACancelledJobHasNoEffect(t *testing.T) {
	s := newStory()
	s.op("aborted import").TxnID, s.op("restore").TxnID = "1", "2"
	s.add("cancel", Op{Kind: Cancel, TxnID: "1"})
	require.Empty(t, findings(&s.Record))
	s.op("cancel").TxnID = "2"
	require.Equal(t, []string{"P8 cancelled"}, findings(&s.Record))
}

func TestAChainKeepsItsHoldOnHistory(t *testing.T) {
	s := newStory()
	s.add("next link", Op{Kind: Backup, Reply: Reply{Outcome: Failed, Code: NotCovered}})
	require.Equal(t, []string{"P7 hold"}, findings(&s.Record))
}

func TestARestoreInPlaceLeavesJustTheEarlierRows(t *testing.T) {
	check := func(scan Op) []string {
		s, yard := &story{named: map[string]*Op{}}, Span{"a", "d"}
		s.add("fill", Op{Reply: at(10), Writes: puts("a", "a1", "b", "b1")})
		s.add("spoil", Op{Reply: at(20), Writes: append(puts("a", "a2", "c", "c2"), Write{Verb: Delete, Key: "b"})})
		s.add("restore", Op{Kind: Restore, Reply: at(30), Source: &Source{Span: yard, AsOf: 10}, Clears: &yard, Sum: sumOf(yard, "a", "a1", "b", "b1")})
		scan.Asked, scan.ReadAt = &yard, 30
		s.add("scan", scan)
		s.overlap("restore", "scan")
		return findings(&s.Record)
	}
	rows := func(rows ...Row) Op { return Op{Reads: saw(Span{"a", "d"}, rows...)} }
	require.Empty(t, check(rows(row("a", "a1", 30), row("b", "b1", 30))))
	require.NotEmpty(t, check(rows(row("a", "a1", 30))), "a deleted row did not come back")
	require.NotEmpty(t, check(rows(row("a", "a1", 30), row("b", "b1", 30), row("c", "c2", 20))), "a later row stayed")
	require.Equal(t, []string{"P6 refusal"}, check(Op{Reply: Reply{Outcome: Failed, Code: SpanBusy}}), "the span stays readable")
}
