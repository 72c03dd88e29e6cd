package inventory

import (
	"os"
	"strings"
	"testing"
)

func TestImportGeneratesNoIDForRowThatMayHaveOne(t *testing.T) {
	file := newFile(t)
	first, second := generateID(t, file, "disk-1").String(), generateID(t, file, "disk-2").String()
	replacer := strings.NewReplacer("FIRST", first, "SECOND", second, "TRUNCATED", second[:len(second)-1], "HEADLESS", second[2:], "CAPITALIZED", "V"+second[1:],
		"SUFFIX", second[strings.LastIndex(second, ".")+1:])
	for list, expectedError := range map[string]string{
		"name,rack,lease\ndisk-1,p0/r1,FIRST\ndisk-2,p0/r1,TRUNCATED\n":  "list.csv:3: column 3",
		"name,rack,lease\ndisk-2,p0/r1,TRUNCATED\n":                      "list.csv:2: column 3",
		"name,rack,lease\ndisk-2,p0/r1,HEADLESS\n":                       "list.csv:2: column 3",
		"name,rack,volume_id\ndisk-2,p0/r1,CAPITALIZED\n":                "list.csv:2: column 3",
		"name,rack,notes\ndisk-2,p0/r1,its ID is SECOND\n":               "list.csv:2: column 3",
		"name,rack,volume_id\ndisk-2,p0/r1,#REF!\n":                      "list.csv:2: column 3",
		"name,rack,lease\ndisk-2,p0/r1,SUFFIX\n":                         "list.csv:2: column 3",
		"ticket,name,volume_id\n7,disk-1,FIRST\n#123,disk-2,SECOND\n":    "list.csv:3: the row has an ID",
		"CAPITALIZED,p0/r1\n":                                            "list.csv:1: column 1",
		"id,name,rack,lease\n,renamed,p0/r1,SECOND\n":                    "list.csv:2: column 4",
		"name,rack,lease\ndisk-1,p0/r1,FIRST\ndisk-2,p0/r1,#REF!\n":      "list.csv:3: column 3",
		"name,rack,volume_id\ndisk-2,p0/r1,#REF!\ndisk-1,p0/r1,FIRST\n":  "list.csv:2: column 3",
		"volume_id,name,rack,parent\n,clone,p0/r1,TRUNCATED\nFIRST,,,\n": "list.csv:2: column 4",
	} {
		_, err := file.ImportList(t.Context(), ImportOptions{List: newList(replacer.Replace(list))})
		requireInputError(t, err, expectedError)
		if os.Remove(file.Path) == nil {
			t.Errorf("the import of %q has created the inventory", list)
		}
	}
}

func TestImportFindsIDBesideEmptyIDColumn(t *testing.T) {
	for _, heading := range []string{"ID", "Volume ID"} {
		file := newFile(t)
		id := generateID(t, file, "disk")
		importList(t, file, heading+",Name,Rack,Lease\n,disk,p0/r1,"+id.String(), Counts{New: 1})
		requireIDs(t, file, id)
	}
}

func TestImportGeneratesIDForCloneOfVolume(t *testing.T) {
	file := newFile(t)
	parent := createVolume(t, file, "parent")
	importList(t, file, "volume_id,name,rack,parent\n,clone,p0/r1,"+parent.String(), Counts{New: 1})
}

func TestNameWithCommentSignKeepsItsID(t *testing.T) {
	file := newFile(t)
	stored, disabled := generateID(t, file, "#1 scratch"), generateID(t, file, "disabled")
	// Release d0ca6e42 wrote the first row without quotes.
	requireNoError(t, os.WriteFile(file.Path, []byte("name,volume_id\n#1 scratch,"+stored.String()+"\n#disabled,"+disabled.String()+"\n"), 0o600))
	added := createVolume(t, file, "#2 scratch")
	requireIDs(t, file, createVolume(t, file, "#1 scratch"), createVolume(t, file, "#2 scratch"))
	requireIDs(t, file, stored, added)
}

func TestCreateRefusesNameWhoseStoredIDIsDamaged(t *testing.T) {
	file := newFile(t)
	createVolume(t, file, "first")
	createVolume(t, file, "disk-2")
	requireNoError(t, os.WriteFile(file.Path, []byte(strings.Replace(readIDFile(t, file), "vl1.disk-2", "vl1.dsk-2", 1)), 0o600))
	_, err := file.AddID(t.Context(), generateID(t, file, "disk-2"))
	requireInputError(t, err, "ids.csv:2: invalid volume ID")
}

