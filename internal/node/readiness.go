package node

import (
	"cmp"
	"errors"
	"time"
)

// ErrNotServing is the readiness error of a node that is starting, draining or stopping.
var ErrNotServing = errors.New("the node is starting, draining or stopping")

// SetReady sets whether the node serves. Register every handler before the first SetReady(true):
// until then an unknown path gets status 503, and afterwards 404.
func (e *Environment) SetReady(isReady bool) {
	if isReady {
		e.hasBeenReady.Store(true)
	}
	if e.isServing.Swap(isReady) != isReady {
		e.Logger.Info("readiness changed", "ready", isReady)
	}
}

// SetReadinessCheck sets a function that returns why the node cannot do its job now, or nil.
// It runs for every inquiry, so readiness does not depend on a timer that the fault may have stopped.
func (e *Environment) SetReadinessCheck(check func() error) { e.readinessCheck.Store(&check) }

// CheckReadiness returns why the node is not ready, or nil.
func (e *Environment) CheckReadiness() error {
	return cmp.Or(e.checkProcessReadiness(), e.CheckServiceAddress())
}

func (e *Environment) checkProcessReadiness() error {
	if check := e.readinessCheck.Load(); check != nil {
		if err := (*check)(); err != nil {
			return err
		}
	}
	if !e.isServing.Load() {
		return ErrNotServing
	}
	return e.CheckViewerCertificate()
}

// CheckViewerCertificate returns the reason for which every HTTPS client would refuse the node, or nil.
func (e *Environment) CheckViewerCertificate() error {
	return e.state.Load().checkViewerCertificate(time.Now())
}

// IsReady is the result of /readyz.
func (e *Environment) IsReady() bool { return e.CheckReadiness() == nil }

// IsServing returns the value of the last SetReady.
func (e *Environment) IsServing() bool { return e.isServing.Load() }
