// Package delivery is the UDP side of an edge without its I/O: it admits
// viewers, chooses renditions, schedules bursts and repairs loss. An Engine has
// no socket, clock or goroutine, so simulations run the production code.
//
// # Renditions, rate and repair
//
// If a fetch from a shield is late, a viewer with little buffer gets the highest lower rendition that the edge already has, or
// else the lowest.
//
// Transfers are spread over the segment interval and sent by earliest deadline, with first segments ahead.
//
// The edge sends symbols in short bursts. The viewer reports when each symbol arrived, and the edge measures the link from that:
//
//   - Spacing inside a burst: The link's rate. Response: Pace just below it.
//   - Delay that stays above its minimum: A queue. Response: Follow the delivery rate, and drain the queue or share it with TCP.
//   - More loss in the second half of bursts: A full queue or a policer. Response: Shorter bursts and a lower rate.
//   - Lost symbols leave no pause between their neighbors, and a short queue stands: Active queue management, such as PIE or
//     CoDel. Response: Shorter bursts, and a lower rate for each round trip with a drop.
//   - An ECN mark: The same. Response: The same.
//   - Loss and a queue persist although the viewer has yielded most of the link: A flow that ignores loss, such as BBR. Response:
//     Take 45% of the link, unless that causes heavy loss.
//   - Over 45% of the symbols are lost, and under 30% of the link's rate arrives: Many flows keep the queue full. Response: Limit
//     the rate and the rendition to what arrives, but allow 1.5 times the lowest rendition. The limit grows away in about 15 s
//     without loss.
//   - A queue of over 500 ms lasts, and the next segment is nearly late: The same, with a deep buffer. Response: The same limit,
//     at its lowest.
//   - Other loss: Random loss. Response: More repair, at the same rate.
//
// Symbols are ECN-capable if the viewer can read the marks, which the Go client does on Linux. The edge stops using ECN on a path
// that drops such packets. Without ECN, it cannot recognize active queue management on a path that reorders packets.
//
// Repair symbols accompany the last round trip of each transfer, in a number that follows the viewer's loss reports. Feedback
// asks for whatever is still missing. The edge accepts a reported loss of up to 30%, and sends a viewer at most 1.15 times its
// share or its segment's real-time rate, whatever it reports.
//
// A new viewer starts with the rate, loss and burst size of earlier viewers from its client network. Each session gives one
// sample, and outliers are ignored, so one viewer cannot change that estimate. On a long path a viewer starts more slowly, and
// global repair follows, so that the slower links of that network need no second round trip.
package delivery
