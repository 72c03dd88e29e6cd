package agent

import (
	"errors"
	"math"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func TestCodecsLimitElementCount(t *testing.T) {
	for count, expected := range map[int]error{maxBatchSize: nil, maxElementCount + 2: errTooManyElements} {
		values := slices.Repeat([]uint64{math.MaxUint64}, count)
		for _, request := range []proto.Message{
			&voleasev1.LookupRequest{VolumeIds: make([]string, count)},
			&voleasev1.AcquireRequest{MinTokens: values},
			&voleasev1.KeepAliveRequest{LeaseIds: values},
		} {
			for _, codec := range []connect.Codec{protoCodec{}, jsonCodec{"json"}} {
				data, err := codec.Marshal(request)
				if err != nil {
					t.Fatal(err)
				}
				err = codec.Unmarshal(data, request.ProtoReflect().New().Interface())
				if !errors.Is(err, expected) {
					t.Errorf("%T with %d elements in %s: error = %v, expected %v", request, count, codec.Name(), err, expected)
				}
			}
		}
	}
}
