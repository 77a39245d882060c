package prefetch

import "unsafe"

// Set lists objects that one piece of work goes through, each of which leads to the next. Fetched together, they cost one miss.
type Set []Object

// Object is some memory, which it keeps alive.
type Object struct {
	at   unsafe.Pointer
	size uintptr
}

// Of returns *p as an object.
func Of[T any](p *T) Object { return Object{unsafe.Pointer(p), unsafe.Sizeof(*p)} }

// OfChannel returns a channel's own state. Sending and receiving go through that.
func OfChannel[T any](c chan T) Object {
	return Object{*(*unsafe.Pointer)(unsafe.Pointer(&c)), 2 * lineBytes}
}

// OfFunc returns what a function has captured. F must be a function's type.
func OfFunc[F any](f F) Object { return Object{*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1} }

// Fetch is [Struct] for each object.
func (s Set) Fetch() {
	for _, o := range s {
		take(o.at, o.size)
	}
}
