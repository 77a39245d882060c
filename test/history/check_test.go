package history

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// story is a correct record, written by hand, whose Ops have names. Each begins after the last ended.
type story struct {
	Record
	named map[string]*Op
}

func (s *story) add(name string, op Op) {
	op.ID, op.Name = len(s.Ops), name
	op.Call, op.Return = time.Duration(10*op.ID+1), time.Duration(10*op.ID+5)
	if op.Kind == "" {
		op.Kind = Txn
	}
	if op.Outcome == "" {
		op.Outcome = OK
	}
	s.Ops, s.named[name] = append(s.Ops, &op), &op
}

func (s *story) op(name string) *Op { return s.named[name] }

// overlap makes Ops concurrent with each other.
func (s *story) overlap(names ...string) {
	call, end := s.op(names[0]).Call, s.op(names[len(names)-1]).Return
	for _, name := range names {
		s.op(name).Call, s.op(name).Return = call, end
	}
}

func at(ts uint64) Reply { return Reply{Outcome: OK, Timestamp: ts} }

func row(key, value string, ts uint64) Row { return Row{Key: key, Value: value, Timestamp: ts} }

func saw(span Span, rows ...Row) []Read { return []Read{{Span: span, Rows: rows}} }

func puts(pairs ...string) (writes []Write) {
	for pair := range slices.Chunk(pairs, 2) {
		writes = append(writes, Write{Verb: Put, Key: pair[0], Value: pair[1]})
	}
	return writes
}

func sumOf(span Span, pairs ...string) *Sum {
	var f fingerprint
	for pair := range slices.Chunk(pairs, 2) {
		f.add(pair[0], pair[1])
	}
	return &Sum{span, f.rows, f.hex()}
}

func newStory() *story {
	s := &story{named: map[string]*Op{}}
	all, imported, copies := Span{"a", "d"}, Span{"i", "j"}, Span{"r/", "r0"}
	s.add("put", Op{Reply: at(10), Writes: puts("a", "a1", "b", "b1"), Repeats: []Reply{at(10)}})
	s.add("overwrite", Op{Reply: at(20), Writes: puts("a", "a2", "b", "b2")})
	s.add("get", Op{Fresh: true, Reads: saw(Key("a"), row("a", "a2", 20))})
	s.add("scan", Op{Fresh: true, Reads: saw(all, row("a", "a2", 20), row("b", "b2", 20))})
	s.add("gap", Op{ReadAt: 25, Reads: saw(Span{"c", "d"})})
	s.add("insert", Op{Reply: at(30), Writes: puts("c", "c1"), Conditions: []Row{{Key: "c", Absent: true}}})
	s.add("delete", Op{Reply: at(31), Writes: []Write{{Verb: Delete, Key: "c"}}})
	s.add("refused", Op{Reply: Reply{Outcome: Failed, Code: ConditionFailed}, Writes: puts("a", "a3"), Conditions: []Row{{Key: "a", Value: "a1"}}})
	s.add("add", Op{Reply: at(40), Writes: []Write{{Verb: Add, Key: "n", Delta: 2}}})
	s.add("add again", Op{Reply: at(41), Writes: []Write{{Verb: Add, Key: "n", Delta: 3, Value: "5"}}})
	s.add("now", Op{Kind: Now, Reply: at(41)})

	s.add("append x", Op{Reply: at(50), Reads: append(saw(Key("x")), saw(Key("y"))...), Writes: []Write{{Verb: Append, Key: "x", Value: "1,"}}})
	s.add("append y", Op{Reply: at(51), Reads: saw(Span{"x", "z"}, row("x", "1,", 50)), Writes: []Write{{Verb: Append, Key: "y", Value: "2,"}}})
	s.add("extend x", Op{Reply: at(52), Reads: saw(Key("x"), row("x", "1,", 50)), Writes: []Write{{Verb: Append, Key: "x", Value: "1,3,"}}})

	s.add("live row", Op{Reply: at(60), Writes: puts("i1", "live")})
	s.add("aborted import", Op{Kind: Import, Reply: Reply{Outcome: Failed}, Writes: puts("i4", "gone")})
	s.add("import", Op{Kind: Import, Reply: at(70), OnExisting: SkipExisting, Written: new(2), Writes: puts("i1", "m1", "i2", "m2", "i3", "m3")})
	s.add("before import", Op{ReadAt: 69, Reads: saw(imported, row("i1", "live", 60))})
	s.add("after import", Op{ReadAt: 70, Reads: saw(imported, row("i1", "live", 60), row("i2", "m2", 70), row("i3", "m3", 70))})

	s.add("backup", Op{Kind: Backup, Reply: at(80)})
	s.add("archive", Op{Kind: Archive, ReadAt: 19, Reads: saw(all, row("a", "a1", 10), row("b", "b1", 10))})
	s.add("restore", Op{Kind: Restore, Reply: at(90), Source: &Source{all, 19, "r/"}, Sum: sumOf(copies, "r/a", "a1", "r/b", "b1")})
	s.add("restored", Op{Fresh: true, Reads: saw(copies, row("r/a", "a1", 90), row("r/b", "b1", 90))})
	s.add("fingerprint", Op{ReadAt: 30, Sum: sumOf(all, "a", "a2", "b", "b2", "c", "c1")})
	s.add("versions", Op{Kind: Versions, ReadAt: 99, Reads: saw(Key("a"), row("a", "a2", 20), row("a", "a1", 10))})

	conflict := Reply{Outcome: Failed, Code: Conflict}
	s.add("failed attempt", Op{Reply: conflict, Fresh: true, Writes: puts("a", "a4")})
	s.add("early read", Op{Reply: conflict, Fresh: true, Early: true, Reads: saw(Key("a"), row("a", "a4", 0)), Writes: puts("e", "e1")})
	return s
}

