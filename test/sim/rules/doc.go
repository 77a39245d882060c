// Package rules simulates the parts that do no I/O, on one goroutine, so that a seed replays exactly.
//
// The packages lease, command, txn and chain are the real ones. What joins them in a node
// is a small model here, which can do what package sim cannot: freeze a monotonic clock, give a range
// five replicas, and reorder or repeat any message.
package rules
