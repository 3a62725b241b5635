package impair

import (
	"context"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// lateReportTimeout bounds a delayed request whose sender has stopped waiting.
const lateReportTimeout = 10 * time.Second

// WrapTransport returns a transport that delays or drops load reports and passes other requests on.
func (e *Emulator) WrapTransport(transport http.RoundTripper) http.RoundTripper {
	return &reportTransport{emulator: e, next: transport}
}

type reportTransport struct {
	emulator *Emulator
	next     http.RoundTripper
}

func (t *reportTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	conditions, _ := t.emulator.getConditions()
	if request.URL.Path != loadreport.Path {
		return t.next.RoundTrip(request)
	}
	ctx := request.Context()
	if conditions.DropsReports {
		<-ctx.Done()
		request.Body.Close()
		return nil, ctx.Err()
	}
	arrivalTime := time.Now().Add(conditions.ReportDelay)
	if conditions.ReportDelay > 0 && wait.Sleep(ctx, conditions.ReportDelay) != nil {
		time.AfterFunc(time.Until(arrivalTime), func() { t.deliverLateReport(request) })
		return nil, ctx.Err()
	}
	return t.next.RoundTrip(request)
}

// deliverLateReport sends a report that was still in flight when its sender timed out.
func (t *reportTransport) deliverLateReport(request *http.Request) {
	ctx, cancel := context.WithTimeout(context.Background(), lateReportTimeout)
	defer cancel()
	if response, err := t.next.RoundTrip(request.WithContext(ctx)); err == nil {
		response.Body.Close()
	}
}
