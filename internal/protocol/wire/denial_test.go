package wire

import "testing"

func TestDenialsAreEncodedAsFinalAnswersOfTheReleasedProtocol(t *testing.T) {
	for denial := DenialRevoked; denial <= maxDenial; denial++ {
		datagram := (&JoinReply{Status: denial.GetJoinStatus()}).Append(nil)
		var reply JoinReply
		if _, err := reply.Parse(datagram); err != nil || reply.Status.GetDenial() != denial || datagram[HeaderSize] != byte(JoinChannelDenied) {
			t.Errorf("%s: status byte %d parses as %v with error %v", denial.GetCode(), datagram[HeaderSize], reply.Status, err)
		}
		var refusal Refusal
		if err := refusal.parseFields((&Refusal{Reason: denial.GetRefusalReason()}).appendFields(nil)); err != nil || refusal.Reason.GetDenial() != denial {
			t.Errorf("%s: refusal parses as %v with error %v", denial.GetCode(), refusal.Reason, err)
		}
	}
	if fields := (&Refusal{Reason: DenialSessionLimit.GetRefusalReason()}).appendFields(nil); fields[0] != byte(RefusalOutsideWindow) {
		t.Errorf("reason byte = %d, after which a viewer of version 0.5 joins again", fields[0])
	}
}
