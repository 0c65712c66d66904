# INP5: two stray quotes in a TSV swallowed the rows between them

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestStrayQuotesSwallowNoRows` in internal/eventfile
- Cost: a CSV whose only cells of several lines look like rows needs `--quotes csv`
- Upgrade: d33a325 may have saved rows between stray quotes as one cell: look for line ends in such columns. These files are now refused until `--quotes none` or `--quotes csv` is given

**How it showed.** One search term was `"red shoes` and a later one `monitor 27"`. 2 of 100 rows were saved, with exit 0.

**Cause.** A quote at the start of a cell always began a quoted cell, though many TSVs have no quoting.

**Fix.** A row of several lines is in doubt if most of them would be whole rows with quotes as text. The file is then refused, unless some cell has needed its quotes and the lines are too few to rule out chance. `--quotes` decides. [CNX5](cnx5-stray-quotes-still-swallowed-rows.md) has since narrowed that exception.

Refusing every such row was rejected: in a long table of two columns, some true comment has one comma in its second line.
