// Package webstyle holds the stylesheet and number formats that the status page and the HTML
// report share. Pages inline the stylesheet, so they load no external assets.
package webstyle

import (
	_ "embed"
	"fmt"
	"html/template"
	"strconv"
	"time"
)

//go:embed style.css
var stylesheet string

// MustParse parses a page template, which may call stylesheet, formatCount, formatDuration and formatAge.
func MustParse(source string) *template.Template {
	return template.Must(template.New("page").Funcs(template.FuncMap{
		"stylesheet":     func() template.CSS { return template.CSS(stylesheet) },
		"formatCount":    func(count any) string { return groupDigits(fmt.Sprint(count)) },
		"formatDuration": FormatDuration,
		"formatAge":      FormatAge,
	}).Parse(source))
}

// FormatCount returns count, which is not negative, with thousands separators.
func FormatCount(count int) string { return groupDigits(strconv.Itoa(count)) }

func groupDigits(digits string) string {
	for index := len(digits) - 3; index > 0; index -= 3 {
		digits = digits[:index] + "," + digits[index:]
	}
	return digits
}

// FormatAge returns age in its two largest units.
func FormatAge(age time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case age >= day:
		return fmt.Sprintf("%d d %d h", age/day, age%day/time.Hour)
	case age >= time.Hour:
		return fmt.Sprintf("%d h %d min", age/time.Hour, age%time.Hour/time.Minute)
	case age >= time.Minute:
		return fmt.Sprintf("%d min %d s", age/time.Minute, age%time.Minute/time.Second)
	default:
		return fmt.Sprintf("%d s", age/time.Second)
	}
}

// FormatDuration returns duration in seconds or milliseconds, with about three digits.
func FormatDuration(duration time.Duration) string {
	milliseconds := duration.Seconds() * 1000
	switch {
	case duration >= 10*time.Second:
		return fmt.Sprintf("%.1f s", duration.Seconds())
	case duration >= time.Second:
		return fmt.Sprintf("%.2f s", duration.Seconds())
	case duration >= 10*time.Millisecond:
		return fmt.Sprintf("%.0f ms", milliseconds)
	default:
		return fmt.Sprintf("%.2f ms", milliseconds)
	}
}
