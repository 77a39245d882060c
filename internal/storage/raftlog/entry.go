package raftlog

import "go.etcd.io/raft/v3/raftpb"

// Entry is one entry of a group's log. Unlike Raft's own, which points to each of its fields, it needs no allocation.
type Entry struct {
	Index, Term uint64
	Type        raftpb.EntryType
	Data        []byte
}

// unread stands for data that was left on the disk. It is known by its address, and is no valid encoding of a message.
var unread = []byte{0}

// Unread reports whether the entry came from Outline without its data.
func (e Entry) Unread() bool { return len(e.Data) == 1 && &e.Data[0] == &unread[0] }

// EntriesOf converts Raft's entries, and shares their data.
func EntriesOf(entries ...*raftpb.Entry) []Entry {
	plain := make([]Entry, len(entries))
	for i, e := range entries {
		plain[i] = Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: e.GetType(), Data: e.Data}
	}
	return plain
}
