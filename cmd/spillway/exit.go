package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// Exit codes of every command.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// errAlreadyPrinted is the error of a command whose child process has printed the cause.
var errAlreadyPrinted = errors.New("the child process failed")

// exitError is an error with an exit code.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

// newUsageError returns an error for a bad argument or input file, which exits with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, err: fmt.Errorf(format, arguments...)}
}

// executeCommand runs root, prints its error and returns the exit code.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	defer flushLogQueue(root)
	assignFailureCode(root)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !errors.Is(err, errAlreadyPrinted) {
		root.PrintErrf("%s: %v\n", command.CommandPath(), err)
	}
	if withCode, ok := errors.AsType[*exitError](err); ok {
		return withCode.code
	}
	root.PrintErrf("Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
	return exitUsage
}

// assignFailureCode gives exitFailure to each RunE error that has no code. An error that still has none
// comes from the parsing of the command line.
func assignFailureCode(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		assignFailureCode(subcommand)
	}
	run := command.RunE
	if run == nil {
		return
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if _, hasCode := errors.AsType[*exitError](err); err == nil || hasCode {
			return err
		}
		return &exitError{code: exitFailure, err: err}
	}
}
