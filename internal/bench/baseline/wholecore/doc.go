// Package wholecore measures how many viewers one core serves, with all of the kernel's work for them. journal/whole-core.md
// explains the method.
//
// # Method
//
// Modelled players watch a live channel over the links of --scenario, from an edge or nginx on one core. That core also receives
// their acknowledgements. busy is the time that a loop of the lowest priority does not get there, so it includes the kernel's
// timers and interrupts, which process_busy mostly lacks. Compare gbps_per_core together with bitrate_ratio, stall_ratio and
// overhead_ratio. A -tuned server has the settings of spillway tune. Discard a run whose valid is 0, whose busy is near 1, or
// whose other_tasks_busy is over 0.03.
package wholecore
