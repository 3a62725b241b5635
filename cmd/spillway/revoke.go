package main

import (
	"bufio"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke [SUBJECT...]",
		Short: "End the sessions of subjects, and refuse their tokens",
		Long: "End the sessions of the subjects on every edge, and refuse their tokens and tickets. A subject is a token's \"sub\" claim,\n" +
			"with its letter case. A token or join URL stands for its subject. The command succeeds once two origin replicas have saved the change.\n" +
			"A URL on an overflow CDN stays valid until its session ends.",
		Example: "  spillway revoke account-4711\n  spillway revoke --file stolen.txt --for 720h\n  spillway revoke --list\n  spillway revoke --undo account-4711",
	}
	configFile := addConfigFlag(command)
	path := command.Flags().String("file", "", "file with one subject per line, or - for standard input")
	duration := command.Flags().Duration("for", 24*time.Hour, "time until the revocation expires; it must outlast the subject's tokens and their sessions")
	isUndo := command.Flags().Bool("undo", false, "end the revocations of the subjects")
	isList := command.Flags().Bool("list", false, "print each revoked subject and its expiry time, or only those of the given subjects")
	requirePositiveFlags(command, "for")
	command.MarkFlagsMutuallyExclusive("for", "undo", "list")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		subjects, err := collectSubjects(command, arguments, *path)
		switch {
		case err != nil:
			return newUsageError("%w", err)
		case len(subjects) == 0 && (!*isList || *path != ""):
			return newUsageError("expected at least one subject, as an argument or in --file")
		case *duration < time.Second || *duration > revocation.MaxDuration:
			return newUsageError("--for must be between 1s and %.0fh, got %v", revocation.MaxDuration.Hours(), *duration)
		}
		*duration = max(*duration, revocation.MinDuration)
		deployment, err := configFile.loadConfig()
		if err != nil {
			return err
		}
		httpClient, err := node.NewClient(deployment, pki.RoleAdmin, nil)
		if err != nil {
			return err
		}
		defer httpClient.CloseIdleConnections()
		client, now := &revocation.Client{HTTPClient: httpClient, Replicas: deployment.Origins}, time.Now()
		if *isList {
			return printRevocations(command, client, subjects)
		}
		result := fmt.Sprintf("Revoked %s until %s.", describeSubjects(subjects), now.Add(*duration).UTC().Format(time.RFC3339))
		if *isUndo {
			*duration, result = 0, fmt.Sprintf("Ended any revocation of %s.", describeSubjects(subjects))
		}
		longerCount := 0
		if *isUndo || command.Flags().Changed("for") {
			err = client.SetRevoked(command.Context(), subjects, now, *duration)
		} else {
			longerCount, err = client.ExtendRevoked(command.Context(), subjects, now, *duration)
		}
		if err != nil {
			return err
		}
		if longerCount > 0 {
			result += fmt.Sprintf(" Longer revocations keep their expiry: %d.", longerCount)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), result)
		return err
	}
	return command
}

// collectSubjects returns the distinct subjects of arguments and of the file at path, sorted.
func collectSubjects(command *cobra.Command, arguments []string, path string) (subjects []string, err error) {
	if input := command.InOrStdin(); path != "" {
		if path != "-" {
			file, err := os.Open(path)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			input = file
		}
		if subjects, err = revocation.ReadSubjects(input); err != nil {
			return nil, fmt.Errorf("--file %s: %w", path, err)
		}
	}
	for _, argument := range arguments {
		subject, err := revocation.ParseSubject(strings.TrimSpace(argument))
		if err != nil {
			return nil, err
		}
		subjects = append(subjects, subject)
	}
	slices.Sort(subjects)
	return slices.Compact(subjects), nil
}

func describeSubjects(subjects []string) string {
	if len(subjects) == 1 {
		return revocation.FormatSubject(subjects[0])
	}
	return fmt.Sprintf("%d subjects", len(subjects))
}

// printRevocations prints all revocations, or only those of the sorted subjects if there are any.
func printRevocations(command *cobra.Command, client *revocation.Client, subjects []string) error {
	list, err := client.FetchList(command.Context())
	if err != nil {
		return err
	}
	records, output := list.ListRevoked(time.Now()), bufio.NewWriter(command.OutOrStdout())
	slices.SortFunc(records, func(a, b revocation.Record) int { return strings.Compare(a.Subject, b.Subject) })
	for _, record := range records {
		if _, isSelected := slices.BinarySearch(subjects, record.Subject); isSelected || len(subjects) == 0 {
			fmt.Fprintf(output, "%s\t%s\n", revocation.FormatSubject(record.Subject), time.Unix(int64(record.ExpiryTime), 0).UTC().Format(time.RFC3339))
		}
	}
	return output.Flush()
}
