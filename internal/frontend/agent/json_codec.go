package agent

import (
	"bytes"
	"encoding/json"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// jsonCodec replaces Connect's JSON codec, which ignores unknown keys.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

// Marshal encodes the two batch responses directly, because protojson's reflection takes most
// of the time of such a call; see journal/decisions/agent.md. A test compares the two encodings.
func (jsonCodec) Marshal(message any) ([]byte, error) {
	switch response := message.(type) {
	case *voleasev1.LeaseResponse:
		return encodeLeases(response.Leases), nil
	case *voleasev1.LookupResponse:
		return encodeHolders(response.Holders), nil
	}
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	// Commas separate all elements, and a volume ID contains none.
	if bytes.Count(data, []byte{','}) > maxElementCount {
		return errTooManyElements
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}

func encodeLeases(leases []*voleasev1.Lease) []byte {
	const typicalLeaseSize = 192
	data := append(make([]byte, 0, typicalLeaseSize*len(leases)), `{"leases":[`...)
	for _, lease := range leases {
		data = append(data, '{')
		data = appendUint64(data, `"leaseId":`, lease.LeaseId)
		data = appendEnum(data, `"state":`, int32(lease.State), voleasev1.State_name)
		data = appendEnum(data, `"reason":`, int32(lease.Reason), voleasev1.Reason_name)
		data = appendUint64(data, `"token":`, lease.Token)
		data = appendUint32(data, `"validForMs":`, lease.ValidForMs)
		// Clock readings are not negative.
		data = appendUint64(data, `"deadlineBoottimeNs":`, uint64(lease.DeadlineBoottimeNs))
		data = appendUint64(data, `"deadlineMonotonicRawNs":`, uint64(lease.DeadlineMonotonicRawNs))
		data = appendUint64(data, `"version":`, lease.Version)
		data = appendUint64(data, `"epoch":`, lease.Epoch)
		data = appendUint32(data, `"validInEpochMs":`, lease.ValidInEpochMs)
		data = appendUint64(data, `"peerQuestion":`, lease.PeerQuestion)
		if lease.GenerationPublished {
			data = append(data, `"generationPublished":true,`...)
		}
		if lease.ReplicaUpdated {
			data = append(data, `"replicaUpdated":true,`...)
		}
		data = appendTerminator(data, "},")
	}
	return appendTerminator(data, "]}")
}

func encodeHolders(holders []*voleasev1.Holder) []byte {
	const typicalHolderSize = 48
	data := append(make([]byte, 0, typicalHolderSize*len(holders)), `{"holders":[`...)
	for _, holder := range holders {
		data = append(data, '{')
		data = appendString(data, `"server":`, holder.Server)
		data = appendString(data, `"serviceAddress":`, holder.ServiceAddress)
		data = appendTerminator(appendUint64(data, `"token":`, holder.Token), "},")
	}
	return appendTerminator(data, "]}")
}

// appendString, appendUint32, appendUint64 and appendEnum omit a zero value, and end a field with a comma.
func appendString(data []byte, key, value string) []byte {
	if value == "" {
		return data
	}
	encoded, _ := json.Marshal(value) // Encoding a string cannot fail.
	return append(append(append(data, key...), encoded...), ',')
}

func appendUint32(data []byte, key string, value uint32) []byte {
	if value == 0 {
		return data
	}
	return append(strconv.AppendUint(append(data, key...), uint64(value), 10), ',')
}

func appendUint64(data []byte, key string, value uint64) []byte {
	if value == 0 {
		return data
	}
	return append(strconv.AppendUint(append(append(data, key...), '"'), value, 10), `",`...)
}

func appendEnum(data []byte, key string, value int32, names map[int32]string) []byte {
	if value == 0 {
		return data
	}
	return append(append(append(append(data, key...), '"'), names[value]...), `",`...)
}

// appendTerminator ends an object or an array, and removes the comma after its last element.
func appendTerminator(data []byte, terminator string) []byte {
	if last := len(data) - 1; data[last] == ',' {
		data = data[:last]
	}
	return append(data, terminator...)
}
