package agent

import (
	"context"
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	reflectionv1alpha "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// handleReflection serves gRPC server reflection. It uses grpc-go's implementation, because the
// initialization of connect's takes a tenth of every command's start.
func handleReflection(mux *http.ServeMux) {
	server := reflection.NewServerV1(reflection.ServerOptions{Services: serviceList{}})
	serveStream := func(_ context.Context, stream *connectStream) error {
		return server.ServerReflectionInfo(reflectionStream{stream: stream})
	}
	// Both versions have the same encoding.
	for _, procedure := range []string{
		reflectionv1.ServerReflection_ServerReflectionInfo_FullMethodName,
		reflectionv1alpha.ServerReflection_ServerReflectionInfo_FullMethodName,
	} {
		mux.Handle(procedure, connect.NewBidiStreamHandler(procedure, serveStream, connect.WithReadMaxBytes(maxHeaderBytes)))
	}
}

type serviceList struct{}

func (serviceList) GetServiceInfo() map[string]grpc.ServiceInfo {
	return map[string]grpc.ServiceInfo{voleasev1.AgentServiceName: {}}
}

type connectStream = connect.BidiStream[reflectionv1.ServerReflectionRequest, reflectionv1.ServerReflectionResponse]

// reflectionStream has the two methods of a gRPC stream that the reflection server calls.
type reflectionStream struct {
	grpc.ServerStream
	stream *connectStream
}

func (s reflectionStream) Send(response *reflectionv1.ServerReflectionResponse) error {
	return s.stream.Send(response)
}

func (s reflectionStream) Recv() (*reflectionv1.ServerReflectionRequest, error) {
	request, err := s.stream.Receive()
	if errors.Is(err, io.EOF) {
		return nil, io.EOF // The server compares it with ==.
	}
	return request, err
}
