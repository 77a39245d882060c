//go:build !linux

package cli

type hugeHeap struct{}

func reserveHugeHeap() hugeHeap { return hugeHeap{} }

func (hugeHeap) prefer(bool) {}
