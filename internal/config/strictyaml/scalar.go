package strictyaml

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// setScalar parses text into a string, Boolean or number. Unlike the YAML library, it neither
// truncates 1.5 to an integer nor reads 010 as octal.
func setScalar(target reflect.Value, text string) error {
	digits := strings.ReplaceAll(text, "_", "")
	switch {
	case target.Kind() == reflect.String:
		target.SetString(text)
	case target.Kind() == reflect.Bool:
		return setBool(target, text)
	case target.CanInt():
		number, err := strconv.ParseInt(digits, 10, target.Type().Bits())
		if err != nil {
			return fmt.Errorf("expected an integer, got %q", text)
		}
		target.SetInt(number)
	case target.CanUint():
		number, err := strconv.ParseUint(digits, 10, target.Type().Bits())
		if err != nil {
			return fmt.Errorf("expected a non-negative integer, got %q", text)
		}
		target.SetUint(number)
	case target.CanFloat():
		number, err := strconv.ParseFloat(digits, 64)
		if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
			return fmt.Errorf("expected a finite number, got %q", text)
		}
		target.SetFloat(number)
	default:
		return fmt.Errorf("cannot decode %q into Go type %v", text, target.Type())
	}
	return nil
}

func setBool(target reflect.Value, text string) error {
	switch strings.ToLower(text) {
	case "true", "yes", "on":
		target.SetBool(true)
	case "false", "no", "off":
		target.SetBool(false)
	default:
		return fmt.Errorf("expected true or false, got %q", text)
	}
	return nil
}

// ParseChoice sets target to the one of choices that text names, in any letter case. It serves UnmarshalText methods.
func ParseChoice[Choice ~string](target *Choice, text []byte, choices ...Choice) error {
	choice := Choice(strings.ToLower(string(text)))
	if !slices.Contains(choices, choice) {
		return fmt.Errorf("must be one of %v, got %q", choices, text)
	}
	*target = choice
	return nil
}
