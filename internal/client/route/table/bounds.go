package table

import "bytes"

// MoveBounds returns what a table has encoded, with each bound moved by a function that keeps their order. Routes that become empty are left out.
func MoveBounds(data []byte, move func([]byte) []byte) []byte {
	var w encoder
	var last entry
	for in := (decoder{data: data}); len(in.data) > 0 && !in.failed; {
		e := in.entry()
		e.start = move(e.start)
		last.end = e.start
		if !bytes.Equal(last.start, last.end) {
			w.add(last)
		}
		last = e
	}
	return w.finish()
}
