package workload

import (
	"context"
	"net"
	"net/http/httptrace"
)

// traceMachine makes the requests of the result set p.machine to the edge that has accepted their connection.
func (p *hlsPlayer) traceMachine(ctx context.Context) context.Context {
	if p.workload.FindServingEdge == nil {
		return ctx
	}
	machines := map[net.Conn]string{}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if machines[info.Conn] == "" {
			machines[info.Conn] = p.workload.FindServingEdge(info.Conn)
		}
		p.machine = machines[info.Conn]
	}})
}
