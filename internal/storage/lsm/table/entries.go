package table

import (
	"errors"
	"iter"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

var errStopped = errors.New("the caller has had enough")

// Entries yields the newest entry of each key of a whole file, or ends with ErrDamaged. Each is valid until the next.
func Entries(file []byte) iter.Seq2[entry.Entry, error] {
	return func(yield func(entry.Entry, error) bool) {
		const indexLevels = 2
		info, err := InfoOf(file)
		if err == nil {
			err = walkBlock(file, info.Current.before(info.DataBytes), indexLevels, func(e entry.Entry) bool { return yield(e, nil) })
		}
		if errors.Is(err, ErrDamaged) {
			yield(nil, err)
		}
	}
}

// walkBlock visits the entries of a block, or those beneath an index that is so many levels above them.
func walkBlock(file []byte, at extent, levels int, visit func(entry.Entry) bool) (err error) {
	if at.offset < 0 || at.end() > int64(len(file)) {
		return ErrDamaged
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	defer s.forget()
	var listed index
	if content, ok := checkBlock(file[at.offset:at.end()], at.offset); !ok || !s.parse(content) || levels > 0 && !listed.parse(&s.block) {
		return ErrDamaged
	}
	var e entry.Entry
	for i := 0; i < s.len() && err == nil; i++ {
		if levels > 0 {
			err = walkBlock(file, listed.extent(i), levels-1, visit)
		} else if e = s.entry(e[:0], i); e == nil {
			err = ErrDamaged
		} else if !visit(e) {
			err = errStopped
		}
	}
	return err
}
