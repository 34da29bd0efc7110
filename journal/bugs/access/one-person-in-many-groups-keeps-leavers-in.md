# One person in many groups kept leavers in

Status: fixed

In short: A search that passed the server's limit ended the whole sweep.

2027-01-10. Found by an independent model review of company logins.

**How it showed.** With one person in 521 groups, people who were deleted from the directory kept their sessions for good.

**Cause.** OpenLDAP gives 500 entries. The error ended the sweep, each time at the same user.

**Fix.** Trouble with one person no longer stops the sweep: it connects again and goes on, and reports the trouble at the end. A search that is cut short keeps what it got, and asks each linked group by itself.

**Test.** `CompanyLoginsTest.aPersonInMoreGroupsThanASearchGivesLogsInAndKeepsNoLeaverIn`.

**Cost.** Such a person lacks a linked group that it is in only by way of a group that was not listed.
