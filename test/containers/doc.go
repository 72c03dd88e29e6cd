// Package containers runs the pods of deploy/kubernetes as local processes, each in a read-only root directory with
// the image's files and the pod's volumes. It takes the ConfigMaps and Secrets from the commands of docs/guides/kubernetes.md.
package containers
