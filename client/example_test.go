package client_test

import (
	"context"
	"log"
	"os"

	"github.com/bolero-sports/spillway/client"
)

// This program writes a live channel to standard output.
func Example() {
	ctx := context.Background()
	stream, err := client.OpenStream(ctx, client.Options{
		Token:   os.Getenv("SPILLWAY_TOKEN"),
		Channel: "final",
		Regions: []client.Region{{Steering: []string{"steering.example.com:443"}}},
	})
	if err != nil {
		log.Print(err)
		return
	}
	defer stream.Close()
	for {
		event, err := stream.ReadEvent(ctx)
		switch event := event.(type) {
		case client.Segment:
			_, err = os.Stdout.Write(event.Data)
		case client.Skip:
			log.Printf("skipped segments %d to %d: %s", event.First, event.Last, event.Reason)
		case client.RetryAfter:
			log.Printf("no room; retrying in %s", event.Delay)
		}
		if err != nil {
			log.Print(err)
			return
		}
	}
}
