// Package congestion estimates a viewer's link from its reports, and sets the rate at which an edge
// sends to it. It has no I/O or clock: now is any monotonic reading.
//
// Each stage of the control loop has its own type and file, and report.go passes a report through them.
package congestion
