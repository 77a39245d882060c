package slab

import (
	"slices"
	"unsafe"
)

// DropFirst removes the first n elements of a list. If the list was short enough, the rest is then in room,
// an array within the list's owner, where it takes neither an allocation nor a cache miss of its own.
func DropFirst[T any](list []T, n int, room []T) []T {
	if unsafe.SliceData(list) != &room[0] {
		clear(room)
		if len(list) <= len(room) {
			return append(room[:0], list[n:]...)
		}
	}
	return slices.Delete(list, 0, n)
}
