# A name with a dotted capital I could not log in

Status: fixed

In short: The name was lowered before the search, which made two characters of one.

2027-01-10. Found by an independent model review of company logins.

**How it showed.** `İpek` got 28P01 for the right password.

**Cause.** `toLowerCase` gives `i` and a combining dot.

**Fix.** The directory is asked for the name as it was written, and then in lower case. The user is named `ipek`.

**Test.** `CompanyLoginsTest.aNameMayBeginWithADottedCapitalI`.