func findings(r *Record) (all []string) {
	for _, v := range Check(r).Violations {
		all = append(all, v.Promise+" "+v.Check)
	}
	return all
}

func TestACorrectRecordPasses(t *testing.T) {
	report := Check(&newStory().Record)
	require.NoError(t, report.Err())
	require.Equal(t, 1, report.Counts["refused failed condition_failed"])
}

func TestCorruptedRecordsAreCaught(t *testing.T) {
	rows := func(s *story, name string) *[]Row { return &s.op(name).Reads[0].Rows }
	for name, c := range map[string]struct {
		want    string
		corrupt func(*story)
	}{
		"an acknowledged write is lost": {"P1 versions", func(s *story) { *rows(s, "versions") = (*rows(s, "versions"))[1:] }},
		"a scan sees half a transaction": {"P2 replay", func(s *story) {
			s.overlap("overwrite", "get", "scan")
			(*rows(s, "scan"))[1] = row("b", "b1", 10)
		}},
		"a failed attempt's reader commits": {"P4 not-applied", func(s *story) { s.op("early read").Reply = at(100) }},
		"a failed attempt's reader returns": {"P4 not-applied", func(s *story) { s.op("early read").Early = false }},
		"a failed attempt's reader reads on": {"P2 early", func(s *story) {
			s.op("early read").Reads = append(s.op("early read").Reads, saw(Key("b"), row("b", "b2", 20))...)
		}},
		"an early read is of no attempt":      {"P2 early", func(s *story) { (*rows(s, "early read"))[0].Value = "a5" }},
		"an early read is of a later attempt": {"P2 early", func(s *story) { s.op("failed attempt").Call = time.Hour }},
		"an early read is stale":              {"P2 early", func(s *story) { (*rows(s, "early read"))[0].Value = "a1" }},
		"a row comes from nowhere":            {"P2 replay", func(s *story) { *rows(s, "gap") = []Row{row("cc", "?", 5)} }},
		"a version has another time":          {"P2 replay", func(s *story) { (*rows(s, "get"))[0].Timestamp = 21 }},
		"two commits share a version":         {"P2 one-version", func(s *story) { s.op("overwrite").Timestamp = 10 }},
		"a false condition commits":           {"P2 condition", func(s *story) { s.op("insert").Conditions[0].Key = "a" }},
		"a true condition fails":              {"P2 condition", func(s *story) { s.op("refused").Conditions[0].Value = "a2" }},
		"a fingerprint is wrong":              {"P2 fingerprint", func(s *story) { s.op("fingerprint").ReadAt = 31 }},
		"write skew through a gap":            {"P2 cycle", func(s *story) { *rows(s, "append y") = nil }},
		"an append is overwritten":            {"P2 lost-append", func(s *story) { s.op("extend x").Writes[0].Value = "3," }},
		"a list has another order":            {"P2 list-order", func(s *story) { (*rows(s, "append y"))[0].Value = "3," }},
		"a write lands in a read gap":         {"P3 write-under-read", func(s *story) { s.op("insert").Timestamp = 25 }},
		"one lands there, and is gone":        {"P3 write-under-read", func(s *story) { s.op("insert").Timestamp, s.op("delete").Timestamp = 23, 24 }},
		"an import lands under a read":        {"P3 write-under-read", func(s *story) { s.op("import").Call = s.op("after import").Return + 1 }},
		"a scan repeats a row":                {"P4 scan-order", func(s *story) { *rows(s, "scan") = append(*rows(s, "scan"), row("b", "b2", 20)) }},
		"a reverse scan goes forward":         {"P4 scan-order", func(s *story) { s.op("scan").Reads[0].Reverse = true }},
		"a repeat commits again":              {"P4 one-outcome", func(s *story) { s.op("put").Repeats[0].Timestamp = 11 }},
		"an add applies twice":                {"P4 counter", func(s *story) { s.op("add again").Writes[0].Value = "7" }},
		"a put applies twice":                 {"P4 versions", func(s *story) { *rows(s, "versions") = slices.Insert(*rows(s, "versions"), 1, row("a", "a1", 15)) }},
		"a failed write is seen":              {"P4 not-applied", func(s *story) { (*rows(s, "get"))[0].Value = "a3" }},
		"an outcome is never learned":         {"P4 settled", func(s *story) { s.op("refused").Outcome = Unknown }},
		"a get is stale":                      {"P5 fresh", func(s *story) { *rows(s, "get") = []Row{row("a", "a1", 10)} }},
		"a scan is stale":                     {"P5 fresh", func(s *story) { *rows(s, "scan") = nil }},
		"a write goes below an earlier":       {"P5 write-order", func(s *story) { s.op("overwrite").Timestamp = 9 }},
		"now is behind":                       {"P5 now", func(s *story) { s.op("now").Timestamp = 40 }},
		"a backup ends too early":             {"P5 now", func(s *story) { s.op("backup").Timestamp = 69 }},
		"reads go back in time": {"P5 linearizable", func(s *story) {
			s.op("overwrite").Return = s.op("scan").Return
			s.op("scan").Reads = saw(Key("a"), row("a", "a1", 10))
		}},
		"an import is partly seen":        {"P6 replay", func(s *story) { *rows(s, "after import") = (*rows(s, "after import"))[:2] }},
		"an aborted import is seen":       {"P6 not-applied", func(s *story) { *rows(s, "after import") = append(*rows(s, "after import"), row("i4", "gone", 65)) }},
		"an import does not fail":         {"P6 on-existing", func(s *story) { s.op("import").OnExisting, s.op("import").Written = FailExisting, nil }},
		"an import miscounts":             {"P6 on-existing", func(s *story) { s.op("import").Written = new(3) }},
		"a backup lacks a row":            {"P7 replay", func(s *story) { *rows(s, "archive") = (*rows(s, "archive"))[1:] }},
		"a restore takes the wrong time":  {"P7 fingerprint", func(s *story) { s.op("restore").Source.AsOf = 20 }},
		"a restore leaves a row out":      {"P7 replay", func(s *story) { *rows(s, "restored") = (*rows(s, "restored"))[:1] }},
		"a failed restore leaves rows":    {"P2 replay", func(s *story) { s.op("restore").Reply = Reply{Outcome: Failed} }},
		"a covered time is not available": {"P7 coverage", func(s *story) { s.op("archive").Reply = Reply{Outcome: Failed, Code: NotCovered} }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.corrupt(s)
			require.Contains(t, findings(&s.Record), c.want)
		})
	}
}

