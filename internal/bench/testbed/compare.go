package testbed

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// Figures maps the name of a figure, with its unit, to one run's value.
type Figures map[string]float64

// Contender is one side of a comparison.
type Contender struct {
	Name    string
	Measure func(ctx context.Context) (Figures, error)
}

// Compare measures the contenders in turn, roundCount times, so that a change in the
// machine's load affects all alike. It prints each run, then each figure's median,
// range and ratio to the first contender's median.
func Compare(ctx context.Context, output io.Writer, roundCount int, contenders ...Contender) error {
	// values is indexed by figure, contender and round.
	values := map[string][][]float64{}
	for round := 1; round <= roundCount; round++ {
		for index, contender := range contenders {
			figures, err := contender.Measure(ctx)
			if err != nil {
				return fmt.Errorf("%s, round %d: %w", contender.Name, round, err)
			}
			fmt.Fprintf(output, "round %d, %s:", round, contender.Name)
			for _, name := range slices.Sorted(maps.Keys(figures)) {
				if values[name] == nil {
					values[name] = make([][]float64, len(contenders))
				}
				values[name][index] = append(values[name][index], figures[name])
				fmt.Fprintf(output, " %s=%.5g", name, figures[name])
			}
			fmt.Fprintln(output)
		}
	}
	return printComparison(output, contenders, values)
}

func printComparison(output io.Writer, contenders []Contender, values map[string][][]float64) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nfigure\tcontender\tmedian\tmin\tmax\tratio")
	for _, name := range slices.Sorted(maps.Keys(values)) {
		for index, runs := range values[name] {
			if len(runs) == 0 {
				continue
			}
			ratio := "-"
			if reference := values[name][0]; len(reference) > 0 && computeMedian(reference) != 0 {
				ratio = fmt.Sprintf("%.2f", computeMedian(runs)/computeMedian(reference))
			}
			fmt.Fprintf(table, "%s\t%s\t%.5g\t%.5g\t%.5g\t%s\n",
				name, contenders[index].Name, computeMedian(runs), slices.Min(runs), slices.Max(runs), ratio)
		}
	}
	return table.Flush()
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
