package agent

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// fillMessage draws a value for each field of the schema, so a field that is added later is covered.
func fillMessage(t *rapid.T, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		label := string(field.Name())
		var value any
		switch field.Kind() {
		case protoreflect.MessageKind:
			for range rapid.IntRange(1, 3).Draw(t, label) {
				fillMessage(t, message.Mutable(field).List().AppendMutable().Message())
			}
			continue
		case protoreflect.EnumKind:
			value = field.Enum().Values().Get(rapid.IntRange(0, field.Enum().Values().Len()-1).Draw(t, label)).Number()
		case protoreflect.StringKind:
			value = rapid.String().Draw(t, label)
		case protoreflect.BoolKind:
			value = rapid.Bool().Draw(t, label)
		case protoreflect.Uint32Kind:
			value = rapid.Uint32().Draw(t, label)
		case protoreflect.Int64Kind:
			value = rapid.Int64Min(0).Draw(t, label)
		default:
			value = rapid.Uint64().Draw(t, label)
		}
		message.Set(field, protoreflect.ValueOf(value))
	}
}

func TestDirectEncodingEqualsProtojson(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, message := range []proto.Message{&voleasev1.LeaseResponse{}, &voleasev1.LookupResponse{}} {
			fillMessage(t, message.ProtoReflect())
			decode := func(data []byte, err error) (value any) {
				if err := errors.Join(err, json.Unmarshal(data, &value)); err != nil {
					t.Fatalf("%s: %v", data, err)
				}
				return value
			}
			if difference := cmp.Diff(decode(protojson.Marshal(message)), decode(jsonCodec{}.Marshal(message))); difference != "" {
				t.Fatalf("encoding differs (-protojson +direct):\n%s", difference)
			}
		}
	})
}

// BenchmarkCodec times the agent's share of the encoding of a KeepAlive call with 5,000 leases.
func BenchmarkCodec(b *testing.B) {
	request, response := &voleasev1.KeepAliveRequest{}, &voleasev1.LeaseResponse{}
	for range 5000 {
		id := rand.Uint64()
		request.LeaseIds = append(request.LeaseIds, id)
		response.Leases = append(response.Leases, &voleasev1.Lease{
			LeaseId: id, State: stateHeld, Token: id >> 44, ValidForMs: 8500, DeadlineBoottimeNs: 1 << 50, DeadlineMonotonicRawNs: 1 << 50,
		})
	}
	requestJSON, _ := protojson.Marshal(request)
	for name, operation := range map[string]func() error{
		"encode/protobuf":  func() error { _, err := proto.Marshal(response); return err },
		"encode/protojson": func() error { _, err := protojson.Marshal(response); return err },
		"encode/agent":     func() error { _, err := jsonCodec{}.Marshal(response); return err },
		"decode/agent":     func() error { return jsonCodec{}.Unmarshal(requestJSON, request) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := operation(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
