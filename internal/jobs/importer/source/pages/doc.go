// Package pages gives the values of a Parquet file's columns, one at a time and within a stated amount of memory.
//
// A few bytes of a page can stand for millions of values, and a footer can be larger than a node's memory. So nothing is expanded
// here before it is asked for. The Parquet library supplies the format's types, its Thrift decoder and the encoding ALP.
// journal/decisions/parquet.md says why its page reader is not used.
//
// An error is a [Limit], a failure of the file's reader, or damage. The library may also panic on damage.
package pages

// Limit says that a file may be sound, but needs more memory than it can have. It ends a sentence that starts with the file's name.
type Limit string

func (l Limit) Error() string { return string(l) }
