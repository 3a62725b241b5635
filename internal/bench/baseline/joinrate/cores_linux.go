package joinrate

import (
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// listPermittedCores returns the numbers of the cores on which this process may run.
func listPermittedCores() ([]string, error) {
	var permitted unix.CPUSet
	if err := unix.SchedGetaffinity(0, &permitted); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cores []string
	for core := 0; len(cores) < permitted.Count(); core++ {
		if permitted.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, nil
}
