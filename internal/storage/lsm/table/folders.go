package table

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// A folder is the start of a key up to one of its slashes. A filter that also has its keys' folders lets a scan within one, such as
// that of a shipment's events, pass over the table unread.

const (
	separator = '/'
	// foldersMark lies between such a filter and the footer. The file's length shows it, so it is never read.
	foldersMark = "/"
	// mostFolders bounds those of one key that count, since binary keys have slashes by chance.
	mostFolders = 8
)

// ListFolders has the filter take folders too. It must be called before anything is added.
func (w *Writer) ListFolders() { w.folders = true }

// addKey puts a key in the filter, with those of its folders that it does not share with the key before.
func (w *Writer) addKey(key []byte, shared int) {
	w.hashes = append(w.hashes, entry.Hash(key))
	if !w.folders || bytes.IndexByte(key[shared:], separator) < 0 {
		return
	}
	for end, n := 0, 0; n < mostFolders; n++ {
		i := bytes.IndexByte(key[end:], separator)
		if i < 0 {
			return
		}
		end += i + 1
		if end > shared {
			w.hashes = append(w.hashes, entry.Hash(key[:end]))
		}
	}
}

// FolderOf returns the longest folder that holds all keys of a span, which may be empty.
func FolderOf(s span.Span) []byte {
	shared, end := entry.Shared(s.Start, s.End), 0
	if shared < len(s.Start) && shared+1 == len(s.End) && s.Start[shared]+1 == s.End[shared] {
		shared++
	}
	for range mostFolders {
		i := bytes.IndexByte(s.Start[end:shared], separator)
		if i < 0 {
			break
		}
		end += i + 1
	}
	return s.Start[:end]
}

// LacksFolder reports true only if the table has no key in the folder with that entry.Hash.
func (t *Table) LacksFolder(hash uint64, brief bool) bool {
	if t.filterPage(t.FilterPages).offset+int64(len(foldersMark)+footerBytes) != t.FileBytes {
		return false
	}
	may, err := t.MayHold(hash, brief)
	return !may && err == nil
}
