---
topic: Wrong answers
summary: "the removal took its own new unit for another's."
---

# A line that one write removed and added again kept its deleted details

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of the core attacked [the reports of removals](add-in-another-data-center-loses-its-price.md), before any release had them. After a `clear` and an add in one request, or a `RENAME` over a cart, 139 of 140 new lines had the old price.

**Cause.** A report has the write's own units, which its read lacked. No story had a removal and an add of one priced line in one request.

**Fix.** A line that the write fills again is not reported. Nor does a removal heed a report unless it has had its turn.

**Tests.** `a_line_that_one_request_removes_and_adds_again_has_no_details`.
