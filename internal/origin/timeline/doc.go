// Package timeline is the origin's replicated state: every channel's retained
// entries. Applying the same commands gives the same State on every replica.
//
// The origin holds at most 4,096 channels that have retained entries. When it needs room, it frees the names of the others. A
// channel that is created after that continues above every freed sequence number, so that no number is used twice under one name.
//
// The channel NAME.missed does not count toward that limit, and no publisher can use its name. Its stream ends after 10 s without
// further missed media. One that has only copies also stays open for 30 s after a takeover.
package timeline
