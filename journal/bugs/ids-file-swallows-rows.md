# A file of ids lost rows to a stray quote

**Found by** the model-written report `libraries`. In a tab-separated file, one cell started with a double quote and a later one ended with it. 2 of 5 forgeries were undone, with exit status 0.

**Cause.** Every delimiter was parsed with CSV's quoting, so the rows between became one cell.

**Fix.** `CsvIds` refuses a cell with several lines if one of its delimited parts is an id. Turning quoting off for tabs was rejected: spreadsheets quote such files.

**Cost.** A correct CSV file with such a cell is refused too. JSON Lines has no such case.

**Test.** `IdsFileTest.namesWhyAFileCannotBeUsed`.
