# A string of a megabyte was refused by an idle node

Status: fixed

In short: each word and sign inside a string was charged as a token.

2027-01-10. An independent model review of the limits found that a node of 2 GB gave `53200` for 1 MB of `1 2,` in quotes, and for a polygon of 99,999 points.

**Cause.** A statement is charged before it is parsed, at 200 bytes a token, by a count that knew nothing of quotes.

**Fix.** A text of over 16 KB is counted by the lexer itself, which keeps no token. A second, simpler reading of quotes and comments could be led to count too few. A string after the word `FUNCTION` is still charged by its words, since a body is parsed too, and so is a text that the lexer refuses.

**Test.** `ConstantsTest.aLongStringIsNotChargedByItsWords`.

**Cost.** A long statement is cut into tokens once more.
