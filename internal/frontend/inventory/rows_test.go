package inventory

import (
	"slices"
	"testing"
)

func TestWhitespaceAfterQuotedFieldIsIgnored(t *testing.T) {
	// A nil value means that the line is invalid.
	for line, expected := range map[string][]string{
		`"a" ,b`:              {"a", "b"},
		"\"a,b\"\t , \"c\" ,": {"a,b", "c", ""},
		`"a"" ,b" ,c`:         {`a" ,b`, "c"},
		`"" ,"a""" ,b`:        {"", `a"`, "b"},
		`"a" b,c`:             nil,
		`"a" "b",c`:           nil,
		`a"b" ,c`:             nil,
		`"a"" ,b`:             nil,
	} {
		scanner := newRowScanner(newList(line))
		scanner.scanRow()
		fields, err := scanner.parseFields(',')
		if (err != nil) != (expected == nil) || !slices.Equal(fields, expected) {
			t.Errorf("line %q: fields = %q, error = %v, expected %q", line, fields, err, expected)
		}
	}
}
