package checker

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"
)

// Kind is a type of violation, as docs/reference/metrics.md defines it.
type Kind string

// The kinds of violation.
const (
	Durability  Kind = "durability"
	Integrity   Kind = "integrity"
	Order       Kind = "order"
	Capacity    Kind = "capacity"
	SilentStall Kind = "silent_stall"
	Failover    Kind = "failover"
	LiveLag     Kind = "live_lag"
)

// Kinds lists every Kind in the order of the report.
var Kinds = []Kind{Durability, Integrity, Order, Capacity, SilentStall, Failover, LiveLag}

// maxExampleCount is the number of violations of each kind that keep their description.
const maxExampleCount = 5

// Example describes one violation.
type Example struct {
	Time   time.Duration `json:"time"`
	Detail string        `json:"detail"`
}

// Result counts violations and describes the earliest ones. The zero value has none.
type Result struct {
	Counts   map[Kind]int64     `json:"counts,omitempty"`
	Examples map[Kind][]Example `json:"examples,omitempty"`
	// Checked lists the kinds for which the run had anything to evaluate.
	Checked []Kind `json:"checked,omitempty"`
	// StockSilentStallCount is the number of HLS viewers that would have a SilentStall without the notice that only an application's code can see.
	StockSilentStallCount int64 `json:"stock_silent_stall_count,omitempty"`
	// UnpromisedCounts holds the violations by HLS viewers in a file of 0.5.0 or earlier. Merge adds them to Counts.
	UnpromisedCounts map[Kind]int64 `json:"unpromised_counts,omitempty"`
}

// Merge adds the violations of other.
func (r *Result) Merge(other *Result) {
	for kind, count := range other.Counts {
		r.addExamples(kind, count, other.Examples[kind]...)
	}
	for kind, count := range other.UnpromisedCounts {
		r.addExamples(kind, count)
	}
	r.StockSilentStallCount += other.StockSilentStallCount
	for _, kind := range other.Checked {
		r.markChecked(kind)
	}
}

// ListUnchecked returns the kinds for which the run had nothing to evaluate.
func (r *Result) ListUnchecked() []Kind {
	return slices.DeleteFunc(slices.Clone(Kinds), func(kind Kind) bool { return r.Counts[kind] > 0 || slices.Contains(r.Checked, kind) })
}

// FormatVerdict returns "ok", "not checked" or the number of violations of kind.
func (r *Result) FormatVerdict(kind Kind) string {
	verdict := "not checked"
	if count := r.Counts[kind]; count > 0 {
		verdict = fmt.Sprintf("VIOLATED (%d)", count)
	} else if slices.Contains(r.Checked, kind) {
		verdict = "ok"
	}
	return verdict
}

func (r *Result) markChecked(kind Kind) {
	if !slices.Contains(r.Checked, kind) {
		r.Checked = append(r.Checked, kind)
		slices.Sort(r.Checked)
	}
}

// CountViolations returns the total of all kinds.
func (r *Result) CountViolations() int64 {
	var total int64
	for _, count := range r.Counts {
		total += count
	}
	return total
}

// WriteSummary prints the count of each kind with its examples.
func (r *Result) WriteSummary(output io.Writer) error {
	var text []byte
	for _, kind := range Kinds {
		text = fmt.Appendf(text, "%-13s %s\n", kind, r.FormatVerdict(kind))
		for _, example := range r.Examples[kind] {
			text = fmt.Appendf(text, "    at %s: %s\n", formatTime(example.Time), example.Detail)
		}
	}
	if r.StockSilentStallCount > 0 {
		text = fmt.Appendf(text, "Without an application's notice, %d HLS viewers had a silent stall.\n", r.StockSilentStallCount)
	}
	_, err := output.Write(text)
	return err
}

func (r *Result) addViolations(kind Kind, count int64, now time.Duration, format string, arguments ...any) {
	if examples := r.Examples[kind]; len(examples) == maxExampleCount && now > examples[maxExampleCount-1].Time {
		r.Counts[kind] += count
		return
	}
	r.addExamples(kind, count, Example{Time: now, Detail: fmt.Sprintf(format, arguments...)})
}

func (r *Result) addExamples(kind Kind, count int64, examples ...Example) {
	if r.Counts == nil {
		r.Counts = make(map[Kind]int64)
	}
	if r.Examples == nil {
		r.Examples = make(map[Kind][]Example)
	}
	r.Counts[kind] += count
	merged := slices.Concat(r.Examples[kind], examples)
	slices.SortFunc(merged, func(a, b Example) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Detail, b.Detail))
	})
	r.Examples[kind] = merged[:min(len(merged), maxExampleCount)]
}

func formatTime(value time.Duration) string { return fmt.Sprintf("%.3fs", value.Seconds()) }
