package wire

import "fmt"

// ListOf returns the numbers of one or more nodes as a message shows them.
func ListOf(nodes []uint32) string {
	text := fmt.Sprint(nodes[0])
	for _, node := range nodes[1:] {
		text += fmt.Sprint(", ", node)
	}
	return text
}
