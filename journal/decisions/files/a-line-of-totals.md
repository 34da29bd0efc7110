# A line of totals

Status: current

In short: noticing one at no cost to other files.

2027-01-09.

**The problem.** `load` saved the `Total` line that ends a spreadsheet's CSV, and every sum was doubled. But a carrier may be called Total, and a last count may happen to be the others' sum.

| option | why not |
|---|---|
| Leave it out, with a warning | A true row would be lost, with exit code 0 |
| Stop at the label alone | Stops for true rows, and teaches people to pass `keep` |
| Keep running sums of every column | Every load pays for it, and a label in a column of numbers fails before the end is known |
| **Copy each record, and read the file again only if the last has a label** | Chosen. Other files pay one small copy for each line |

It stops if any one column adds up, since such lines often hold averages too. Spreadsheets save fractions as they show them but add them unrounded, so each fraction may be off by half of its last digit.
A line without a label stops only if its first field is empty and all its numbers are exact sums. With the allowance for rounding, a generated file whose last row was `,0.5,` below 0.5 and 0.00001 stopped too. `--totals skip` leaves out nothing but such a last line, so a script can give it for any file.

Our first design let `skip` leave out subtotals too. A true row named Total below one row with the same count would have gone with them, so subtotals stop the load instead.

**Not noticed:** a label in a language that the list lacks, and totals with rows below them. [Footnotes do not count](../../bugs/files/totals-above-a-footnote-are-saved.md).
