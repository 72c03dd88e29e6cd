package wire

// Kind is the type of an Entry. Its values are part of the format.
type Kind uint8

// Flags qualify an Entry. Their meaning depends on its Kind.
type Flags uint8

// Has reports whether flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// If returns f if condition holds, and otherwise no flag.
func (f Flags) If(condition bool) Flags {
	if condition {
		return f
	}
	return 0
}

// layout describes a kind. An unused kind has no name.
type layout struct {
	name   string
	fields fieldSet
}

var layouts = mergeLayouts(leaseLayouts, lookupLayouts, livenessLayouts, handoverLayouts)

func mergeLayouts(tables ...map[Kind]layout) (merged [changesFlag]layout) {
	for _, table := range tables {
		for kind, described := range table {
			merged[kind] = described
		}
	}
	return merged
}

// HasKey reports whether entries of kind k name a volume by its key.
func (k Kind) HasKey() bool { return layouts[k].fields&fieldKey != 0 }
