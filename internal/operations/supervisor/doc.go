// Package supervisor keeps a set of node processes running.
//
// A reload by SIGHUP is refused if the machine's addresses, or one of the command's arguments, no longer match any node although
// such a node is still configured at the same address. For a name that does not resolve, spillway cluster waits up to 5 s, looks
// it up again every 5 s, and until then neither starts nor stops that node.
package supervisor
