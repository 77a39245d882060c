// Package sinks tests `sink run` on simulated time, with kfake in the place of Kafka.
package sinks
