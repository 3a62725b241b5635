// Package subjects is a steering node's part in counting each subject's sessions. It forwards the records of package
// sessioncount, counts those of its share of the subjects, and holds verdicts for its share of the edges.
//
// Each edge reports to one steering node, which can be in any region. Each steering node counts a share of the subjects, and
// forwards other reports to at most 16 nodes. Another node replaces one that fails.
package subjects
