package hlsplayer

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// RequestPlacement makes the call of a broadcaster's backend to placementURL, and returns Config.JoinURLs.
func RequestPlacement(ctx context.Context, client *http.Client, placementURL, credential string) ([]string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, placementURL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+credential)
	body, err := httpcall.FetchBody(client, request, maxBodyLength)
	if err != nil {
		return nil, err
	}
	var placement hlsformat.Placement
	err = json.Unmarshal(body, &placement)
	return append([]string{placement.URL}, placement.FallbackURLs...), err
}
