// Package generations checks on the processes of `volease dev` that acceptors keep generations and token floors
// without a holder's help, and that the health reports name the clients that cannot reach a member.
package generations
