//go:build long

package audit

import (
	"context"
	"encoding/json"
	"log"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func parseRequest[Request proto.Message](data []byte, request Request) Request {
	exitOnError(protojson.Unmarshal(data, request))
	return request
}

func convertResponse(message proto.Message) (response agentResponse) {
	data, err := protojson.Marshal(message)
	exitOnError(err)
	exitOnError(json.Unmarshal(data, &response))
	return response
}

// callGRPC is call over gRPC, for the request whose JSON form is data.
func (c *agentClient) callGRPC(ctx context.Context, method string, data []byte, handle func(agentResponse)) {
	var response proto.Message
	var err error
	switch method {
	case "Acquire":
		response, err = c.grpc.Acquire(ctx, parseRequest(data, &voleasev1.AcquireRequest{}))
	case "KeepAlive":
		response, err = c.grpc.KeepAlive(ctx, parseRequest(data, &voleasev1.KeepAliveRequest{}))
	case "Release":
		response, err = c.grpc.Release(ctx, parseRequest(data, &voleasev1.ReleaseRequest{}))
	case "Transfer":
		response, err = c.grpc.Transfer(ctx, parseRequest(data, &voleasev1.TransferRequest{}))
	case "Lookup":
		response, err = c.grpc.Lookup(ctx, parseRequest(data, &voleasev1.LookupRequest{}))
	case "Watch":
		c.streamObservations(ctx, parseRequest(data, &voleasev1.WatchRequest{}), handle)
		return
	}
	if err == nil {
		handle(convertResponse(response))
	} else if connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeAborted && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		log.Panicf("%s: %v", method, err)
	}
}

func (c *agentClient) streamObservations(ctx context.Context, request *voleasev1.WatchRequest, handle func(agentResponse)) {
	stream, err := c.grpc.Watch(ctx, request)
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() {
		handle(convertResponse(stream.Msg()))
	}
}
