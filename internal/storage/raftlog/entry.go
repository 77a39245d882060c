package raftlog

import "go.etcd.io/raft/v3/raftpb"

// Entry is one entry of a group's log. Unlike Raft's own, which points to each of its fields, it needs no allocation.
type Entry struct {
	Index, Term uint64
	Type        raftpb.EntryType
	Data        []byte
}

// EntriesOf converts Raft's entries, and shares their data.
func EntriesOf(entries ...*raftpb.Entry) []Entry {
	plain := make([]Entry, len(entries))
	for i, e := range entries {
		plain[i] = Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: e.GetType(), Data: e.Data}
	}
	return plain
}