func TestImportRefusesLocationInIgnoredColumn(t *testing.T) {
	for _, heading := range []string{"Replica 2 (DR)", "Backup replica", "Mirror rack"} {
		_, err := newFile(t).ImportList(t.Context(), ImportOptions{List: newList("Name,Replica 1," + heading + "\ndisk,p0/r1,p1/r1\n")})
		requireInputError(t, err, `list.csv:2: column 3 ("`+heading+`")`)
	}
	importList(t, newFile(t), "Name,Pod,Replica 1,Primary,Notes\ndisk,p0,p0/r1,p0/r1,n/a\n", Counts{New: 1})
}

func TestImportRefusesInexactLocationInIgnoredColumn(t *testing.T) {
	for _, location := range []string{"p1/r1/host7", "s7 (p1/r1)", "P1/R1"} {
		_, err := newFile(t).ImportList(t.Context(), ImportOptions{List: newList("Name,Replica 1,Replica 2 (DR)\ndisk,p0/r1," + location + "\n")})
		requireInputError(t, err, "list.csv:2: column 3")
	}
	importList(t, newFile(t), "Name,Replica 1,Host\ndisk,p0/r1,P0/R1/host7\n", Counts{New: 1})
	importList(t, newFile(t), "Name,Replica 1,Priority\ndisk,p0/r1,P1\n", Counts{New: 1})
}

func TestImportSkipsCommentedOutRows(t *testing.T) {
	file := newFile(t)
	replacer := strings.NewReplacer("FIRST", generateID(t, file, "a").String(), "SECOND", generateID(t, file, "b").String())
	importList(t, file, replacer.Replace("ticket,name,volume_id\n7,a,FIRST\n# 8,b,SECOND\n"), Counts{New: 1})
	importList(t, file, replacer.Replace("name,volume_id\na,FIRST\n#b,SECOND\n"), Counts{Existing: 1})
}

func TestCreateRefusesQuotedNameWhoseStoredIDIsDamaged(t *testing.T) {
	file := newFile(t)
	createVolume(t, file, "first")
	createVolume(t, file, `db "x"`)
	requireNoError(t, os.WriteFile(file.Path, []byte(strings.Replace(readIDFile(t, file), "vl1.db", "vl1.Db", 1)), 0o600))
	_, err := file.AddID(t.Context(), generateID(t, file, `db "x"`))
	requireInputError(t, err, "ids.csv:2: invalid volume ID")
}

// Bug 1223.
func TestListDropsNoRowIDOrName(t *testing.T) {
	file := newFile(t)
	replacer := strings.NewReplacer("FIRST", generateID(t, file, "a").String(), "SECOND", generateID(t, file, "b").String())
	for _, testCase := range []struct {
		list, expectedError string
		isRefusedByAll      bool
	}{
		{"volume_id,name,replica\nFIRST,a,p0/r1\n#N/A,c,p0/r1\n", "list.csv:3: the row has an ID or a name", false},
		{"ticket,name,replica\n#17,c,p0/r1\n18,d,p0/r1\n", "list.csv:2: the row has an ID or a name", false},
		{"c,p0/r1\n#17,p0/r1\n", "list.csv:2: the row has an ID or a name", false},
		{"FIRST SECOND\n", "list.csv:1: column 1 contains two IDs", true},
		{"FIRST FIRST SECOND\n", "list.csv:1: column 1 contains two IDs", true},
		{"FIRST,SECOND\n", "list.csv:1: columns 1 and 2 both contain IDs", true},
		{"name,volume_id\ndb,FIRST\n", `list.csv:2: the row has the name "db", but its ID has the name "a"; correct the name, or change the heading of column 1`, false},
		{"volume_id,name\nFIRST,a\n#N/A,c\n", "list.csv:3: the row has an ID or a name", false},
		{"name,replica\nc,p0/r1\n#tenant 7,p0/r1\n", "list.csv:3: the row has an ID or a name", false},
		{"volume_id,name,note\nFIRST,a\nSECOND,db,the \"big\" one\n", `list.csv:3: the row has the name "db"`, false},
		{"volume_id,note\nFIRST,\nFIRST,5\" disk\nSECOND,3\" disk\n", `list.csv:3: field 2: bare "`, true},
		{"volume,parent\nFIRST,\n,SECOND\n", "list.csv:3: the volume's own cell is empty", true}, // Bug 1351.
		{"name,parent\n,SECOND\n", "list.csv:2: the volume's own cell is empty", true},
		{"name,key,disk\na,FIRST,SECOND\n", "list.csv:2: columns 2 and 3 both contain IDs", true},
		{"volume,parent\nFIRST,\nSECOND,FIRST\n", "list.csv:3: columns 1 and 2 both contain IDs", true},
		{"volume,lease\nFIRST,SECOND\n", "list.csv:2: columns 1 and 2 both contain IDs", true},
		{"volume_id,name\nFIRST,a\nSECOND,db\n", `list.csv:3: the row has the name "db"`, false},
		{"name,replica,source\nclone,p0/r1,FIRST\n", `list.csv:2: the row has the name "clone", but its ID has the name "a"; if that is the row's own ID, give column 3`, true},
	} {
		list := replacer.Replace(testCase.list)
		_, err := file.ImportList(t.Context(), ImportOptions{List: newList(list)})
		requireInputError(t, err, testCase.expectedError)
		if _, err = newList(list).ReadSelectors(t.Context()); testCase.isRefusedByAll {
			requireInputError(t, err, testCase.expectedError)
		} else {
			requireNoError(t, err)
		}
	}
}

