// Package replicas runs examples/replicated-volume under qemu-io while its processes and the acceptors fail,
// and checks that no acknowledged write is lost (P9). Its tests need the build tag "long".
package replicas
