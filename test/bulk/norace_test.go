//go:build !race

package bulk

// raced says that the race detector multiplies the memory of the nodes.
const raced = false
