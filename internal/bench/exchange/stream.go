package exchange

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const streamPathPrefix = "/v1/streams/"

// ReceiveItems passes each item that other machines send under name, with StreamItems, to handle.
func ReceiveItems[T any](server *Server, name string, handle func(context.Context, T)) {
	server.mux.HandleFunc("POST "+streamPathPrefix+name, func(writer http.ResponseWriter, request *http.Request) {
		if err := decodeItems(request.Body, func(item T) { handle(request.Context(), item) }); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		}
	})
}

// StreamItems streams items to the machine at address until ctx ends. It reconnects after
// a failure, which loses the items in flight; the caller must count both ends to notice.
func StreamItems[T any](ctx context.Context, client *http.Client, address netip.AddrPort, name string, items <-chan T) {
	url := fmt.Sprintf("https://%s%s%s", address, streamPathPrefix, name)
	for sendItems(ctx, client, url, items); wait.Sleep(ctx, retryInterval) == nil; {
		sendItems(ctx, client, url, items)
	}
}

func sendItems[T any](ctx context.Context, client *http.Client, url string, items <-chan T) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, writer := io.Pipe()
	defer body.Close()
	go func() {
		defer writer.Close()
		for encoder := json.NewEncoder(writer); ; {
			select {
			case item := <-items:
				_ = encoder.Encode(item) // After a failed write, the request ends and cancels ctx.
			case <-ctx.Done():
				return
			}
		}
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return
	}
	if response, err := client.Do(request); err == nil {
		response.Body.Close()
	}
}
