package admission

import "time"

const (
	// joinCountHalfLife is the interval at which each subject's count of joins is halved.
	joinCountHalfLife   = 2 * time.Second
	maxJoinSubjectCount = 1 << 16
	// maxExemptBacklogFraction of the backlog limit is open only to other subjects than those whose repeated joins fill it.
	maxExemptBacklogFraction = 0.5
)

// repeatedJoins finds the part of the backlog that is due to subjects with more recent joins than a household makes.
type repeatedJoins struct {
	counts      map[string]int
	halvingTime time.Duration
	// backlogFraction is that part.
	backlogFraction float64
}

func (r *repeatedJoins) isRepeating(subject string) bool {
	return r.counts[subject] >= protectedSessionCount
}

// recordJoin counts a join of subject that adds joinBits, which is positive, to backlogBits.
func (r *repeatedJoins) recordJoin(subject string, joinBits, backlogBits float64) {
	repeatedBits := r.backlogFraction * backlogBits
	if r.isRepeating(subject) {
		repeatedBits += joinBits
	}
	r.backlogFraction = repeatedBits / (backlogBits + joinBits)
	if r.counts[subject] > 0 || len(r.counts) < maxJoinSubjectCount {
		r.counts[subject]++
	}
}

func (r *repeatedJoins) decayCounts(now time.Duration) {
	if now < r.halvingTime {
		return
	}
	r.halvingTime = now + joinCountHalfLife
	for subject, count := range r.counts {
		if r.counts[subject] = count / 2; count < 2 {
			delete(r.counts, subject)
		}
	}
}