func TestImportAcceptsOtherIDInNameCommentOrHeadedTable(t *testing.T) {
	file := newFile(t)
	first := generateID(t, file, "a").String()
	replacer := strings.NewReplacer("FIRST", first, "SECOND", generateID(t, file, "b").String(), "NESTED", generateID(t, file, first).String())
	importList(t, file, replacer.Replace("FIRST # SECOND\n#note, with a comma\nSECOND,b,clone of FIRST\nNESTED,FIRST\n"), Counts{New: 3})
	importList(t, file, replacer.Replace("volume_id,parent\nFIRST,\n#note, with a comma\nSECOND,FIRST\n"), Counts{Existing: 2})
	// An inventory of an earlier release keeps opening.
	requireNoError(t, os.WriteFile(file.Path, []byte(replacer.Replace("FIRST,renamed,SECOND\n")), 0o600))
	importList(t, file, first, Counts{Existing: 1})
}

// Bug 1340.
func TestListAcceptsUnambiguousRows(t *testing.T) {
	file := newFile(t)
	first, second := generateID(t, file, "a"), generateID(t, file, "b")
	replacer := strings.NewReplacer("FIRST", first.String(), "SECOND", second.String())
	for _, template := range []string{
		"volume_id,name\nFIRST,a\n#exported on Monday, by ops\n#note, with a comma\nSECOND,b\n",
		"name,replica1,volume_id\n#TODO: more volumes, later\n## Tenant 7, boot disks\na,,FIRST\nb,,SECOND\n",
		"name\treplica1\tvolume_id\n#\tcomment\na\t\tFIRST\nb\t\tSECOND\n",
		"FIRST,a,FIRST\nSECOND SECOND\n",
		"volume_id,name,note\nFIRST,a\nSECOND, b ,the \"big\" one\n",
		"volume_id,name\nFIRST,a\nSECOND,the \"big\" one\n",
		"volume_id\nFIRST\nSECOND the \"big\" one\n",
		"Name,Volume\nvm-17,FIRST\nvm-18,SECOND\n",
		"Disk,Lease\nsda,FIRST\nsdb,SECOND\n",
	} {
		t.Run(template, func(t *testing.T) {
			list := replacer.Replace(template)
			requireNoError(t, os.RemoveAll(file.Path))
			importList(t, file, list, Counts{New: 2})
			requireIDs(t, file, first, second)
			_, err := newList(list).ReadSelectors(t.Context())
			requireNoError(t, err)
		})
	}
}

func TestImportSkipsTitleOfOneWord(t *testing.T) {
	for _, title := range []string{"Volumes^^", "Volumes", "Inventory"} {
		for _, list := range listExports(t, title+"\nname^replica1^replica2\ndisk^p0/r1^p0/r2\n") {
			importList(t, newFile(t), list, Counts{New: 1})
		}
	}
}
