package remux

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	xmlAttribute   = regexp.MustCompile(`\s([\w:.-]+)\s*=\s*("[^"]*"|'[^']*')`)
	ttmlClockTime  = regexp.MustCompile(`^(\d{2,6}:\d\d:\d\d)(?:(\.\d+)|:(\d{2,3})(?:\.(\d{1,6}))?)?$`)
	ttmlOffsetTime = regexp.MustCompile(`^(\d+(?:\.\d+)?)(h|m|s|ms|f|t)$`)
)

// maxTTMLSeconds keeps a shifted time within time.Duration.
const maxTTMLSeconds = 4e9

// ttmlUnits has the seconds of each unit of a time expression.
type ttmlUnits map[string]float64

// ttmlParent is an open element.
type ttmlParent struct {
	// offset is the part of the shift that the element's own begin has not absorbed. A child's times are relative to that begin.
	offset time.Duration
	// isSequential is set if each child after the first is relative to the end of the previous one.
	isSequential bool
}

// shiftTTML moves every time of document by offset, and copies all its other bytes.
func shiftTTML(document []byte, offset time.Duration) ([]byte, error) {
	decoder := xml.NewDecoder(bytes.NewReader(document))
	parents, copiedLength := []ttmlParent{{offset: offset}}, 0
	var units ttmlUnits
	var shifted []byte
	for units == nil || len(parents) > 1 {
		tagStart := int(decoder.InputOffset())
		token, err := decoder.Token()
		if err != nil {
			return nil, fmt.Errorf("parse TTML: %w", err)
		}
		switch element := token.(type) {
		case xml.EndElement:
			parents = parents[:len(parents)-1]
		case xml.StartElement:
			if units == nil {
				units = readTTMLUnits(element)
			}
			parent, tagEnd := &parents[len(parents)-1], int(decoder.InputOffset())
			tag, childOffset, err := units.shiftTag(element, document[tagStart:tagEnd], parent.offset)
			if err != nil {
				return nil, err
			}
			if parent.isSequential && slices.Contains([]string{"div", "p", "span"}, element.Name.Local) {
				parent.offset = 0
			}
			shifted, copiedLength = append(append(shifted, document[copiedLength:tagStart]...), tag...), tagEnd
			parents = append(parents, ttmlParent{offset: childOffset, isSequential: getXMLAttribute(element, "timeContainer") == "seq"})
		}
	}
	return append(shifted, document[copiedLength:]...), nil
}

func getXMLAttribute(element xml.StartElement, name string) string {
	if index := slices.IndexFunc(element.Attr, func(attribute xml.Attr) bool { return attribute.Name.Local == name }); index >= 0 {
		return strings.TrimSpace(element.Attr[index].Value)
	}
	return ""
}

func readTTMLUnits(root xml.StartElement) ttmlUnits {
	// A missing or invalid number is 0, which selects the default.
	readNumbers := func(name string) (first, second float64) {
		_, _ = fmt.Sscan(getXMLAttribute(root, name), &first, &second)
		return first, second
	}
	frameRate, _ := readNumbers("frameRate")
	subframeRate, _ := readNumbers("subFrameRate")
	tickRate, _ := readNumbers("tickRate")
	numerator, denominator := readNumbers("frameRateMultiplier")
	frame := cmp.Or(denominator, 1) / cmp.Or(numerator, 1) / cmp.Or(frameRate, 30)
	units := ttmlUnits{"h": 3600, "m": 60, "s": 1, "ms": 0.001, "f": frame, "subframe": frame / cmp.Or(subframeRate, 1), "t": 1 / cmp.Or(tickRate, 1)}
	if tickRate == 0 && frameRate != 0 {
		units["t"] = units["subframe"]
	}
	return units
}

func (u ttmlUnits) parseTime(text string) (time.Duration, error) {
	parseNumber := func(digits string) float64 {
		value, _ := strconv.ParseFloat(digits, 64) // An absent part is 0.
		return value
	}
	seconds := -1.0
	if match := ttmlOffsetTime.FindStringSubmatch(text); match != nil {
		seconds = parseNumber(match[1]) * u[match[2]]
	} else if match := ttmlClockTime.FindStringSubmatch(text); match != nil {
		seconds = parseWebVTTTime(match[1]).Seconds() + parseNumber(match[2]) + parseNumber(match[3])*u["f"] + parseNumber(match[4])*u["subframe"]
	}
	if isInRange := seconds >= 0 && seconds <= maxTTMLSeconds; !isInRange {
		return 0, fmt.Errorf("a TTML time must be a clock or offset time of at most %g s, got %.32q", maxTTMLSeconds, text)
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

// shiftTag moves the times in tag, the text of element, by offset. It returns the offset that remains for the children.
func (u ttmlUnits) shiftTag(element xml.StartElement, tag []byte, offset time.Duration) (_ []byte, childOffset time.Duration, err error) {
	if offset == 0 {
		return tag, 0, nil
	}
	childOffset = offset
	if begin, beginErr := u.parseTime(getXMLAttribute(element, "begin")); beginErr == nil {
		childOffset = min(0, begin+offset)
	}
	offsetByAttribute := map[string]time.Duration{"begin": offset, "end": offset, "dur": childOffset}
	shifted := xmlAttribute.ReplaceAllFunc(tag, func(attribute []byte) []byte {
		name := string(xmlAttribute.FindSubmatch(attribute)[1])
		if offsetByAttribute[name] == 0 {
			return attribute
		}
		value, parseErr := u.parseTime(getXMLAttribute(element, name))
		err = cmp.Or(err, parseErr)
		return fmt.Appendf(nil, ` %s="%s"`, name, formatWebVTTTime(value+offsetByAttribute[name]))
	})
	return shifted, childOffset, err
}
