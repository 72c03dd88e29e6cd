package control

import (
	"crypto/ed25519"
	"net/http"
	"testing"
)

// sendPush is PushMap with separate incarnations in the signature and in the nonce.
func sendPush(t *testing.T, signedIncarnation, nonceIncarnation uint64) error {
	t.Helper()
	cluster := newTestCluster(t)
	member, document := cluster.startServer(t, 1, nil).member, cluster.versions[2].Document
	signature := ed25519.Sign(cluster.signingKey, encodePushStatement(member.ID, signedIncarnation, document))
	_, err := cluster.client.send(t.Context(), call{
		method: http.MethodPost, address: member.Address.String(), path: pushPath,
		noncePrefix: encodePushTarget(member.ID, nonceIncarnation),
		body:        append(signature, document...),
		timeout:     documentTimeout, maxResponseSize: maxMessageSize,
	})
	return err
}

// A member key is sufficient to choose the nonce, so the operator's signature must name the incarnation itself (C4).
func TestPushSignatureNamesIncarnation(t *testing.T) {
	requireNoError(t, sendPush(t, testIncarnation, testIncarnation))
	requireErrorText(t, sendPush(t, testIncarnation-1, testIncarnation), errWrongPushTarget.Error())
}

func TestPushNonceNamesIncarnation(t *testing.T) {
	requireErrorText(t, sendPush(t, testIncarnation, testIncarnation-1), errWrongPushTarget.Error())
}
