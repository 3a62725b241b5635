package origin

import (
	"encoding/gob"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

// wireMessage is the gob encoding of a replica.Message, whose protocol buffers gob cannot encode.
type wireMessage struct {
	Envelope       replica.Envelope
	Raft, LogReply []byte
	SentUnixNanos  int64
}

func encodeMessage(encoder *gob.Encoder, message *replica.Message, now time.Time) error {
	encoded := wireMessage{Envelope: message.Envelope, SentUnixNanos: now.UnixNano()}
	var err error
	if encoded.Raft, err = proto.Marshal(message.Raft); err != nil {
		return err
	}
	if encoded.LogReply, err = proto.Marshal(message.LogReply); err != nil {
		return err
	}
	return encoder.Encode(&encoded)
}

func decodeMessage(decoder *gob.Decoder) (message *replica.Message, encoded wireMessage, err error) {
	if err := decoder.Decode(&encoded); err != nil {
		return nil, encoded, err
	}
	message = &replica.Message{Envelope: encoded.Envelope}
	if message.Raft, err = decodePayload(encoded.Raft); err != nil {
		return nil, encoded, err
	}
	message.LogReply, err = decodePayload(encoded.LogReply)
	return message, encoded, err
}

func decodePayload(data []byte) (*raftpb.Message, error) {
	if len(data) == 0 {
		return nil, nil
	}
	payload := &raftpb.Message{}
	return payload, proto.Unmarshal(data, payload)
}
