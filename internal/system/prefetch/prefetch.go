// Package prefetch loads memory into the CPU's cache ahead of its use. Code that reads cold fields as it
// needs them waits for each cache miss in turn, whereas the misses of these independent loads overlap.
// Go has no prefetch instruction, so they are ordinary loads. See journal/message-cost.md.
package prefetch

import (
	"reflect"
	"unsafe"
)

const cacheLineSize = 64

// LoadValue loads *pointer. pointer may be nil.
func LoadValue[T any](pointer *T) {
	if pointer != nil {
		loadLines(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// LoadSlice loads the elements of slice.
func LoadSlice[T any](slice []T) {
	loadLines(unsafe.Pointer(unsafe.SliceData(slice)), uintptr(len(slice))*unsafe.Sizeof(slice[0]))
}

// LoadInterface is LoadValue for a pointer whose type is hidden in an interface. It ignores any other value.
func LoadInterface(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer && !value.IsNil() {
		loadLines(value.UnsafePointer(), value.Type().Elem().Size())
	}
}

// loadLines reads one byte of each cache line. Callers discard the result, so a concurrent write is harmless.
// The compiler would remove the loads if it inlined them.
//
//go:noinline
//go:norace
func loadLines(start unsafe.Pointer, size uintptr) (checksum byte) { //nolint:unparam // The result keeps the loads alive.
	if size == 0 {
		return 0
	}
	for offset := uintptr(0); offset < size; offset += cacheLineSize {
		checksum ^= *(*byte)(unsafe.Add(start, offset))
	}
	return checksum ^ *(*byte)(unsafe.Add(start, size-1))
}