func TestBadClocksExcuseOnlyWhatNeedsThem(t *testing.T) {
	s := newStory()
	s.BadClocks = []Period{{0, never}}
	s.op("now").Timestamp = 1
	s.op("scan").Reads[0].Rows = []Row{row("a", "a1", 10), row("b", "b1", 10)}
	require.Equal(t, []string{"P5 fresh"}, findings(&s.Record))
	s.op("scan").NeedsClocks = true
	require.Empty(t, findings(&s.Record))
}

func TestAddsMayLieInEitherOrderOnlyWhileClocksAreWrong(t *testing.T) {
	var badClocks []Period
	add := Write{Verb: Add, Key: "n", Delta: 1, Commutes: true}
	oneShot := Write{Verb: Add, Key: "n", Delta: 1}
	// Each is acknowledged before the next begins, but the first has the highest timestamp.
	check := func(reads []Read, writes ...Write) []string {
		r := &Record{BadClocks: badClocks}
		for i, w := range writes {
			call := time.Duration(10 * (i + 1))
			r.Ops = append(r.Ops, &Op{ID: i, Kind: Txn, Call: call, Return: call + 1, Reply: at(uint64(call)), Writes: []Write{w}})
		}
		r.Ops[0].Timestamp, r.Ops[1].Reads = 100, reads
		return findings(r)
	}
	require.Contains(t, check(nil, add, add, add), "P5 write-order")
	badClocks = []Period{{From: 0, To: time.Second}}
	require.Empty(t, check(nil, add, add, add))
	require.Contains(t, check(nil, oneShot, add), "P5 write-order")
	require.Contains(t, check(nil, add, oneShot, add), "P5 write-order")
	require.Contains(t, check(saw(Key("n")), add, add), "P5 write-order")
}

