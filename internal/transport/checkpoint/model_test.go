package checkpoint

import "testing"

// The model's stream has modelRecordCount records, and a response two. Each response, and each streamed record, has a new plaintext.
const modelRecordCount, modelResponseLength, modelProcessCount = 6, 2, 3

// modelCheckpoint assigns plaintext to the records from start to end. Its zero value is a nil checkpoint.
type modelCheckpoint struct {
	isValid               bool
	start, end, plaintext int8
}

type modelState struct {
	// sealed is the plaintext that any process has sealed for each record, or 0. The socket has taken sentCount records.
	sealed    [modelRecordCount]int8
	sentCount int8
	// stored is the last acknowledged checkpoint, and copied is any earlier one, on another machine.
	stored, copied modelCheckpoint
	// The running process has assigned current, and its next record is cursor.
	current              modelCheckpoint
	cursor, processCount int8
	isSaved              bool
	plaintextCount       int8
}

// modelRules turns off one rule of the package's documentation at a time.
type modelRules struct{ sealsBeforeBarrier, streamsWithoutBarrier, continuesCopies, copiesBeforeBarrier, replacesUnfinished bool }

// listSuccessors returns every state after one step, and whether a step seals a record with a second plaintext.
func (s modelState) listSuccessors(rules modelRules) (successors []modelState, isViolated bool) {
	sealRecord := func(next modelState, index, plaintext int8) modelState {
		isViolated = isViolated || next.sealed[index] != 0 && next.sealed[index] != plaintext
		next.sealed[index] = plaintext
		return next
	}
	addStep := func(isEnabled bool, change func(next *modelState)) {
		if next := s; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	isIdle := s.sentCount == s.current.end || rules.replacesUnfinished && s.isSaved && s.plaintextCount < modelRecordCount
	for _, length := range []int8{modelResponseLength, 1} {
		addStep(isIdle && s.cursor+length <= modelRecordCount, func(next *modelState) {
			next.plaintextCount++
			next.current = modelCheckpoint{length == modelResponseLength, s.cursor, s.cursor + length, next.plaintextCount}
			next.isSaved = !next.current.isValid && rules.streamsWithoutBarrier
		})
	}
	addStep(!s.isSaved, func(next *modelState) { next.stored, next.isSaved = s.current, true })
	addStep(s.cursor < s.current.end && (s.isSaved || rules.sealsBeforeBarrier), func(next *modelState) {
		*next = sealRecord(s, s.cursor, s.current.plaintext)
		next.cursor++
	})
	addStep(s.sentCount < s.cursor, func(next *modelState) { next.sentCount++ })
	addStep(s.stored.isValid, func(next *modelState) { next.copied = s.stored })
	addStep(s.current.isValid && rules.copiesBeforeBarrier, func(next *modelState) { next.copied = s.current })
	for index := s.copied.start; index < s.copied.end; index++ {
		successors = append(successors, sealRecord(s, index, s.copied.plaintext))
	}
	// The process crashes, and the next one continues from the socket's offset.
	for index, saved := range []modelCheckpoint{s.stored, s.copied} {
		isInRange := saved.isValid && saved.start <= s.sentCount && s.sentCount <= saved.end
		addStep(isInRange && s.processCount < modelProcessCount && (index == 0 || rules.continuesCopies), func(next *modelState) {
			next.current, next.cursor, next.isSaved, next.processCount = saved, s.sentCount, true, s.processCount+1
		})
	}
	return successors, isViolated
}

func TestModelSealsNoRecordTwiceOnlyWithEveryRule(t *testing.T) {
	for _, rules := range []modelRules{{}, {sealsBeforeBarrier: true}, {streamsWithoutBarrier: true}, {continuesCopies: true}, {copiesBeforeBarrier: true}, {replacesUnfinished: true}} {
		initial := modelState{stored: modelCheckpoint{isValid: true}, isSaved: true}
		isVisited, isViolated := map[modelState]bool{initial: true}, false
		for queue := []modelState{initial}; len(queue) > 0 && !isViolated; queue = queue[1:] {
			var successors []modelState
			successors, isViolated = queue[0].listSuccessors(rules)
			for _, next := range successors {
				if !isVisited[next] {
					isVisited[next], queue = true, append(queue, next)
				}
			}
		}
		if t.Logf("%+v: %d states", rules, len(isVisited)); isViolated != (rules != modelRules{}) {
			t.Errorf("%+v: isViolated is %t", rules, isViolated)
		}
	}
}
