// Package throttled measures the useful work of an edge, a steering node, a shield or the origin
// that is offered several times the load that its CPU time allows.
//
// # Figures
//
// spillway bench peer overload lets each kind of node serve real clients, and then leaves it a third of the CPU time that this
// took. useful_work is what it still serves, relative to what that time allowed before. recovery_s is the time from the load's
// fall until 98% of the clients are served. operator_failures is the share of status, health and reload calls that fail or take
// over 5 s. scenarios/cup-final-recovery.yaml overloads a whole deployment.
package throttled