func TestAShortHistoryIsKeptWhole(t *testing.T) {
	const second = uint64(time.Second)
	versions := []Row{row("a", "a3", 30*second), row("a", "a2", 20*second), row("a", "a1", 10*second)}
	// The last 15 s are kept, so reads at 40 s reach back to a2.
	check := func(read Op, badClocks ...Period) []string {
		r := &Record{History: 15 * time.Second, BadClocks: badClocks}
		for _, v := range slices.Backward(versions) {
			call := time.Duration(v.Timestamp)
			r.Ops = append(r.Ops, &Op{ID: len(r.Ops), Kind: Txn, Call: call, Return: call + 1, Reply: at(v.Timestamp), Writes: puts("a", v.Value)})
		}
		read.ID, read.Call, read.Return = len(r.Ops), 40*time.Second, 40*time.Second+1
		r.Ops = append(r.Ops, &read)
		return findings(r)
	}
	listed := func(rows ...Row) Op {
		return Op{Kind: Versions, Reply: at(0), ReadAt: 40 * second, Reads: saw(Key("a"), rows...)}
	}
	refused := func(ts uint64) Op { return Op{Kind: Txn, ReadAt: ts, Reply: Reply{Outcome: Failed, Code: NotCovered}} }
	jump := Period{31 * time.Second, 32 * time.Second}

	require.Empty(t, check(listed(versions[:2]...)))
	require.Equal(t, []string{"P1 versions"}, check(listed(versions[0])))
	require.Empty(t, check(listed(versions[0]), jump))
	require.Equal(t, []string{"P1 versions"}, check(listed(), jump))
	require.Empty(t, check(refused(25*second)))
	require.Empty(t, check(refused(41*second)))
	require.Equal(t, []string{"P3 history"}, check(refused(26*second)))
}

func TestAReadMayMissOrSeeAWriteInFlight(t *testing.T) {
	for _, seen := range []Row{row("a", "a1", 10), row("a", "a2", 20)} {
		s := newStory()
		s.overlap("overwrite", "get")
		s.op("get").Reads[0].Rows[0] = seen
		require.Empty(t, findings(&s.Record))
	}
}

func TestFingerprintIsThePublishedOne(t *testing.T) {
	require.Equal(t, "5be36d19bf7277090d83c478260cb454", sumOf(Span{}, "a", "1", "b", "", "shipment/7", "packed").Hex)
}

func TestASavedRecordChecksTheSame(t *testing.T) {
	text, err := json.Marshal(&newStory().Record)
	require.NoError(t, err)
	var read Record
	require.NoError(t, json.Unmarshal(text, &read))
	require.Equal(t, newStory().Record, read)
}

// An outage leaves many writes open at once, which a plain search of their orders could not finish.
func TestLongOutagesStayCheap(t *testing.T) {
	s := &story{named: map[string]*Op{}}
	for i := range uint64(200) {
		s.add(fmt.Sprint("put ", i), Op{Reply: at(1 + i), Writes: puts("k", fmt.Sprint(i)), Late: true})
	}
	s.add("get", Op{Fresh: true, Reads: saw(Key("k"), row("k", "0", 1))})
	s.add("get again", Op{Fresh: true, Reads: saw(Key("k"))})
	for _, op := range s.Ops[:200] {
		op.Return = time.Hour
	}
	require.Contains(t, findings(&s.Record), "P5 linearizable")
}

// Deletes cannot be told apart, and one that is settled only at the end could go anywhere.
func TestLateDeletesStayCheap(t *testing.T) {
	s := &story{named: map[string]*Op{}}
	for i := range uint64(100) {
		s.add(fmt.Sprint("put ", i), Op{Reply: at(2*i + 1), Writes: puts("k", fmt.Sprint(i))})
		s.add(fmt.Sprint("delete ", i), Op{Reply: at(2*i + 2), Writes: []Write{{Verb: Delete, Key: "k"}}, Late: true})
		s.op(fmt.Sprint("delete ", i)).Return = time.Hour
	}
	require.Empty(t, findings(&s.Record))
	s.add("get", Op{Fresh: true, Reads: saw(Key("k"), row("k", "0", 1))})
	require.Contains(t, findings(&s.Record), "P5 linearizable")
}

// When a lost range returns, all the clients that waited for it write at once.
func TestAHerdOfWritesStaysCheap(t *testing.T) {
	s := &story{named: map[string]*Op{}}
	var herd []string
	for i := range uint64(60) {
		herd = append(herd, fmt.Sprint(i))
		s.add(herd[i], Op{Reply: at(60 - i), Writes: puts("k", herd[i])})
	}
	s.overlap(herd...)
	s.add("get", Op{Fresh: true, Reads: saw(Key("k"), row("k", "0", 60))})
	require.Empty(t, findings(&s.Record))
}
