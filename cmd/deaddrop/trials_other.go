//go:build !unix

package main

type trialCommands struct{}
