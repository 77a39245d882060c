//go:build invariants

package command

const checksInvariants = true
